#include "node/etcd/member.h"

#include <spdlog/spdlog.h>

#include "base/io/local_disk.h"
#include "config/text.h"
#include "node/etcd/conference.h"
#include "node/etcd/database.h"
#include "node/etcd/release.h"

namespace varve {
namespace {

namespace fs = std::filesystem;
using State = ListedMember::State;

// What a member says of a disk that etcd cannot run on. It is not empty, so nobody founds a new etcd over it.
const RaftDisk kStalestDisk{.log = {.index = 1}};

// The list of members may be stale, or a change that an earlier try proposed may commit late. Then the member
// to remove is gone, or the one to add is there.
bool may_pass(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kNotFound || code == ErrorCode::kExists;
}

// etcd derives its ids from the members' addresses and this. Without it, a disk from before etcd was begun
// anew would pass for a member's. It is on the disk, so that a restart while founding does not change it.
std::string load_founding_token(const fs::path& file) {
  if (!exists(file)) write_private_file(file, fmt::format("{:016x}", runtime().random()));
  return read_text_file(file);
}

// Erasing an absent key changes nothing, but takes an entry in the log.
Task<std::optional<EtcdMove>> pass_barrier(Etcd& others) {
  while (true) {
    try {
      co_await others.commit({.changes = {{"etcd/barrier", std::nullopt}}});
      co_return std::nullopt;
    } catch (const Error& error) {
      spdlog::debug("the other members have no quorum: {}", error.what());
    }
    co_await sleep_for(100ms);
  }
}

class Preparation {
 public:
  Preparation(const EtcdConfig& config, CommandLine program)
      : config_(config), program_(std::move(program)) {}

  Task<CommandLine> run() {
    spdlog::info("waiting for a majority of etcd's members: {}", fmt::join(list_.endpoints(), ", "));
    for (;; co_await sleep_for(200ms)) {
      try {
        if (auto command = co_await attempt()) {
          command->push_back("--listen-client-urls=" + url_of(listen_address(own_entry().endpoint)));
          co_return *std::move(command);
        }
      } catch (const Error& error) {
        if (!may_pass(error.code())) throw;
        if (std::exchange(complaint_, error.what()) != error.what())
          spdlog::warn("cannot join etcd yet: {}", error.what());
      }
    }
  }

 private:
  [[noreturn]] void throw_no_member() const {
    throw Error(ErrorCode::kUsage, "{} is no member of etcd: disable this service, or run `varve etcd add`",
                config_.member);
  }

  const ListedMember& own_entry() const {
    const ListedMember* own = list_.find(config_.member);
    if (own == nullptr) throw_no_member();
    return *own;
  }

  CommandLine command(const CommandLine& how_to_join = {"--initial-cluster-state=existing"}) const {
    CommandLine words = program_;
    words.push_back("--advertise-client-urls=" + url_of(own_entry().endpoint));
    words.push_back("--name=" + config_.member);
    words.insert(words.end(), how_to_join.begin(), how_to_join.end());
    return words;
  }

  Task<std::optional<CommandLine>> attempt() {
    const RaftDisk disk = read_raft_disk(config_.data_dir);
    EtcdOptions options = etcd_options(config_);
    options.endpoints = list_.endpoints();
    options.patience = 2s;
    Etcd others(options);
    std::optional<EtcdMove> move;
    Versioned<MemberList> listed;
    EtcdReturn way_back = EtcdReturn::kJoinAsNew;
    {
      const RaftDisk& told = has_failed_trial_ ? kStalestDisk : disk;
      Conference conference(config_,
                            {config_.member, told.log, list_, load_founding_token(token_file_), told.ballot},
                            told.last_added);
      const auto await_move = [&]() -> Task<std::optional<EtcdMove>> {
        co_return co_await conference.await_move();
      };
      move = co_await race(await_move(), pass_barrier(others));
      if (!move) {
        list_ = conference.newest_list();
        listed = co_await follow_members(others, config_);
        list_ = listed.value;
        if (own_entry().state == State::kVoting) way_back = co_await choose_return(others, disk, conference);
      }
      co_await sleep_for(150ms);  // So that our last answers reach the others.
      if (move == EtcdMove::kFound) co_return found(conference.founding_token());
      if (move) list_ = conference.newest_list();
    }
    // From here on the disk may be disowned, so it no longer counts in the others' choice.
    if (!move) co_return co_await come_back(others, listed, way_back);
    if (move == EtcdMove::kResume) co_return co_await resume();
    co_return std::nullopt;
  }

  // A damaged disk lets the others go first. If it is needed even so, etcd fails for its supervisor to see.
  Task<std::optional<CommandLine>> resume() {
    spdlog::info("etcd has no quorum, and this disk is among the freshest: starting on it");
    if (has_failed_trial_ || co_await passes_trial()) co_return command();
    co_return std::nullopt;
  }

  Task<bool> passes_trial() {
    const fs::path log = config_.data_dir / "trial.log";
    has_failed_trial_ = !co_await try_etcd(command(), log);
    if (has_failed_trial_) spdlog::warn("this disk is old or damaged: see {}", log.string());
    co_return !has_failed_trial_;
  }

  CommandLine found(const std::string& token) {
    spdlog::info("every member's disk is empty: founding a new etcd cluster");
    fs::remove_all(config_.data_dir / "member");
    std::vector<std::string> founders;
    for (const ListedMember& voter : list_.voters())
      founders.push_back(voter.peer + "=" + url_of(voter.peer));
    return command(
        {fmt::format("--initial-cluster={}", fmt::join(founders, ",")), "--initial-cluster-token=" + token});
  }

