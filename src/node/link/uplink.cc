#include "node/link/uplink.h"

#include <algorithm>

namespace varve {
namespace {

// A quicker pack shows the store's latency, not the link's speed. A small one may just have been retried.
constexpr Duration kLinkBound = 900ms;
constexpr uint64_t kLeastTelling = 256 * kKiB;
constexpr uint64_t kMostForLatency = 32 * kKiB;
constexpr Duration kLongestLatency = 10s;

// Of the link's time.
constexpr double kBatchSecondsAlone = 1.5;
constexpr double kUnderWaySecondsAlone = 2.5;
constexpr double kBatchSecondsInQueue = 0.6;

constexpr Duration kLeastMemory = 5s;
constexpr Duration kMostMemory = 30s;
constexpr Duration kLeastPatience = 8s;
constexpr Duration kMostPatience = 60s;
constexpr Duration kHeldBackFor = 5s;

static_assert(kMostForLatency < kLeastTelling && kLeastTelling < kLeastPack);
static_assert(kBatchSecondsAlone < kUnderWaySecondsAlone, "the next batch is reduced while one is uploaded");

}  // namespace

void Uplink::reduced(uint64_t host_bytes, uint64_t pack_bytes, Duration elapsed) {
  host_bytes_ = host_bytes_ / 2 + static_cast<double>(host_bytes);
  pack_bytes_ = pack_bytes_ / 2 + static_cast<double>(pack_bytes);
  reduce_seconds_ = std::max(reduce_seconds_ * 0.7, to_seconds(elapsed));
}

void Uplink::answered(uint64_t size, Duration elapsed) {
  if (size <= kMostForLatency) latency_ += (std::min(elapsed, kLongestLatency) - latency_) / 4;
}

void Uplink::uploaded(uint64_t size, uint64_t carried, Duration elapsed) {
  const double rate = static_cast<double>(carried) / std::max(to_seconds(elapsed), 0.001);
  if (elapsed < kLinkBound + latency_) {
    // A calm evening's small packs say nothing of what the link will carry in the night.
    link_rate_ = std::max({link_rate_, rate, std::min(1.5 * link_rate_, 4 * rate)});
  } else if (size >= kLeastTelling) {
    link_rate_ = (std::min(link_rate_, 2 * rate) + rate) / 2;
    join_queue(elapsed);
  }
  sent_.add(size);
}

void Uplink::join_queue(Duration elapsed) {
  // Packs arrive in lumps, which a memory shorter than their time would take for a faster link.
  const double rate = sent_.rate();
  sent_ = RateMeter(std::clamp(elapsed, kLeastMemory, kMostMemory));
  sent_.set(rate);
  patience_ = std::clamp(3 * elapsed, kLeastPatience, kMostPatience);
  queues_until_ = std::max(queues_until_, now() + patience_);
}

uint64_t Uplink::expected_pack_bytes(uint64_t host_bytes) const {
  return static_cast<uint64_t>(static_cast<double>(host_bytes) / reduction());
}

// How long a batch is under way without using the link. A pack is asked for, and then sent.
Duration Uplink::lead_time() const { return from_seconds(reduce_seconds_) + 2 * latency_; }

bool Uplink::has_room(uint64_t under_way) const {
  return grant_ ||
         static_cast<double>(under_way) <= link_rate_ * (kUnderWaySecondsAlone + to_seconds(lead_time()));
}

// A node that is held back waits behind the others' packs, even with none of its own.
Duration Uplink::busy_for(uint64_t pack_bytes) const {
  const double seconds = static_cast<double>(pack_bytes) / std::max(link_rate_, 1.0);
  return from_seconds(std::max(seconds, is_held_back() ? kUnderWaySecondsAlone : 0));
}

uint64_t Uplink::batch_bytes(uint64_t most) const {
  const double pack_bytes =
      grant_ && is_held_back()
          ? batch_factor_ * std::max(grant_->link_rate * kBatchSecondsInQueue, kLeastPack)
          : std::max(link_rate_ * kBatchSecondsAlone, kLeastPack);
  return static_cast<uint64_t>(std::min(pack_bytes * std::max(reduction(), 1.0), static_cast<double>(most)));
}

// The size varies, since equal batches that begin together end together, and leave the link idle.
void Uplink::begin_batch() {
  if (!grant_) return;
  grant_->granted = false;
  batch_factor_ = 0.5 + static_cast<double>(runtime().random() % 1000) / 1000;
}

std::optional<Flow> Uplink::queue_flow() const {
  return grant_ && is_held_back() ? std::optional(grant_->flow) : std::nullopt;
}

UplinkNeed Uplink::ask(UplinkNeed need) {
  need.rate = sent_.rate();
  need.lead_time = lead_time();
  asked_ = need;
  return need;
}

void Uplink::follow(std::optional<UplinkGrant> grant) {
  grant_ = grant;
  if (!grant || grant->granted) return;
  if (asked_.waiting > 0) held_back_until_ = now() + kHeldBackFor;
  if (asked_.under_way == 0) queues_until_ = std::max(queues_until_, now() + patience_);
}

}  // namespace varve
