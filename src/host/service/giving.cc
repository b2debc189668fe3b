#include "host/service/giving.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "clients/net/protocol_version.h"
#include "host/service/handover.h"
#include "host/service/machine_watch.h"
#include "host/service/volume_orders.h"

namespace varve::service {
namespace {

constexpr Duration kWishLimit = 60s;
constexpr Duration kQuietLimit = 30s;
constexpr Duration kStopLimit = 10s;
constexpr Duration kTimeForLastEdits = 1s;
constexpr Duration kGrace = 5s;
constexpr Duration kTimeToReport = 1s;  // For whoever gave an order to hear that it is done.

constexpr size_t kSpareDescriptors = 16;

struct Successor {
  std::unique_ptr<LocalLink> link;
  Wish wish;
  Semaphore::Permit keeps_the_list;
};

Task<Wish> hear_wish(Station& station, LocalLink& link) {
  const nbd::Acceptor& acceptor = station.server->acceptor();
  Inventory inventory{
      .listening_place = acceptor.place(), .served = station.volumes->served(), .protocol = kProtocolVersion};
  for (const std::string& name : station.server->exports_in_use()) inventory.in_use.insert(name);
  OpenFiles files{station.door, acceptor.share()};
  for (const auto& [name, path] : station.options.paths) inventory.named.insert(name);
  for (const auto& [name, primary] : station.primaries) {
    if (!primary->file()) {
      inventory.opening.insert(name);
      continue;
    }
    inventory.open.push_back(name);
    files.push_back(primary->file());
  }
  co_await link.send({encode(inventory), std::move(files)});
  co_return peek<Wish>((co_await link.receive()).message);
}

Task<std::optional<Successor>> await_successor(Station& station) {
  while (!station.door) co_await sleep_for(24h);
  for (;; co_await sleep_for(10ms)) {
    try {
      Successor successor{co_await LocalLink::accept(station.door)};
      successor.keeps_the_list = co_await station.changing.acquire();
      successor.wish = co_await with_timeout(kWishLimit, "it", hear_wish(station, *successor.link));
      co_return successor;
    } catch (const Error& error) {
      spdlog::warn("a replacement did not begin: {}", error.what());
    }
  }
}

Task<std::optional<Successor>> await_end(Station& station, Promise<> stop) {
  co_await race(stop.get(), station.volumes->watch_for_failures());
  co_return std::nullopt;
}

class Handover {
 public:
  Handover(Station& station, Successor& successor)
      : station_(station), link_(*successor.link), wish_(successor.wish) {}

  // If not, the station serves on.
  Task<bool> run() {
    Bequest bequest;
    try {
      co_await with_timeout(kQuietLimit, "", fall_quiet());
      require_no_objection();
      require_spare_descriptors();
    } catch (const Error& error) {
      bequest.refusal = error.code() == ErrorCode::kUnavailable ? awaited_ : error.what();
    }
    if (!bequest.refusal.empty()) {
      station_.server->resume();
      co_await refuse(bequest.refusal);
      co_return false;
    }
    const Instant paused = now();
    bequest.served = served_ = station_.volumes->served();
    nbd::Connections connections = co_await let_go();
    if (const std::vector<std::string> hung = put_off_hung_primaries(); !hung.empty()) {
      co_await refuse(fmt::format("a write to the primary of {} hangs", fmt::join(hung, ", ")));
      co_await serve_on(std::move(connections));
      co_return false;
    }
    try {
      const Duration limit = start_limit(station_.primaries.size()) + kGrace;
      co_await with_timeout(limit, "its start", bequeath(std::move(bequest), connections));
      if (wish_.keeps_listener) connections.acceptor->disown();
      spdlog::info("process {} has taken over. Requests waited for {} ms", link_.peer().id(),
                   (now() - paused) / 1ms);
      co_return true;
    } catch (const Error& error) {
      spdlog::error("the successor failed, so this splitter serves on: {}", error.what());
    }
    co_await tell(encode(Verdict{false}));
    if (!link_.has_peer_gone()) link_.peer().signal(SIGKILL);  // It has our state.
    co_await serve_on(std::move(connections));
    co_return false;
  }

 private:
  Task<> refuse(std::string reason) {
    spdlog::warn("refused to be replaced: {}", reason);
    return tell(encode(Bequest{std::move(reason)}));
  }

  Task<> serve_on(nbd::Connections connections) {
    // A start would add a retired volume to its group again. One that was left out has no clients.
    for (const auto& [name, group] : served_) {
      if (group != GroupId{} || wish_.kept.contains(name)) continue;
      spdlog::warn("{} is served no longer, since its protection has ended and it was to be left out", name);
      station_.primaries.erase(name);
    }
    co_await station_.reopen(std::move(connections));
    station_.server->resume();
  }

