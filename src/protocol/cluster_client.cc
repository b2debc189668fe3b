#include "protocol/cluster_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "protocol/health.h"
#include "protocol/timeouts.h"

namespace varve {
namespace {

constexpr Duration kFirstPause = 5ms;
constexpr Duration kLongestPause = 100ms;
constexpr Duration kPauseForSuccessor = 20ms;
constexpr size_t kNodesToAsk = 4;

// More searches than these share their rate of questions, until the pauses have grown to the limit.
constexpr size_t kSearchesAtFullSpeed = 4;
constexpr Duration kLongestSharedPause = 2s;

constexpr Duration kUnableFor = 5s;

// A node that is cut off from etcd answers pings at once, and takes seconds to fail a call.
constexpr Duration kSlowFailure = 1s;
constexpr Duration kUnableAfterSlowFailure = 30s;

constexpr Duration kLongestBetweenWidenings = 5s;

constexpr Duration kTimerIsLate = 100ms;
constexpr Duration kSpeakAfter = 2s;

bool is_passing(const Error& error) {
  return error.code() == ErrorCode::kUnavailable || error.code() == ErrorCode::kNotLeader;
}

bool is_unable(const std::map<Address, Instant>& unable_until, const Address& node) {
  return unable_until.contains(node) && now() < unable_until.at(node);
}

}  // namespace

// Asks each node again and again, and follows their hints, until a leader confirms itself. An answer serves
// every search for that group which had begun when it was asked for.
class ClusterClient::Search {
 public:
  // With `current`, only a successor will do.
  Search(ClusterClient& client, LocateRequest question, std::optional<Location> current)
      : client_(client), question_(std::move(question)), current_(std::move(current)) {
    if (current_) newest_ = *current_;
    const auto known = client.locations_.find(question_.group);
    const bool knows_copies = known != client.locations_.end() && !known->second.copies.empty();
    for (const Address& node : knows_copies ? known->second.copies : client.some_nodes(question_.group))
      ask(node);
    tasks_.spawn(widen());
  }
  Search(const Search&) = delete;
  Search& operator=(const Search&) = delete;
  ~Search() { client_.searches_.erase(listed_); }

  Task<Location> result() const { return found_.get(); }
  const std::string& last_error() const { return last_error_; }

 private:
  struct Node {
    std::optional<Instant> failing_since;
    std::optional<Instant> answering_since;
    int failures = 0;
  };

  void ask(const Address& node) {
    if (const auto [entry, is_new] = nodes_.try_emplace(node); is_new)
      tasks_.spawn(poll(node, entry->second));
  }

  // Ever more slowly: if the cluster is only busy, every host is searching.
  Task<> widen() {
    co_await sleep_for(shared(kLongestPause));
    for (const Address& node : client_.some_nodes(question_.group)) ask(node);
    for (Duration pause = kLocateTimeout;; pause = std::min(2 * pause, kLongestBetweenWidenings)) {
      co_await sleep_for(shared(pause));
      if (now() - pause >= client_.moved_on_) client_.move_on();
      for (const Address& node : client_.some_nodes(question_.group)) ask(node);
    }
  }

  // If the cluster is overloaded, all of a host's groups search at once.
  Duration shared(Duration pause) const {
    if (client_.searches_.size() <= kSearchesAtFullSpeed) return pause;
    const auto stretched =
        std::min<Duration>(pause * client_.searches_.size() / kSearchesAtFullSpeed, kLongestSharedPause);
    return std::max(pause, (stretched / 2) + Duration(runtime().random() % stretched.count()));
  }

  bool is_silent(const Address& address) const {
    const auto node = nodes_.find(address);
    return node != nodes_.end() && node->second.failures >= 2 &&
           now() - node->second.failing_since.value_or(now()) >= kLeaderIsSilent;
  }

  bool answers(const Address& address) const {
    const auto node = nodes_.find(address);
    return node != nodes_.end() && node->second.answering_since;
  }

