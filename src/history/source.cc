#include "history/source.h"

#include <spdlog/spdlog.h>

#include "history/limited_reader.h"
#include "protocol/deleted_groups.h"
#include "protocol/new_vouches.h"
#include "stored/catalogue/kept_catalogues.h"
#include "stored/catalogue/layout.h"
#include "stored/format/doubts.h"
#include "stored/format/outages.h"
#include "stored/timeline/retention.h"

namespace varve {
namespace {

constexpr Duration kPatience = 15s;
constexpr Duration kPinAgainEvery = 2s;

// How stale the gaps may be that a read is checked against.
constexpr Duration kAnswerLasts = 100ms;
constexpr Duration kCatalogueLasts = 10s;

// Shipped history can be read without a leader, so a silent one may hold reads up only now and then.
constexpr Duration kLookPatience = 500ms;
constexpr Duration kPauseAfterSilence = 5s;
constexpr Duration kLastLookPatience = 3s;

constexpr Duration kMemoryPatience = 1s;
constexpr Duration kListingPatience = 3s;

Task<std::vector<Address>> nodes_to_ask(ClusterClient& cluster, std::string group) {
  std::set<Address> known(cluster.nodes().begin(), cluster.nodes().end());
  try {
    const Location hints = co_await cluster.call_any(LocateRequest{group}, kMemoryPatience);
    known.insert(hints.nodes.begin(), hints.nodes.end());
  } catch (const Error&) {  // The nodes of the configuration will do.
  }
  co_return std::vector(known.begin(), known.end());
}

// A leader without etcd does not hear that a host may write alone, but another node may.
Task<> add_new_vouches(ClusterClient& cluster, LogStatus& status) {
  const std::vector<Address> nodes = co_await nodes_to_ask(cluster, status.group.name);
  co_await parallel_for(nodes.size(), nodes.size(), [&](size_t index) -> Task<> {
    try {
      const NewVouchesRequest request{status.group.id, status.state.position};
      const auto vouches = co_await cluster.rpc().call(nodes[index], request, kMemoryPatience);
      for (auto& [id, volume] : status.state.volumes) {
        if (const auto until = vouches.find(id); until != vouches.end())
          volume.vouched_until = std::min(volume.vouched_until.value_or(status.state.time), until->second);
      }
    } catch (const Error&) {  // It is down, or has no etcd either.
    }
  });
}

// A node that knows that the group has been deleted, if one answers.
Task<std::optional<Address>> find_witness_of_deletion(ClusterClient& cluster, GroupInfo group) {
  const std::vector<Address> nodes = co_await nodes_to_ask(cluster, group.name);
  std::optional<Address> witness;
  co_await parallel_for(nodes.size(), nodes.size(), [&](size_t index) -> Task<> {
    try {
      const auto deleted = co_await cluster.rpc().call(nodes[index], DeletedGroupsRequest{}, kMemoryPatience);
      if (deleted.contains(group.id)) witness = nodes[index];
    } catch (const Error&) {  // It is down.
    }
  });
  co_return witness;
}

// A node without etcd goes by the names that it last heard of, so its word counts only if the store's newest
// catalogue of that name is of the same group: see free_name(). Otherwise it gives an empty catalogue.
Task<Catalogue> ask_for_catalogue(ClusterClient& cluster, LimitedReader* limited, CatalogueRequest request,
                                  GroupId known) {
  constexpr int kTries = 3;
  for (int tries = 0; tries < kTries; ++tries) {
    Task<Catalogue> asking = limited != nullptr ? limited->open_catalogue(request, kPatience)
                                                : cluster.call_any(request, kPatience);
    Catalogue loaded = co_await std::move(asking);
    if (!loaded.may_lack_bookmarks || loaded.group.id == known) co_return loaded;
    const std::optional<Address> witness = co_await find_witness_of_deletion(cluster, loaded.group);
    if (!witness) {
      if (loaded.sequence == 0) break;
      co_return loaded;
    }
    cluster.prefer(*witness);
  }
  throw Error(ErrorCode::kUnavailable,
              "{} has been deleted or has shipped nothing yet, so it takes etcd to tell which group has that "
              "name. `--from-store` gives what the store has under it",
              request.group);
}

// In one round trip, where a search takes two or more. Any sign of a later catalogue, or of a loss, says no.
Task<bool> is_still_newest(Bucket bucket, std::string group, uint64_t sequence) {
  const Series series = catalogue_series(bucket, group);
  bool is_newest = true;
  co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
    if (part == 0) {
      const Series::Survey found = co_await series.survey_from(sequence);
      if (found.highest != sequence || !found.is_whole) is_newest = false;
      co_return;
    }
    try {
      const auto listed =
          co_await with_timeout(kListingPatience, "listing", bucket.store.list(series.folder()));
      for (const ListedObject& object : listed) {
        if (object.key > series.copy_key_of(sequence)) is_newest = false;
      }
    } catch (const Error&) {  // As in a search, a listing that fails says nothing.
    }
  });
  co_return is_newest;
}

