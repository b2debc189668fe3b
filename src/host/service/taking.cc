#include "host/service/taking.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <csignal>

#include "base/io/kept_program.h"
#include "base/runtime/background.h"
#include "clients/net/protocol_version.h"
#include "host/service/candidacy.h"
#include "host/service/door.h"
#include "host/service/handover.h"
#include "host/service/moved_primary.h"
#include "host/service/respawner.h"
#include "host/service/standby.h"

namespace varve::service {
namespace {

constexpr Duration kAnswerLimit = 90s;
constexpr Duration kClusterPatience = 10s;
constexpr Duration kNodesRestart = 45s;
constexpr Duration kPrimaryLimit = 15s;
constexpr Duration kStopLimit = 3s;
constexpr Duration kExitLimit = 15s;  // A thread that cannot be killed keeps its process from ending.
constexpr size_t kQuestionsAtOnce = 32;

// The door and the listener come before the primaries.
constexpr size_t kFirstPrimary = 2;

// The same for every name of one file or device.
using FileKey = std::pair<dev_t, ino_t>;

// As for statx(2). Zeros if there is no such file.
FileKey key_of(int at, const std::string& path, int flags) {
  struct statx facts{};
  if (::statx(at, path.c_str(), flags, STATX_TYPE | STATX_INO, &facts) != 0) return {};
  if (S_ISBLK(facts.stx_mode)) return {makedev(facts.stx_rdev_major, facts.stx_rdev_minor), 0};
  return {makedev(facts.stx_dev_major, facts.stx_dev_minor), facts.stx_ino};
}

Task<> wait_for_exit(std::shared_ptr<LocalLink> link) {
  for (const Instant end = now() + kExitLimit; !link->has_peer_gone() && now() < end;)
    co_await sleep_for(10ms);
}

Task<> end_peer(LocalLink& link) {
  if (!link.peer().signal(SIGTERM) && (link.peer().id() == 0 || !link.peer().has_ended()))
    throw Error(ErrorCode::kFailed, "cannot end the old splitter, so restart it");
  while (!link.peer().has_ended()) co_await sleep_for(10ms);
}

class Takeover {
 public:
  Takeover(Station& station, std::shared_ptr<LocalLink> link)
      : station_(station), options_(station.options), link_(std::move(link)) {}

  // Returns false if it has ended the other instead.
  Task<bool> run() {
    co_await prepare();
    if (inventory_.protocol < kProtocolVersion) co_return co_await run_after_switch();
    co_await judge_moved_primaries();
    std::vector<std::string> names;
    for (const auto& [name, file] : files_) names.push_back(name);
    co_await parallel_for(names.size(), kQuestionsAtOnce, [&](size_t i) { return ask_cluster(names[i]); });
    co_await take_clients();
    co_await serve_clients(true);
    co_return true;
  }

  // Checks what can be checked without the cluster, and returns the volumes of both splitters.
  Task<std::set<std::string>> rehearse() {
    co_await prepare();
    for (const auto& [name, path] : options_.paths) inventory_.named.insert(name);
    co_return inventory_.named;
  }

  // Takes the clients, and keeps them if the cluster is switched. Otherwise the other serves them again as
  // soon as this is destroyed.
  Task<bool> run_at_switch(Standby& standby) {
    const auto hold = [&]() -> Task<> {
      try {
        co_await prepare();
        co_await take_clients();
        spdlog::info("this splitter holds the clients, until the cluster is switched");
        standby.report_holding();
      } catch (const Error& error) {
        spdlog::warn("cannot take the clients for the upgrade: {}", error.what());
        standby.report_trouble(error.what());
      }
    };
    Scope holding;
    holding.spawn(hold);
    const bool is_switched = co_await standby.wait_for_outcome();
    holding.cancel();
    if (!bequest_ || !(is_switched || link_->has_peer_gone())) co_return false;
    // The other can no longer start the volumes, so this one keeps the clients however long its own start
    // takes.
    co_await serve_clients(false);
    station_.report_to_upgrade();
    co_return true;
  }

