#include "world/sim_store.h"

#include <set>

#include "clients/s3/object_refused.h"

namespace varve::sim {
namespace {

// One direction of the link, first come first served. What waits passes at the rate of the moment, so a link
// that has become fast again does not stay slow for what was queued before.
class Wire {
 public:
  Wire(World& world, const double& rate) : world_(world), rate_(rate) {}

  // Returns the place of their end in the queue.
  double queue(uint64_t bytes) {
    advance();
    return queued_ += static_cast<double>(bytes);
  }

  // Returns `then` after `place` has passed.
  Task<> pass(double place, Duration then = {}) {
    while (time_until(place) > kLookEvery) co_await sleep_for(kLookEvery);
    co_await sleep_for(time_until(place) + then);
  }

 private:
  static constexpr Duration kLookEvery = 100ms;

  void advance() {
    passed_ =
        std::min(queued_, passed_ + rate_ * to_seconds(world_.now() - std::exchange(at_, world_.now())));
  }

  Duration time_until(double place) {
    advance();
    return from_seconds(std::max(place - passed_, 0.0) / rate_);
  }

  World& world_;
  const double& rate_;
  double queued_ = 0;
  double passed_ = 0;
  Instant at_;
};

}  // namespace

struct SimStore::Server {
  struct Change {
    Instant when;
    std::string key;
    std::optional<Bytes> before;
  };

  explicit Server(World& in) : world(in), process(in.add_process("store")) {}

  Duration latency() {
    const bool straggles = faults.stragglers > 0 && world.chance(faults.stragglers);
    return world.between(faults.least, faults.most + (straggles ? 3s : 0s));
  }

  Task<> reach(const std::string& machine) {
    const Instant deadline = now() + faults.patience;
    while (faults.down || cuts.contains(machine)) {
      if (now() >= deadline) throw Error(ErrorCode::kUnavailable, "the store cannot be reached");
      co_await sleep_for(world.between(100ms, 1s));
    }
  }

  Task<> begin_read(const std::string& machine) {
    co_await reach(machine);
    co_await sleep_for(latency() / 2);
    if (world.chance(faults.errors)) throw Error(ErrorCode::kUnavailable, "the store answered 503 SlowDown");
  }

  bool meets_rot(const std::string& key, Range part) const {
    const uint64_t block = faults.guarded_block;
    if (block == 0 || !uploaded.contains(key)) return false;
    const std::string_view sound = uploaded.at(key).text();
    const std::string_view found = objects.at(key).text();
    const uint64_t first = part.offset / block * block;
    const uint64_t length = ((part.end() + block - 1) / block * block) - first;
    return sound.size() != found.size() || sound.substr(first, length) != found.substr(first, length);
  }

  void apply(const std::string& key, const std::optional<Bytes>& content) {
    if (observer) observer(key, content);
    while (!unlisted.empty() && unlisted.front().when + faults.list_delay <= world.now())
      unlisted.pop_front();
    unlisted.push_back(
        {world.now(), key, objects.contains(key) ? std::optional(objects[key]) : std::nullopt});
    if (content) {
      objects[key] = uploaded[key] = *content;
    } else {
      objects.erase(key);
      uploaded.erase(key);
    }
  }

  // It lands whatever becomes of its sender.
  Promise<> submit(const std::string& key, const std::optional<Bytes>& content, double place,
                   Duration delay) {
    Promise<> landed;
    process.enter([&] {
      in_flight.spawn([this, key, content, place, delay, landed]() -> Task<> {
        co_await uplink.pass(place, delay);
        apply(key, content);
        landed.set();
      });
    });
    return landed;
  }

  Task<> change(const std::string& machine, std::string key, std::optional<Bytes> content,
                bool may_repeat = true) {
    co_await reach(machine);
    uint64_t left = content ? content->size() : 0;
    for (; left > faults.interleave; left -= faults.interleave)
      co_await uplink.pass(uplink.queue(faults.interleave));
    const double place = uplink.queue(left);
    const Duration delay = latency() / 2;
    if (world.chance(faults.errors)) {
      if (world.chance(0.5))
        submit(key, content, place, delay + (world.chance(0.5) ? 0s : world.between({}, faults.late)));
      co_await uplink.pass(place, delay);
      throw Error(ErrorCode::kUnavailable, "the store did not answer in time");
    }
    if (may_repeat && world.chance(faults.duplicates))
      submit(key, content, place, delay + world.between({}, faults.late));
    co_await submit(key, content, place, delay).get();
    co_await sleep_for(latency() / 2);
    if (successor) throw Error(ErrorCode::kUnavailable, "the connection to the store was reset");
  }

  World& world;
  Process& process;
  StoreFaults faults;
  StoreCounters counters;
  Observer observer;
  std::set<std::string> cuts;
  std::map<std::string, Bytes> objects;
  std::map<std::string, Bytes> uploaded;  // The same, before any tampering.
  std::deque<Change> unlisted;
  Wire uplink{world, faults.bytes_per_second};
  Wire downlink{world, faults.bytes_per_second};
  Scope in_flight;
  std::shared_ptr<Server> successor;
};

class SimStore::Client : public ObjectStore {
 public:
  Client(std::shared_ptr<Server> server, std::string machine)
      : server_(std::move(server)), machine_(std::move(machine)) {}