// A log takes no record from a splitter whose acknowledged writes it has lost.
Timestamp all_heard_until(const GroupState& state) {
  std::map<std::pair<std::string, uint64_t>, Timestamp> by_splitter;
  for (const auto& [id, volume] : state.volumes) {
    if (!volume.attached) continue;
    Timestamp& heard = by_splitter[{volume.host, volume.splitter}];
    heard = std::max(heard, volume.clean_at);
  }
  Timestamp all = state.time;
  for (const auto& [splitter, heard] : by_splitter) all = std::min(all, heard);
  return all;
}

}  // namespace

GroupState Source::view_of(GroupState state) const {
  if (accepts_unproven_) return unproven_view(std::move(state));
  if (lacks_note(state.time)) insert_stretch(state.unproven, {witnessed_until()});
  return exact_view(std::move(state));
}

void Source::pin() {
  if (cluster_ == nullptr) return;
  pin_ = PinId{runtime().random() | 1};
  tasks_.spawn(repeat("renewing the pin on " + group_, kPinLifetime / 10, [this] { return renew_pin(); }));
  tasks_.spawn(repeat("pinning " + group_, kPinAgainEvery, [this]() -> Task<> {
    if (lacks_pin_) co_await reload();
  }));
}

Task<> Source::renew_pin() {
  if (!catalogue_) co_return;
  try {
    co_await cluster_->call_any(RenewPinRequest{pin_}, kPatience);
    co_return;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound) throw;
  }
  co_await reload();
}

Task<> Source::unpin() {
  if (pin_ == PinId{}) co_return;
  tasks_.cancel();
  try {
    co_await cluster_->call_any(ReleasePinRequest{std::exchange(pin_, {})}, lacks_pin_ ? 100ms : 2s);
  } catch (const Error& error) {
    spdlog::debug("the pin on {} is left to expire: {}", group_, error.what());
  }
}

Task<> Source::hold(Timestamp moment) {
  held_.insert(moment);
  if (pin_ != PinId{}) co_await reload();
}

Task<std::shared_ptr<const Catalogue>> Source::catalogue() {
  co_return catalogue_ ? catalogue_ : co_await reload();
}

// The pin may be new, as after an outage of etcd, so it is given every moment again.
Task<Catalogue> Source::ask_and_hold() {
  const std::set<Timestamp> held = held_;
  std::vector<std::optional<Timestamp>> points(held.begin(), held.end());
  if (points.empty()) points.emplace_back();
  Catalogue loaded;
  for (const std::optional<Timestamp>& point : points) {
    loaded = co_await ask_for_catalogue(*cluster_, archive_.limited, {group_, pin_, point}, id_);
    if (loaded.may_lack_bookmarks) break;
  }
  if (held == held_) lacks_pin_ = loaded.may_lack_bookmarks;
  co_return loaded;
}

Task<std::shared_ptr<const Catalogue>> Source::reload() {
  Catalogue loaded =
      co_await (cluster_ == nullptr ? find_catalogue(archive_.bucket, group_) : ask_and_hold());
  check_same_group(loaded.group.id);
  if (looks_back_) {
    if (!only_.empty()) loaded.state.judge_only(only_);
    live_ = std::move(loaded.state);  // It has the gaps that were found since.
  } else if (!catalogue_ || loaded.sequence >= catalogue_->sequence) {
    use(std::move(loaded));
  }
  co_return catalogue_;
}

Task<std::shared_ptr<const Catalogue>> Source::look_back_for(Timestamp moment) {
  const auto newest = co_await catalogue();
  if (cluster_ != nullptr || moment >= newest->timeline.all_since) co_return newest;
  std::optional<Catalogue> kept = co_await find_kept_catalogue(archive_.bucket, newest->group, moment);
  if (!kept) co_return newest;
  live_ = GroupState(newest_state());
  use(*std::move(kept));
  looks_back_ = true;
  co_return catalogue_;
}

Task<> Source::load_for(std::function<Task<>()> work) {
  if (cluster_ != nullptr || catalogue_) co_return co_await work();
  std::optional<uint64_t> guessed;
  const Promise<> outcome;
  Scope early;
  Catalogue found = co_await find_catalogue(archive_.bucket, group_, [&](Catalogue likely) {
    if (likely.deleted) return;
    guessed = likely.sequence;
    id_ = likely.group.id;
    use(std::move(likely));
    early.spawn(deliver(work(), outcome));
  });
  if (guessed == found.sequence && !found.later_is_damaged) co_return co_await outcome.get();
  early.cancel();
  id_ = found.group.id;
  use(std::move(found));
  co_await work();
}

const GroupState& Source::newest_state() const {
  return live_ && live_->position > catalogue_->state.position ? *live_ : catalogue_->state;
}

void Source::use(Catalogue catalogue) {
  looks_back_ = false;
  for (const std::string& host : given_up_) {
    catalogue.state.withheld.erase(host);
    for (auto& [id, volume] : catalogue.state.volumes) {
      if (volume.is_awaited() && volume.is_of(host)) volume.give_up(catalogue.state.time);
    }
  }
  if (!only_.empty()) catalogue.state.judge_only(only_);
  catalogue_ = std::make_shared<Catalogue>(std::move(catalogue));
}