 private:
  // A splitter that the switch has left behind will never reach a node again, so it may not serve on.
  Task<bool> run_after_switch() {
    if (!(co_await station_.cluster.call_any(StandByRequest{}, kNodesRestart)).is_switched)
      throw Error(ErrorCode::kUnavailable, "the cluster waits for `varve upgrade`: try again");
    try {
      co_await take_clients();
    } catch (const Error& error) {
      spdlog::warn("the old splitter is ended, and its clients must connect again: {}", error.what());
    }
    if (!bequest_) {
      for (const std::string& name : wish_.kept) {
        if (inventory_.served.contains(name)) station_.inherited.insert(name);
      }
      options_.on_ending_other();
      co_await end_peer(*link_);
      co_return false;
    }
    co_await serve_clients(false);
    station_.report_to_upgrade();
    co_return true;
  }

  Task<> take_clients() {
    put_off_added_primaries();
    co_await link_->send({encode(wish_)});
    Parcel parcel = co_await hear();
    auto bequest = decode<Bequest>(std::move(parcel.message));
    if (!bequest.refusal.empty()) throw Error(ErrorCode::kFailed, "{}", bequest.refusal);
    bequest_ = std::move(bequest);
    sockets_ = std::move(parcel.files);
  }

  Task<> serve_clients(bool must_start_first) {
    std::exception_ptr failure;
    try {
      co_await with_timeout(start_limit(files_.size()), "starting the volumes",
                            start(std::move(bequest_.value()), std::move(sockets_), must_start_first));
    } catch (const Error&) {
      failure = std::current_exception();
    }
    if (!failure && co_await is_ours()) {
      has_taken_over_.set();
      station_.server->resume();
      station_.errands.spawn(deliver(wait_for_exit(link_), other_has_gone_));
      co_return;
    }
    co_await deliver(with_timeout(kStopLimit, "", station_.stop()), Promise<>());
    station_.close();
    if (failure) std::rethrow_exception(failure);
    throw Error(ErrorCode::kFailed, "this one took too long to start");
  }

  Task<Parcel> hear() { return with_timeout(kAnswerLimit, "waiting for its answer", link_->receive()); }

  // All that can fail while the other still serves.
  Task<> prepare() {
    const Parcel parcel = co_await hear();
    inventory_ = decode<Inventory>(parcel.message);
    if (inventory_.version != kHandoverVersion ||
        parcel.files.size() != kFirstPrimary + inventory_.open.size())
      throw Error(ErrorCode::kFailed, "its release is too different from this one: restart it instead");
    station_.door = parcel.files[0];
    station_.recall_volumes();
    connections_.tls = nbd::load_tls(options_.server);
    wish_.keeps_listener = nbd::Acceptor::place_of(options_.server) == inventory_.listening_place;
    connections_.acceptor = wish_.keeps_listener
                                ? std::make_unique<nbd::Acceptor>(options_.server, *parcel.files[1])
                                : listen_anew();
    co_await find_primaries(std::span(parcel.files).subspan(kFirstPrimary));
  }

  // That may take longer than the other waits for a successor, so the exchange then begins anew.
  Task<> judge_moved_primaries() {
    auto moved = files_;
    std::erase_if(moved, [&](const auto& entry) {
      const auto served = inventory_.served.find(entry.first);
      return wish_.kept.contains(entry.first) || served == inventory_.served.end() ||
             served->second == GroupId{};
    });
    if (moved.empty()) co_return;
    for (const std::string& name : inventory_.in_use) {
      if (moved.contains(name))
        throw Error(ErrorCode::kFailed, "{} has clients, so it must be kept, with the same primary", name);
    }
    link_.reset();
    for (; !moved.empty(); moved.erase(moved.begin()))
      judged_[moved.begin()->first] =
          co_await judge_moved_primary(station_, moved.begin()->first, moved.begin()->second);
    wish_ = {};
    connections_ = {};
    files_.clear();
    station_.primaries.clear();
    link_ = knock(options_.state);
    if (!link_) throw Error(ErrorCode::kUnavailable, "it has ended meanwhile");
    co_await prepare();
  }