  Task<> poll(Address address, Node& node) {
    for (Duration pause = kFirstPause; !found_.settled(); pause = std::min(pause * 3 / 2, kLongestPause)) {
      const Instant asked = now();
      try {
        // A caller that can reach nobody has no complaint against the leader.
        LocateRequest question = question_;
        if (asked - node.answering_since.value_or(asked) >= kLocateTimeout && is_silent(newest_.leader)) {
          question.unreachable = newest_.leader;
        }
        const Location answer = co_await client_.rpc_.call(address, std::move(question), kLocateTimeout);
        client_.learn(answer.nodes);
        for (auto [each, end] = client_.searches_.equal_range(question_.group); each != end; ++each) {
          if (each->second->began_ <= asked) each->second->consider(address, answer);
        }
        node = {.answering_since = node.answering_since.value_or(now())};
      } catch (const Error& error) {
        if (!is_passing(error)) found_.fail(std::current_exception());
        last_error_ = error.what();
        // A timeout that came late shows that this process was not running, and the answer may be waiting.
        const int failures =
            now() - asked > kLocateTimeout + kTimerIsLate ? 0 : std::min(node.failures + 1, 2);
        node = {.failing_since = node.failing_since.value_or(asked), .failures = failures};
      }
      const bool is_copy = std::ranges::count(newest_.copies, address) > 0;
      // A leader that is only busy answers, so this adds nothing to the load of a busy cluster.
      if (is_copy && !answers(newest_.leader)) pause = std::min(pause, kPauseForSuccessor);
      const Duration for_age = std::min<Duration>((now() - began_) / (is_copy ? 16 : 4), kLocateTimeout);
      co_await sleep_for(shared(std::max(pause, for_age)));
    }
  }

  void consider(const Address& from, const Location& answer) {
    if (answer.group.id == newest_.group.id && answer.epoch < newest_.epoch) return;
    newest_ = answer;
    if (!answer.leads) {
      last_error_ =
          fmt::format("{} has no leader: it needs two nodes, and the nodes' logs say why", question_.group);
      for (const Address& node : std::vector(answer.copies)) ask(node);
    }
    const bool is_current = current_ && answer.leader == current_->leader;
    if (answer.leads && !is_current) {
      client_.locations_[question_.group] = answer;
      if (!is_unable(client_.unable_until_, from)) client_.last_live_ = from;
      found_.set(answer);
    }
  }