void Source::note(const NewRefusals& refusals) {
  if (!catalogue_ || refusals.as_of <= newest_state().position) return;
  GroupState state = newest_state();
  state.position = refusals.as_of;
  for (const Outage& gap : refusals.gaps) insert_stretch(state.gaps, gap);
  if (refusals.withheld) state.withheld = *refusals.withheld;
  live_ = std::move(state);
}

void Source::note(LogStatus& status) {
  has_heard_leader_ = true;
  if (!only_.empty()) status.state.judge_only(only_);
  unjudged_after_ = status.unjudged_after;
  if (!live_ || live_->position <= status.state.position) live_ = status.state;
}

Task<bool> Source::ask_leader_for_gaps(Duration patience) {
  try {
    LogStatus status =
        co_await cluster_->call_leader(group_, LogStatusRequest{.quick = true, .confirmed = true}, patience);
    check_same_group(status.group.id);
    note(status);
    co_return true;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kUnavailable) throw;
  }
  // Any one node may have been cut off when a gap was found.
  const std::vector<Address> nodes = cluster_->nodes();
  co_await parallel_for(nodes.size() + 1, nodes.size() + 1, [&](size_t index) -> Task<> {
    Task<NewRefusals> asking = index < nodes.size()
                                   ? cluster_->rpc().call(nodes[index], NewRefusalsRequest{id_}, patience / 2)
                                   : cluster_->call_any(NewRefusalsRequest{id_, patience / 2}, patience);
    try {
      note(co_await std::move(asking));
      has_heard_leader_ = has_heard_leader_ || index == nodes.size();  // Its note in etcd speaks for it.
    } catch (const Error& error) {
      if (index == nodes.size() && error.code() != ErrorCode::kUnavailable) throw;
    }
  });
  has_missed_leader_ = true;
  co_return false;
}

Task<> Source::look_for_new_gaps() {
  if (now() < next_look_) co_return;
  if (cluster_ == nullptr) {
    next_look_ = Instant::max();
    tasks_.spawn([this]() -> Task<> {
      co_await sleep_for(kCatalogueLasts);
      co_await repeat("reading the catalogue of " + group_, kCatalogueLasts,
                      [this]() -> Task<> { co_await reload(); });
    });
    co_return;
  }
  const auto turn = co_await looking_.acquire();
  if (now() < next_look_) co_return;
  bool answered = false;
  try {
    answered = co_await ask_leader_for_gaps(kLookPatience);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound) throw;
    next_look_ = now() + kPauseAfterSilence;  // A deleted group finds no more gaps, and its pins still hold.
    co_return;
  }
  next_look_ = now() + (answered ? kAnswerLasts : kPauseAfterSilence);
  if (answered) co_return;
  // Meanwhile reads do not wait, but there may be a leader again at any moment.
  tasks_.spawn([this, until = next_look_]() -> Task<> {
    try {
      while (now() < until) {
        co_await ask_leader_for_gaps(kLastLookPatience);
        co_await sleep_for(kAnswerLasts / 2);
      }
    } catch (const Error&) {
      next_look_ = now();  // The next read meets it.
    }
  });
}

Task<> Source::look_once_more() {
  try {
    if (cluster_ != nullptr) {
      co_await ask_leader_for_gaps(kLastLookPatience);
    } else if (!catalogue_ || !co_await is_still_newest(archive_.bucket, group_, catalogue_->sequence)) {
      co_await reload();
    }
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound) throw;  // The group's deletion leaves what was read right.
  }
}

Task<LogStatus> Source::status() {
  LogStatus status = co_await ask_status({.to_read = true});
  has_missed_note_ = has_missed_note_ || !status.is_noted;
  if (!status.is_noted) co_await add_new_vouches(*cluster_, status);
  noted_until_ = std::max(noted_until_, status.is_noted ? status.state.time : all_heard_until(status.state));
  note(status);
  co_return status;
}

Task<LogStatus> Source::ask_status(LogStatusRequest request) {
  LogStatus status = co_await cluster_->call_leader(group_, request, kPatience);
  check_same_group(status.group.id);
  co_return status;
}

// The call follows the group's name, so the status after it shows that the records are this group's.
Task<std::vector<Record>> Source::read_log(Position from, uint64_t max_bytes, bool without_writes) {
  const ReadLogRequest request{.from = from, .max_bytes = max_bytes, .without_writes = without_writes};
  auto records = co_await cluster_->call_leader(group_, request, 2 * kPatience, Lane::kBulk);
  if (without_writes) co_await require_same_group();
  co_return records;
}

Task<> Source::require_same_group() { co_await ask_status({.quick = true, .only = VolumeId{}}); }

void Source::check_same_group(GroupId id) {
  if (id_ != GroupId{} && id != id_) throw Error(ErrorCode::kNotFound, "group {} has been deleted", group_);
  id_ = id;
}

Task<> use_pinned(Source& source, std::function<Task<>(Source&)> use) {
  source.pin();
  co_await finally(use(source), source.unpin());
}

}  // namespace varve