  std::unique_ptr<nbd::Acceptor> listen_anew() const {
    try {
      return std::make_unique<nbd::Acceptor>(options_.server);
    } catch (const Error& error) {
      const auto port_of = [](const std::string& place) { return place.substr(place.rfind(' ') + 1); };
      if (options_.server.listen.starts_with("unix:") ||
          port_of(nbd::Acceptor::place_of(options_.server)) != port_of(inventory_.listening_place))
        throw;
      throw Error(
          error.code(),
          "{}. The running splitter has that port: replace it with one on another port first, and then "
          "with this one",
          error.what());
    }
  }

  // The other's primaries come open and locked, so nobody can take one in between.
  Task<> find_primaries(std::span<const std::shared_ptr<Descriptor>> open) {
    std::map<FileKey, size_t> inherited;
    for (size_t i = 0; i < open.size(); ++i)
      inherited[key_of(open[i]->number(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC)] = i;  // It asks no disk.
    inherited.erase(FileKey{});
    const auto use_check = std::make_shared<UseCheck>();
    const auto find = [&](const std::string& name, const std::string& path) -> Task<> {
      auto look = [path] { return key_of(AT_FDCWD, path, 0); };
      if (const auto same = inherited.extract(co_await in_background(std::move(look)))) {
        files_[name] = Descriptor::adopt(open[same.mapped()]->duplicate(), path);
        if (inventory_.open[same.mapped()] == name) wish_.kept.insert(name);
        co_return;
      }
      const auto& primary = station_.primaries[name] = station_.begin_to_open(name, use_check);
      co_await primary->wait_until_open();
      files_[name] = primary->file();
    };
    for (const auto& [name, path] : options_.paths) {
      if (inventory_.opening.contains(name)) {
        station_.primaries[name] =
            station_.begin_to_open(name, std::make_shared<UseCheck>(), other_has_gone_);
        station_.report_hung_primary(name);
        continue;
      }
      const Promise<> outcome;
      co_await race(deliver(find(name, path), outcome), sleep_for(kPrimaryLimit));
      if (!outcome.settled())
        throw Error(ErrorCode::kFailed, "the primary {} does not answer: wait for it, or leave {} out", path,
                    name);
      try {
        co_await outcome.get();
      } catch (const Error& error) {
        station_.primaries.erase(name);
        if (!was_out_of_service(name)) throw;
        options_.splitter.on_failure(name, error.what());
        spdlog::error("cannot protect {}: {}", name, error.what());
      }
    }
    if (files_.empty() && !options_.splitter.may_idle)
      throw Error(ErrorCode::kFailed, "no primary can be opened");
  }

  // If this one fails, the other would not serve them, so their groups must not have heard of them.
  void put_off_added_primaries() {
    for (auto& [name, file] : files_) {
      if (wish_.kept.contains(name)) continue;
      auto& primary = station_.primaries[name];
      if (!primary) {  // The other has it under another name.
        primary = splitter::begin_to_open_primary(file, has_taken_over_);
        continue;
      }
      file.reset();
      primary = station_.begin_to_open(name, std::make_shared<UseCheck>(), has_taken_over_);
    }
  }

  // Such a volume may stay so, and need not hold up an upgrade.
  bool was_out_of_service(const std::string& name) const {
    return inventory_.named.contains(name) && !inventory_.served.contains(name);
  }

  // It also leaves the connections open that the start will need.
  Task<> ask_cluster(std::string name) {
    if (was_out_of_service(name)) co_return;
    const auto [group, volume] = splitter::VolumeName::parse(name);
    const auto served = inventory_.served.find(name);
    const bool has_ended = served != inventory_.served.end() && served->second == GroupId{};
    try {
      const VolumeView view = co_await station_.cluster.call_leader(
          group, DescribeVolumeRequest{.volume = volume}, kClusterPatience);
      if (wish_.kept.contains(name) && !has_ended && view.group.id != served->second)
        throw Error(ErrorCode::kFailed, "this cluster has another group of that name");
      if (const auto at = station_.cluster.last_location(group)) station_.cluster.paths().prepare(at->leader);
    } catch (const Error& error) {
      if (!has_ended || error.code() != ErrorCode::kNotFound)
        throw Error(error.code(), "cannot protect {}: {}", name, error.what());
    }
  }

  Task<> start(Bequest bequest, OpenFiles sockets, bool must_start_first) {
    for (const auto& [name, file] : files_) {
      // A device that has grown keeps its size until `varve volume resize`.
      if (wish_.kept.contains(name))
        station_.primaries[name] = splitter::open_primary(file, bequest.sizes[name]);
    }
    for (size_t i = 0; i < bequest.clients.size(); ++i) {
      if (wish_.kept.contains(bequest.clients[i].name))  // Another has finished its handshake too late.
        connections_.clients.push_back({std::move(bequest.clients[i]), sockets.at(i)});
    }
    co_await station_.reopen(std::move(connections_));
    if (!must_start_first) co_return;
    for (const auto& [name, last_change] : judged_) co_await require_unwritten(station_, name, last_change);
    std::set<std::string> awaited = wish_.kept;
    std::erase_if(awaited, [&](const std::string& name) { return !bequest.served.contains(name); });
    co_await station_.volumes->wait_until_served(std::move(awaited));
  }

  Task<bool> is_ours() {
    co_await deliver(link_->send({encode(Ready{})}), Promise<>());
    try {
      // It has stopped, and this has the state directory, so it cannot serve on without a word.
      co_return decode<Verdict>((co_await link_->receive()).message).is_yours;
    } catch (const Error& error) {
      co_return error.code() == ErrorCode::kUnavailable;
    }
  }

  Station& station_;
  const StationOptions& options_;
  std::shared_ptr<LocalLink> link_;
  Promise<> has_taken_over_;
  Promise<> other_has_gone_;
  Inventory inventory_;
  Wish wish_;
  nbd::Connections connections_;
  std::map<std::string, std::shared_ptr<Descriptor>> files_;
  std::map<std::string, WriteId> judged_;  // The volumes that get another disk.
  std::optional<Bequest> bequest_;
  OpenFiles sockets_;
};

void forget_predecessor(Station& station) {
  station.door.reset();
  station.primaries.clear();
}

// Returns false if the cluster was switched, or the other splitter has gone, without this one taking over.
Task<bool> take_over_at_switch(Station& station, std::shared_ptr<LocalLink> link) {
  // The other waits only a minute for a successor, so each attempt knocks anew.
  std::set<std::string> volumes = co_await Takeover(station, link).rehearse();
  const HeldProcess old = std::exchange(link, nullptr)->peer();
  forget_predecessor(station);
  try {
    co_await in_background([old, state = station.options.state] { keep_program(old, state); });
  } catch (const Error& error) {
    spdlog::warn("a splitter that restarts before the switch will have to wait for it: {}", error.what());
  }
  Candidacy candidacy(old);
  co_await candidacy.displace_earlier(station.options.state);
  spdlog::info("the cluster runs an older release, so this splitter stands by for `varve upgrade`");
  station.options.on_standing_by();
  Standby standby(station.cluster, std::move(volumes), false);
  while (true) {
    co_await race(standby.wait_for_order(), candidacy.watch());
    candidacy.require_current();
    if (standby.is_switched() || !(link = knock(station.options.state))) co_return false;
    // Once it has said that it holds, the cluster may be switched whether it lives or not.
    const Respawner respawner;
    if (co_await Takeover(station, std::move(link)).run_at_switch(standby)) co_return true;
    forget_predecessor(station);
  }
}

}  // namespace

Task<> take_over(Station& station) {
  const std::string state = station.options.state;
  try {
    std::shared_ptr<LocalLink> link = knock(state);
    if (link && co_await runs_older_release(station.cluster)) {
      if (co_await take_over_at_switch(station, std::move(link))) co_return;
      link = knock(state);
    }
    if (link && co_await Takeover(station, std::move(link)).run()) co_return;
    forget_predecessor(station);
  } catch (const Error& error) {
    throw Error(error.code(), "the splitter on {} was not replaced: {}", state, error.what());
  }
  spdlog::info("no splitter on {} is ready to be replaced, so this is an ordinary start", state);
  co_await station.start();
}

}  // namespace varve::service