  // Returns with the server paused, and nothing in progress.
  Task<> fall_quiet() {
    while (true) {
      require_no_dropped_clients();
      require_no_bypass();
      awaited_ = "one of its volumes is frozen, or is being resized or rolled back";
      while (station_.volumes->is_busy()) {
        while (station_.volumes->is_busy()) co_await sleep_for(50ms);
        co_await sleep_for(kTimeToReport);
      }
      // A fill's writes are no client's, so only the stop would find one that hangs.
      for (const auto& [name, primary] : station_.primaries) {
        awaited_ = fmt::format("a write to the primary of {} hangs", name);
        co_await with_timeout(kStopLimit, "", primary->wait_for_present_edits());
      }
      awaited_ = "a primary takes too long to sync";
      co_await station_.volumes->require_state_directory();
      awaited_ = "the cluster or its etcd does not answer, so no splitter could start the volumes";
      co_await station_.volumes->require_cluster();
      awaited_ = "some requests are waiting, for the cluster or for a primary";
      co_await station_.server->pause();
      if (!station_.volumes->is_busy()) co_return;
      station_.server->resume();
    }
  }

  void require_no_dropped_clients() const {
    for (const std::string& name : station_.server->exports_in_use()) {
      if (!wish_.kept.contains(name))
        throw Error(ErrorCode::kFailed, "{} has clients, so it must be kept, with the same primary", name);
    }
  }

  void require_no_bypass() const {
    if (station_.volumes->is_bypassed())
      throw Error(ErrorCode::kFailed, "it is in a bypass, which a successor could not go on with");
  }

  void require_no_objection() const {
    if (link_.has_peer_gone()) throw Error(ErrorCode::kFailed, "the successor has gone");
    require_no_dropped_clients();
    require_no_bypass();
    if (station_.volumes->is_busy()) throw Error(ErrorCode::kFailed, "it has just been given an order");
  }

  // Each client needs a second one on its way out.
  void require_spare_descriptors() const {
    std::vector<std::shared_ptr<Descriptor>> spare;
    try {
      while (spare.size() < station_.server->client_count() + kSpareDescriptors)
        spare.push_back(Descriptor::adopt(station_.door->duplicate(), {}));
    } catch (const Error&) {
      throw Error(ErrorCode::kFailed,
                  "it may open too few files to hand its clients over: raise that limit with `prlimit`");
    }
  }

  Task<nbd::Connections> let_go() {
    const Instant deadline = now() + kStopLimit + kTimeForLastEdits;
    try {
      co_await with_timeout(kStopLimit, "it", station_.volumes->stop_for_successor(wish_.kept));
    } catch (const Error& error) {
      spdlog::warn("its volumes will start as after a crash, as they did not stop: {}", error.what());
    }
    nbd::Connections connections = co_await station_.server->surrender();
    station_.close();
    // A volume that did not stop may still have writes under way.
    for (const auto& [name, primary] : station_.primaries) {
      while (primary->is_being_edited() && now() < deadline) co_await sleep_for(1ms);
    }
    co_return connections;
  }

  // Nobody may start such a volume until its write has ended, and only this process can see that.
  std::vector<std::string> put_off_hung_primaries() {
    const auto wait_out = [](std::unique_ptr<splitter::FilePrimary> primary) -> Task<> {
      while (primary->is_being_edited()) co_await sleep_for(50ms);
    };
    std::vector<std::string> hung;
    for (auto& [name, primary] : station_.primaries) {
      if (!primary->is_being_edited()) continue;
      const Promise<> has_ended;
      auto later = splitter::begin_to_open_primary(primary->file(), has_ended);
      station_.errands.spawn(deliver(wait_out(std::exchange(primary, std::move(later))), has_ended));
      station_.report_hung_primary(name);
      hung.push_back(name);
    }
    return hung;
  }

  Task<> bequeath(Bequest bequest, const nbd::Connections& connections) {
    OpenFiles sockets;
    for (const auto& [name, primary] : station_.primaries) bequest.sizes[name] = primary->size();
    for (const nbd::Connection& client : connections.clients) {
      bequest.clients.push_back(client.state);
      sockets.push_back(client.socket);
    }
    co_await link_.send({encode(bequest), std::move(sockets)});
    decode<Ready>((co_await link_.receive()).message);
    co_await link_.send({encode(Verdict{true})});
  }

  // To a successor that may have gone, or stopped reading.
  Task<> tell(Bytes message) {
    return deliver(with_timeout(100ms, "", link_.send({std::move(message)})), Promise<>());
  }

  Station& station_;
  LocalLink& link_;
  const Wish& wish_;
  std::string awaited_;
  splitter::Splitter::Served served_;
};

}  // namespace

Task<std::optional<pid_t>> serve_until_replaced(Station& station, Promise<> stop) {
  Scope beside;
  beside.spawn(take_volume_orders(station));
  beside.spawn(watch_machines(station));
  while (auto successor = co_await race(await_end(station, stop), await_successor(station))) {
    if (!co_await Handover(station, *successor).run()) continue;
    successor->link->leave_open();
    co_return successor->link->peer().id();
  }
  beside.cancel();
  co_await station.drain();
  co_return std::nullopt;
}

}  // namespace varve::service