  Task<EtcdReturn> choose_return(Etcd& others, const RaftDisk& disk, const Conference& conference) {
    for (const Instant began = now();; co_await sleep_for(100ms)) {
      const EtcdReturn move = choose_etcd_return(co_await look(others, disk, conference), now() - began);
      if (move != EtcdReturn::kWait) co_return move;
    }
  }

  Task<CommandLine> come_back(Etcd& others, Versioned<MemberList> listed, EtcdReturn move) {
    if (own_entry().state == State::kLeaving) throw_no_member();
    if (own_entry().state == State::kInvited) co_await require_room_for_one(others);
    if (move == EtcdReturn::kKeepIdentity && !is_damaged_) {
      spdlog::info("the other members hold all that this one may have forgotten: starting on its disk");
      if (co_await passes_trial()) co_return command();
    }
    co_return co_await join_as_new(others, listed);
  }

  // A refused connection shows no death, since a firewall may refuse for a member that is only paused.
  Task<ReturnFacts> look(Etcd& others, const RaftDisk& disk, const Conference& conference) {
    ReturnFacts facts{.log = disk.log};
    const std::vector<EtcdMember> raft = co_await others.members();
    const bool did_all_pass_barrier = raft.size() - 1 <= majority_of(raft.size());
    if (!did_all_pass_barrier) {
      for (const Address& silent : co_await others.silent_members()) {
        if (silent != own_entry().endpoint && !conference.has_seen_waiting(silent))
          facts.may_have_rival = true;
      }
    }
    for (const EtcdMember& member : raft) {
      if (member.id == disk.member_id && member.peer_urls == std::vector{url_of(config_.member)})
        facts.is_member = true;
    }
    facts.term = others.term();
    co_return facts;
  }

  // A member counts towards the majority from the moment that it is added, so the others must make one alone.
  Task<> require_room_for_one(Etcd& others) {
    const size_t voters = list_.voters().size();
    const std::vector<Address> silent = co_await others.silent_members();
    if (voters - silent.size() < majority_of(co_await count_others_in_raft(others, config_.member) + 1)) {
      throw Error(ErrorCode::kUnavailable, "first start or remove the member at {}", fmt::join(silent, ", "));
    }
  }

  Task<CommandLine> join_as_new(Etcd& others, Versioned<MemberList> listed) {
    // For a moment Raft does not have this member. An even number of others are safe even if they count on
    // it, since one old disk cannot leave a majority of them unaware of a commit.
    if (own_entry().state == State::kInvited || list_.voters().size() % 2 == 0) {
      listed.value.set_state(config_.member, State::kInvited);
      co_await store_members(others, listed);       // That fails if a removal has begun.
      note_members(config_, list_ = listed.value);  // A power cut may keep the others from noting it.
    }
    spdlog::info("the other members have a quorum: joining as a new member");
    co_await remove_from_raft(others, config_.member);
    std::vector<std::string> members;
    for (const EtcdMember& member : co_await others.add_member(url_of(config_.member))) {
      for (const std::string& url : member.peer_urls)
        members.push_back(url.substr(url_of("").size()) + "=" + url);
    }
    fs::remove_all(config_.data_dir / "member");
    co_return command(
        {"--initial-cluster-state=existing", fmt::format("--initial-cluster={}", fmt::join(members, ","))});
  }

  const EtcdConfig& config_;
  CommandLine program_;
  fs::path token_file_ = config_.data_dir / "founding-token";
  MemberList list_ = remembered_members(config_);
  bool is_damaged_ = is_database_damaged(config_.data_dir);
  bool has_failed_trial_ = is_damaged_;
  std::string complaint_;
};

}  // namespace

Task<CommandLine> prepare_etcd_member(EtcdConfig config) {
  const LocalDisk lock(config.data_dir);
  // A second copy of a running member would take its place in the cluster, and delete its files.
  TlsNetwork(config.credentials).listen(listen_address(config.member));
  fs::permissions(config.data_dir, fs::perms::owner_all);
  CommandLine program = co_await prepare_etcd_program(config);
  co_await require_fitting_release(config.data_dir);
  Preparation preparation(config, std::move(program));
  co_return co_await preparation.run();
}

Task<> become_voter(const EtcdConfig& config, Etcd& etcd) {
  Mirror<MemberList> mirror(etcd, MemberList::kKey);
  const auto invitation = [&](const MemberList* list) -> std::optional<ListedMember> {
    const ListedMember* own = list == nullptr ? nullptr : list->find(config.member);
    return own != nullptr && own->state == State::kInvited ? std::optional(*own) : std::nullopt;
  };
  co_await repeat("becoming a voter", 100ms, [&]() -> Task<> {
    while (!invitation(mirror.find(""))) co_await mirror.changed().wait();
    auto listed = co_await load<MemberList>(etcd, MemberList::kKey);
    const std::optional<ListedMember> own = invitation(&listed.value);
    if (!own || co_await knock_at(own->endpoint) != PortState::kOpen) co_return;
    const std::vector<EtcdMember> raft = co_await etcd.members();
    if (std::ranges::count(raft, std::vector{url_of(own->peer)}, &EtcdMember::peer_urls) == 0) co_return;
    listed.value.set_state(own->peer, State::kVoting);
    co_await store_members(etcd, listed);
  });
}

}  // namespace varve