  Task<> put(std::string key, Chain content, Urgency /*urgency*/) override {
    ++server().counters.puts;
    server().counters.uploaded_bytes += size_of(content);
    co_await server().change(machine_, std::move(key), flatten(content));
  }
  Task<> put_once(std::string key, Bytes content) override {
    ++server().counters.puts;
    server().counters.uploaded_bytes += content.size();
    co_await server().change(machine_, std::move(key), std::move(content), false);
  }

  Task<std::optional<Bytes>> get(std::string key, Urgency /*urgency*/) override {
    return read(std::move(key), 0, UINT64_MAX);
  }
  Task<std::optional<Bytes>> get_range(std::string key, Range range, Urgency /*urgency*/) override {
    return read(std::move(key), range.offset, range.length);
  }
  Task<std::optional<Bytes>> get_tail(std::string key, uint64_t length, Urgency /*urgency*/) override {
    return read(std::move(key), std::nullopt, length);
  }

  Task<> remove(std::vector<std::string> keys) override {
    server().counters.removes += keys.size();
    co_await parallel_for(keys.size(), 1000,
                          [&](size_t i) { return server().change(machine_, keys[i], {}); });
  }

  Task<std::vector<ListedObject>> list(std::string prefix) override {
    ++server().counters.lists;
    co_await server().begin_read(machine_);
    std::map<std::string, Bytes> known = server().objects;
    for (auto change = server().unlisted.rbegin(); change != server().unlisted.rend(); ++change) {
      if (change->when + server().faults.list_delay <= now()) break;
      if (change->before) {
        known[change->key] = *change->before;
      } else {
        known.erase(change->key);
      }
    }
    std::vector<ListedObject> listing;
    for (const auto& [key, content] : known) {
      if (key.starts_with(prefix)) listing.push_back({key, content.size()});
    }
    co_await sleep_for(server().latency() / 2);
    co_return listing;
  }

  Task<std::vector<ListedObject>> verify_in_place(std::vector<std::string> keys) override {
    std::vector<ListedObject> sound;
    if (!server().faults.verifies_in_place) co_return sound;
    co_await server().begin_read(machine_);
    for (const std::string& key : keys) {
      const auto object = server().objects.find(key);
      if (object != server().objects.end() && !server().faults.archived.contains(key) &&
          server().uploaded.contains(key) && server().uploaded.at(key) == object->second)
        sound.push_back({key, object->second.size()});
    }
    co_await sleep_for(server().latency() / 2);
    co_return sound;
  }

 private:
  // Without an offset, the object's last bytes.
  Task<std::optional<Bytes>> read(std::string key, std::optional<uint64_t> offset, uint64_t length) {
    ++server().counters.gets;
    co_await server().begin_read(machine_);
    if (server().faults.throttled.contains(key))
      throw Error(ErrorCode::kUnavailable, "the store answered 503 SlowDown");
    std::optional<Bytes> part;
    if (const auto found = server().objects.find(key); found != server().objects.end()) {
      if (server().faults.archived.contains(key))
        throw ObjectRefused(Error(ErrorCode::kDenied, "{} is in an archive class", key));
      const uint64_t size = found->second.size();
      const uint64_t start = offset ? std::min(*offset, size) : size - std::min(length, size);
      part = found->second.slice(start, std::min(length, size - start));
      if (server().meets_rot(key, {start, part->size()}))
        throw ObjectRefused(
            Error(ErrorCode::kUnavailable, "the store answered 503 SlowDownRead for {}", key));
    }
    uint64_t left = part ? part->size() : 0;
    server().counters.downloaded_bytes += left;
    for (const uint64_t turn = server().faults.interleave; left > turn; left -= turn)
      co_await server().downlink.pass(server().downlink.queue(turn));
    co_await server().downlink.pass(server().downlink.queue(left), server().latency() / 2);
    co_return part;
  }

  Server& server() const { return server_->successor ? *server_->successor : *server_; }

  std::shared_ptr<Server> server_;
  std::string machine_;
};

SimStore::SimStore(World& world) : server_(std::make_shared<Server>(world)) {}
SimStore::~SimStore() = default;

std::unique_ptr<ObjectStore> SimStore::attach(std::string machine) {
  return std::make_unique<Client>(server_, std::move(machine));
}

StoreFaults& SimStore::faults() { return server_->faults; }
void SimStore::cut(const std::string& machine) { server_->cuts.insert(machine); }
void SimStore::heal() { server_->cuts.clear(); }
std::map<std::string, Bytes>& SimStore::objects() { return server_->objects; }
StoreCounters& SimStore::counters() { return server_->counters; }
void SimStore::observe(Observer observer) { server_->observer = std::move(observer); }

void SimStore::lead_to(SimStore& other) {
  server_->successor = other.server_;
  server_->process.resume();
}

uint64_t SimStore::stored_bytes() const {
  uint64_t total = 0;
  for (const auto& [key, content] : server_->objects) total += content.size();
  return total;
}

void SimStore::damage(const std::string& key, std::optional<uint64_t> offset) {
  Bytes& object = server_->objects.at(key);
  std::vector<uint8_t> content(object.view().begin(), object.view().end());
  content.at(offset ? *offset : server_->world.below(content.size())) ^= 1U << server_->world.below(8);
  object = Bytes(std::move(content));
}

}  // namespace varve::sim
