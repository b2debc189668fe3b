#include "node/etcd/stored_marks.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "node/catalogue/ownership.h"
#include "stored/catalogue/layout.h"

namespace varve {
namespace {

constexpr std::string_view kFolder = "etcd-marks/";
constexpr auto kPointerKey = "etcd-marks/newest";

constexpr Duration kLongestWaitForStore = 2s;
constexpr Duration kWaitForMembers = 250ms;
constexpr Duration kShortestPause = 2s;
constexpr Duration kLongestPauseAfterFailure = 10s;
constexpr Duration kLongestPause = 24h;

}  // namespace

StoredMarks::StoredMarks(Bucket bucket, Etcd& etcd) : bucket_(bucket), etcd_(etcd) {
  tasks_.spawn(keep_listing());
  tasks_.spawn(repeat("storing this node's mark of etcd", 1s, [this]() -> Task<> {
    while (true) co_await store_newest();
  }));
}

// A cluster's id is a number in quotes.
std::string StoredMarks::key_of(const EtcdMark& mark) const {
  std::string cluster = mark.cluster_id;
  std::erase(cluster, '"');
  const std::string name = fmt::format("{}{}-{}-{:016x}", kFolder, mark.key.substr(kMarksPrefix.size()),
                                       cluster, mark.revision.value);
  const Key tag = derive_key(bucket_.key, name);
  return fmt::format("{}-{:02x}", name, fmt::join(std::span(tag).first(12), ""));
}

std::optional<EtcdMark> StoredMarks::parse(const std::string& key) const {
  if (!key.starts_with(kFolder)) return std::nullopt;
  std::vector<std::string> parts(1);
  for (const char letter : key.substr(kFolder.size())) {
    if (letter == '-') {
      parts.emplace_back();
    } else {
      parts.back() += letter;
    }
  }
  parts.resize(3);
  EtcdMark mark{std::string(kMarksPrefix) + parts[0], '"' + parts[1] + '"'};
  std::from_chars(parts[2].data(), parts[2].data() + parts[2].size(), mark.revision.value, 16);
  return key_of(mark) == key ? std::optional(mark) : std::nullopt;
}

std::vector<EtcdMark> StoredMarks::listed() const {
  std::vector<EtcdMark> marks = listed_;
  if (pointed_to_) marks.push_back(*pointed_to_);
  return marks;
}

void StoredMarks::keep(EtcdMark mark) {
  unsafe_ = std::move(mark);
  changed_.notify();
}

void StoredMarks::set_doubt(bool is_in_doubt) {
  if (std::exchange(is_in_doubt_, is_in_doubt) != is_in_doubt) changed_.notify();
}

Task<> StoredMarks::wait_for_listing(Instant time) {
  while (listed_as_of_ < time) {
    const Duration left = listing_since_.value_or(now()) + kLongestWaitForStore - now();
    if (left <= 0s) co_return;
    co_await changed_.wait_for(left);
  }
}

Task<> StoredMarks::read_part(bool is_listing) {
  if (!is_listing) {
    const std::optional<Bytes> key = co_await bucket_.store.get(kPointerKey, Urgency::kMetadata);
    if (key) pointed_to_ = parse(std::string(key->text()));
    co_return;
  }
  std::vector<EtcdMark> marks;
  for (const ListedObject& object : co_await bucket_.store.list(std::string(kFolder))) {
    if (auto mark = parse(object.key)) marks.push_back(*std::move(mark));
  }
  listed_ = std::move(marks);
}

Task<> StoredMarks::keep_listing() {
  for (Duration pause = kShortestPause;;) {
    const Instant began = listing_since_.emplace(now());
    pause = std::min(2 * pause, kLongestPause);
    co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
      try {
        co_await read_part(part == 0);
      } catch (const Error& error) {
        spdlog::debug("reading the marks of etcd: {}", error.what());
        pause = std::min(pause, kLongestPauseAfterFailure);
      }
    });
    listing_since_.reset();
    listed_as_of_ = began;
    changed_.notify();
    while (true) {
      if (is_in_doubt_) pause = kShortestPause;
      if (now() >= began + pause) break;
      co_await changed_.wait_for(began + pause - now());
    }
  }
}

// One that this cluster has yet to adopt may be a live site's, whose own pointer must stay.
Task<bool> StoredMarks::is_another_clusters_bucket() {
  if ((co_await load<Owner>(etcd_, std::string(kOwnerKey))).value.has_had_bucket()) co_return false;
  co_return (co_await bucket_.store.get(label_key(0), Urgency::kMetadata)).has_value();
}

// A silent member is waited for only once. The calls go on, since cancelling them costs their connections.
Task<bool> StoredMarks::does_every_member_answer() {
  const Promise<bool> answer;
  tasks_.spawn([this, answer]() -> Task<> {
    try {
      co_await etcd_.require_every_member();
      does_a_member_lag_ = false;
    } catch (const Error&) {
      does_a_member_lag_ = true;
    }
    answer.set(!does_a_member_lag_);
  });
  const auto timer =
      runtime().at(now() + (does_a_member_lag_ ? 0s : kWaitForMembers), [answer] { answer.set(false); });
  co_return co_await answer.get();
}

// A bucket may refuse to have it overwritten, or limit how often.
Task<> StoredMarks::point_to(std::string key) {
  try {
    co_await with_timeout(kLongestWaitForStore, "writing to the store",
                          bucket_.store.put(kPointerKey, {Bytes(std::move(key))}, Urgency::kMetadata));
  } catch (const Error& error) {
    spdlog::debug("{}: {}", kPointerKey, error.what());
  }
}

Task<> StoredMarks::store_newest() {
  while (!unsafe_) co_await changed_.wait();
  while (!may_store_ && co_await is_another_clusters_bucket()) co_await sleep_for(kShortestPause);
  may_store_ = true;
  const EtcdMark mark = *unsafe_;
  if (!co_await does_every_member_answer()) {
    const std::string key = key_of(mark);
    co_await parallel_for(2, 2, [&](size_t part) {
      return part == 0 ? bucket_.store.put(key, {}, Urgency::kMetadata) : point_to(key);
    });
    if (const auto last = std::exchange(last_stored_, mark)) listed_.push_back(*last);
    std::vector<std::string> superseded;
    std::erase_if(listed_, [&](const EtcdMark& earlier) {
      const bool is_superseded = earlier.key == mark.key && earlier.cluster_id == mark.cluster_id &&
                                 earlier.revision < mark.revision;
      if (is_superseded) superseded.push_back(key_of(earlier));
      return is_superseded;
    });
    std::ranges::sort(superseded);
    superseded.erase(std::unique(superseded.begin(), superseded.end()), superseded.end());
    if (!superseded.empty()) tasks_.spawn(remove(std::move(superseded)));
  }
  if (unsafe_ && unsafe_->revision == mark.revision) unsafe_.reset();
}

// What is left is listed again, and goes with the next mark.
Task<> StoredMarks::remove(std::vector<std::string> keys) {
  try {
    co_await bucket_.store.remove(std::move(keys));
  } catch (const Error& error) {
    spdlog::debug("deleting old marks of etcd: {}", error.what());
  }
}

}  // namespace varve
