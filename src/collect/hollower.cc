#include "collect/hollower.h"

#include "collect/hollow.h"
#include "collect/mark.h"

namespace varve {
namespace {

// A pack is stored again once at most this share of it is needed, so no pack takes over a third too much.
constexpr double kWorthHollowing = 0.75;
constexpr uint64_t kLeastGain = 16 * kKiB;

constexpr double kShareOfUplink = 0.08;
constexpr double kAssumedUplink = 400e6;
constexpr double kSecondsOfUploads = 600;  // For one collection.
constexpr uint64_t kMaxExaminedBytes = 32 * kGiB;
constexpr size_t kPacksAtOnce = 16;

// Past this, a request's time is taken to be the link's, whose speed may not be known.
constexpr Duration kUsualLatency = 600ms;

bool pays(uint64_t before, uint64_t after) {
  return static_cast<double>(after) <= kWorthHollowing * static_cast<double>(before) &&
         after + kLeastGain <= before;
}

}  // namespace

double collection_rate(const CollectOptions& options) {
  return kShareOfUplink * (options.uplink > 0 ? static_cast<double>(options.uplink) : kAssumedUplink);
}

bool Hollower::is_sparse(const Marks& marks, PackId pack, const PackDirectory& directory) {
  const Cells* cells = marks.cells(pack);
  return cells != nullptr && static_cast<double>(cells->bytes()) <=
                                 kWorthHollowing * static_cast<double>(directory.frames.back().content.end());
}

Task<bool> Hollower::uplink_is_full() const {
  bool is_full = false;
  co_await parallel_for(nodes_.size(), nodes_.size(), [&](size_t index) -> Task<> {
    try {
      if ((co_await parts_.rpc.call(nodes_[index], ShipCountersRequest{}, 1s)).uplink_is_full) is_full = true;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a node that is down uploads nothing.
    }
  });
  co_return is_full;
}

Task<> Hollower::choose(FrameSource& frames, const Marks& needed, const std::vector<OpenObjects>& open) {
  uint64_t examined = 0;
  co_await for_each_object(needed.packs(), kPacksAtOnce, [&](PackId pack) -> Task<> {
    if (needed.cells(pack) == nullptr || examined >= kMaxExaminedBytes) co_return;
    if (std::ranges::any_of(open, [&](const OpenObjects& node) { return node.contains(pack); })) co_return;
    try {
      const auto tail = co_await frames.tail(pack);
      const uint64_t size = tail->directory.stored_size;
      if (size <= kLeastGain || !is_sparse(needed, pack, tail->directory)) co_return;
      examined += size;
      const auto room = co_await memory_.acquire(size);
      const HollowPack fetched = co_await HollowPack::fetch(parts_.bucket, pack);
      const uint64_t estimate = co_await fetched.estimate(needed);
      if (pays(size, estimate)) chosen_.push_back({pack, size, estimate});
    } catch (const PackError&) {  // NOLINT(bugprone-empty-catch): it is gone, or is the scrub's business.
    }
  });
  report_.downloaded_bytes += examined;
  if (!chosen_.empty() && co_await uplink_is_full()) {
    report_.problems.push_back(
        fmt::format("{} half-dead packs wait until the uplink has room", chosen_.size()));
    chosen_.clear();
  }
  std::ranges::sort(chosen_, {}, [](const Choice& choice) {
    return std::pair(static_cast<double>(choice.estimate) / static_cast<double>(choice.size), choice.pack);
  });
  double left = collection_rate(parts_.options) * kSecondsOfUploads;
  size_t count = 0;
  for (; count < chosen_.size() && left > 0; ++count) left -= static_cast<double>(chosen_[count].estimate);
  chosen_.resize(count);
}

ObjectSet Hollower::chosen() const {
  ObjectSet packs;
  for (const Choice& choice : chosen_) packs.add(choice.pack);
  return packs;
}

Task<> Hollower::leave_notes() const {
  co_await parallel_for(chosen_.size(), 4 * kPacksAtOnce, [&](size_t index) {
    return parts_.bucket.store.put(hollow_note_key(chosen_[index].pack), {}, Urgency::kBackground);
  });
}

Task<> Hollower::hollow(const Marks& needed) {
  co_await parallel_for(chosen_.size(), kPacksAtOnce, [&](size_t index) -> Task<> {
    try {
      co_await hollow_one(chosen_[index], needed);
    } catch (const PackError& error) {
      report_.problems.emplace_back(error.what());
    }
  });
}

Task<> Hollower::hollow_one(const Choice& choice, const Marks& needed) {
  const auto room = co_await memory_.acquire(choice.size);
  const HollowPack fetched = co_await HollowPack::fetch(parts_.bucket, choice.pack);
  report_.downloaded_bytes += fetched.size();
  const Chain hollowed = co_await fetched.hollow(needed);
  const uint64_t size = size_of(hollowed);
  if (size + kLeastGain > fetched.size()) co_return;

  while (now() < next_upload_) co_await sleep_until(next_upload_);
  next_upload_ = now() + from_seconds(static_cast<double>(size) / collection_rate(parts_.options));
  if (co_await uplink_is_full()) co_return;
  const Instant began = now();
  co_await parts_.bucket.store.put(pack_key(choice.pack), hollowed, Urgency::kBackground);
  if (parts_.options.uplink == 0 && size >= kMiB)
    next_upload_ = std::max(next_upload_,
                            began + from_seconds(to_seconds(now() - began - kUsualLatency) / kShareOfUplink));
  ++report_.hollowed_packs;
  report_.hollowed_bytes += fetched.size() - size;
  report_.uploaded_bytes += size;
}

void Hollower::report_estimates() {
  for (const Choice& choice : chosen_) {
    ++report_.hollowed_packs;
    report_.hollowed_bytes += choice.size - choice.estimate;
    report_.uploaded_bytes += choice.estimate;
  }
}

}  // namespace varve