  ClusterClient& client_;
  LocateRequest question_;
  std::optional<Location> current_;
  Instant began_ = now();
  Location newest_;
  std::map<Address, Node> nodes_;
  std::string last_error_ = "no node answers";
  Promise<Location> found_;
  decltype(searches_)::iterator listed_ = client_.searches_.emplace(question_.group, this);
  Scope tasks_;
};

ClusterClient::ClusterClient(RpcClient& rpc, std::vector<Address> seeds)
    : rpc_(rpc), nodes_(std::move(seeds)) {
  if (nodes_.empty()) throw Error(ErrorCode::kUsage, "the configuration names no node of the cluster");
}

void ClusterClient::learn(const std::vector<Address>& nodes) {
  for (const Address& node : nodes) {
    if (std::ranges::find(nodes_, node) == nodes_.end()) nodes_.push_back(node);
  }
}

std::vector<Address> ClusterClient::some_nodes(const std::string& group) {
  if (moved_on_ == Instant::min()) move_on();
  const auto known = locations_.find(group);
  std::vector<Address> nodes = known == locations_.end() ? std::vector<Address>() : known->second.copies;
  for (size_t i = 0; i < std::min(kNodesToAsk, nodes_.size()); ++i)
    nodes.push_back(nodes_[(first_to_ask_ + i) % nodes_.size()]);
  return nodes;
}

void ClusterClient::move_on() {
  first_to_ask_ = runtime().random() % nodes_.size();
  moved_on_ = now();
}

Task<Location> ClusterClient::locate(std::string group, Duration patience, std::vector<Testimony> testimony) {
  const Search search(*this, {std::move(group), std::move(testimony)}, std::nullopt);
  try {
    co_return co_await with_timeout(patience, "", search.result());
  } catch (const Error& error) {
    if (!is_passing(error)) throw;
    move_on();
    throw Error(ErrorCode::kUnavailable, "cannot reach the cluster: {}", search.last_error());
  }
}

std::optional<Location> ClusterClient::last_location(const std::string& group) const {
  const auto known = locations_.find(group);
  return known != locations_.end() && known->second.leads ? std::optional(known->second) : std::nullopt;
}

Task<Location> ClusterClient::await_successor(Location current) {
  // One search serves all the calls and volumes that wait for this group, which may be a thousand.
  const auto turn = co_await successor_turns_.try_emplace(current.group.name, 1).first->second.acquire();
  const Location& known = locations_[current.group.name];
  if (known.leads && known.leader != current.leader && known.epoch > current.epoch) co_return known;
  const Search search(*this, {current.group.name}, current);
  co_return co_await search.result();
}

Task<> ClusterClient::try_leaders(std::string group, Duration patience,
                                  std::function<Task<>(const Location&, Duration)> attempt) {
  const Instant deadline = now() + patience;
  const auto superseded = [&](Location at) -> Task<> {
    co_await sleep_for(kCallIsSuspicious);
    co_await await_successor(std::move(at));
    throw Error(ErrorCode::kNotLeader, "the leader of {} has moved", group);
  };
  for (Duration pause = kFirstPause;; pause = std::min(pause * 2, kLongestPause)) {
    Location at = locations_[group];
    if (!at.leads) at = co_await locate(group, deadline - now());
    try {
      co_return co_await race(attempt(at, deadline - now()), superseded(at));
    } catch (const Error& error) {
      if (!is_passing(error)) throw;
      if (locations_[group].leader == at.leader) locations_[group].leads = false;
      if (now() + pause >= deadline) throw Error(ErrorCode::kUnavailable, "{}", error.what());
    }
    co_await sleep_for(pause);
  }
}

Task<> ClusterClient::watch_alive(Address node) {
  for (int failures = 0; failures < 2;) {
    co_await sleep_for(kCallIsSuspicious);
    try {
      co_await rpc_.call(node, HealthRequest{}, 2 * kLocateTimeout);
      failures = 0;
    } catch (const Error&) {
      ++failures;
    }
  }
  throw Error(ErrorCode::kUnavailable, "{} does not answer", node);
}

Task<Address> ClusterClient::find_live_node() {
  const std::vector<Address> nodes = some_nodes("");
  const Promise<Address> first;
  size_t failed = 0;
  Scope asking;
  for (const Address& node : nodes) {
    asking.spawn([&]() -> Task<> {
      if (is_unable(unable_until_, node)) co_await sleep_for(kLocateTimeout);
      try {
        const NodeHealth health = co_await rpc_.call(node, HealthRequest{}, 2 * kLocateTimeout);
        if (health.etcd == Contact::kFails) co_await sleep_for(kLongestPause);
        first.set(node);
      } catch (const Error&) {
        if (++failed == nodes.size()) first.fail(std::current_exception());
      }
    });
  }
  co_return co_await first.get();
}

// A refusal is final once a node has repeated it, since no other was to be had.
Task<> ClusterClient::try_able_nodes(Duration patience,
                                     std::function<Task<>(const Address&, Duration)> attempt) {
  std::set<Address> refusing;
  co_await try_nodes(patience, [&](const Address& node, Duration left) -> Task<> {
    try {
      co_await attempt(node, left);
    } catch (const Error& error) {
      const bool is_refused = error.code() == ErrorCode::kDenied;
      if (is_refused || is_passing(error)) unable_until_[node] = now() + kUnableFor;
      if (!is_refused || !refusing.insert(node).second) throw;
      throw Error(ErrorCode::kUnavailable, "{}", error.what());
    }
  });
}

Task<> ClusterClient::try_nodes(Duration patience, std::function<Task<>(const Address&, Duration)> attempt,
                                Address first) {
  const Instant deadline = now() + patience;
  std::optional<Instant> speak_at = now() + kSpeakAfter;
  std::string earlier;  // The deadline may cut the last try short, which then blames a healthy node.
  for (Duration pause = kFirstPause;; pause = std::min(pause * 2, kLongestPause)) {
    Address node = first.empty() ? last_live_ : std::exchange(first, {});
    Instant asked;
    try {
      if (node.empty()) node = last_live_ = co_await find_live_node();
      asked = now();
      co_return co_await race(attempt(node, deadline - now()), watch_alive(node));
    } catch (const Error& error) {
      if (!is_passing(error)) throw;
      if (last_live_ == node) last_live_.clear();
      const bool failed_slowly = !node.empty() && now() - asked >= kSlowFailure;
      if (failed_slowly) unable_until_[node] = now() + kUnableAfterSlowFailure;
      if (node.empty() || failed_slowly) move_on();
      if (now() >= deadline && !earlier.empty() && earlier != error.what())
        throw Error(ErrorCode::kUnavailable, "cannot reach the cluster: {}. Before that: {}", error.what(),
                    earlier);
      if (now() + pause >= deadline)
        throw Error(ErrorCode::kUnavailable, "cannot reach the cluster: {}", error.what());
      earlier = error.what();
      if (speak_at && now() >= *speak_at) {
        speak_at.reset();
        spdlog::info("still trying to reach the cluster: {}", error.what());
      }
    }
    co_await sleep_for(pause);
  }
}

}  // namespace varve
