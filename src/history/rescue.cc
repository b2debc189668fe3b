#include "history/rescue.h"

#include "base/util/units.h"
#include "history/moment.h"
#include "history/touched_ranges.h"
#include "protocol/stray_messages.h"
#include "stored/catalogue/stray_objects.h"

namespace varve {
namespace {

constexpr Duration kPatience = 30s;
constexpr uint64_t kFetchBytes = 32 * kMiB;

class Rescue {
 public:
  Rescue(Source& source, GroupState state, Timestamp until, RescueSink take)
      : source_(source), state_(std::move(state)), until_(until), take_(std::move(take)) {}

  Task<Rescued> run() {
    std::vector<StrayName> names;
    for (const ListedObject& object : co_await find_strays(source_)) {
      const std::optional<StrayName> name = StrayName::parse(object.key);
      if (name && name->first <= until_ && name->meets(inexact_)) names.push_back(*name);
    }
    std::ranges::sort(names, {}, &StrayName::first);
    for (const StrayName& name : names) {
      co_await give_strays_before(name.first);
      co_await load(name);
    }
    co_await give_strays_before(Timestamp::max());
    const Timestamp end = std::min(until_, state_.time);
    if (const Outage* last = find_outage(inexact_, end)) co_await give_history(*last, end);
    co_return std::move(rescued_);
  }

 private:
  struct Stray {
    std::string volume;
    Record write;
  };

  // Each copy of a log stores what it can read, so batches overlap, and fill each other's holes.
  Task<> load(StrayName name) {
    std::optional<StrayBatch> batch;
    try {
      batch = co_await read_strays(source_.archive().bucket, name);
      // A listing may still show one that has been deleted.
      if (!batch && source_.has_cluster())
        rescued_.damage.push_back(name.key() + " is missing from the store");
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged) throw;
      rescued_.damage.emplace_back(error.what());
    }
    if (!batch) co_return;
    for (Record& write : batch->writes) {
      const std::string unknown = fmt::format("volume-{}", write.volume);
      const std::string& volume = batch->volumes.try_emplace(write.volume, unknown).first->second;
      const std::tuple place(write.time, write.position, write.hash);
      waiting_.try_emplace(place, Stray{volume, std::move(write)});
    }
  }

  Task<> give_strays_before(Timestamp limit) {
    while (!waiting_.empty() && waiting_.begin()->second.write.time < limit) {
      auto [volume, write] = std::move(waiting_.extract(waiting_.begin()).mapped());
      const Outage* stretch = find_outage(inexact_, write.time);
      if (stretch == nullptr || write.time > until_) continue;
      if (std::exchange(with_strays_, stretch) != stretch) {
        co_await give_history(*stretch, std::min(write.time - 1ns, state_.time));
        begin_layer(*stretch, true);
      }
      rescued_.layers.back().until = write.time;
      co_await take_(rescued_.layers.size(), volume, std::move(write));
    }
  }

  void begin_layer(const Outage& stretch, bool is_of_strays) {
    const bool follows_point = state_.first_point && stretch.from >= *state_.first_point;
    rescued_.layers.push_back({rescued_.layers.size() + 1, is_of_strays,
                               follows_point ? std::optional(stretch.from) : std::nullopt});
  }

  Task<> give_history(const Outage& stretch, Timestamp end) {
    const Timestamp after = std::max(stretch.from, std::exchange(history_until_, end));
    if (after >= end) co_return;
    try {
      co_await give_changes(stretch, after == Timestamp{} ? kLogStart : Mark{after}, end);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kNotRetained && error.code() != ErrorCode::kDamaged) throw;
      (error.code() == ErrorCode::kDamaged ? rescued_.damage : rescued_.warnings)
          .push_back(fmt::format("writes that history had up to {} are left out: {}", format_time(end),
                                 error.what()));
    }
  }

  Task<> give_changes(const Outage& stretch, Mark after, Timestamp end) {
    co_await source_.hold(end);
    to_fetch_.clear();  // Damage may have cut the last layer short.
    std::unique_ptr<Moment> moment;
    std::set<VolumeId> changed;
    for (SpotRange rest; !rest.empty();) {
      const Touched touched = co_await find_touched(source_, rest, after, {end}, false);
      rest.from = touched.bounds().to;
      if (!moment && !touched.ranges().empty()) moment = co_await Moment::open(source_, {end});
      for (const Extent& range : touched.ranges()) {
        const auto volume = moment->volumes().find(range.volume);
        if (volume == moment->volumes().end() || range.offset >= volume->second.size) continue;
        if (changed.empty()) {
          begin_layer(stretch, false);
          rescued_.layers.back().until = end;
        }
        if (changed.insert(range.volume).second)
          co_await give(*moment, range.volume, make_resize(volume->second.size));
        // Thinning forgets which ranges were written, and a first copy has zeros where it has not come yet.
        const bool with_zeros = touched.is_exact() || !is_in_first_copy(range.volume, end);
        co_await give_range(*moment, range.cut_to(range_of(range.volume, 0, volume->second.size)),
                            with_zeros);
      }
      if (moment) co_await give_data(*moment);
    }
  }

  bool is_in_first_copy(VolumeId id, Timestamp time) const {
    const auto volume = state_.volumes.find(id);
    return time < state_.first_point.value_or(Timestamp::max()) || volume == state_.volumes.end() ||
           volume->second.phase == VolumePhase::kFirstCopy ||
           find_outage(state_.first_copies, time) != nullptr;
  }

  Task<> give_range(Moment& moment, Extent range, bool with_zeros) {
    uint64_t reached = range.offset;
    const auto give_zeros = [&](uint64_t until) -> Task<> {
      if (with_zeros && reached < until)
        co_await give(moment, range.volume, make_zero(reached, until - reached));
    };
    co_await moment.scan_all(range.range(), [&](Extents extents) -> Task<> {
      for (const Extent& extent : extents) {
        co_await give_zeros(extent.offset);
        reached = extent.end();
        to_fetch_.push_back(extent);
        if ((bytes_to_fetch_ += extent.length) >= kFetchBytes) co_await give_data(moment);
      }
    });
    co_await give_zeros(range.end());
  }

  Task<> give_data(Moment& moment) {
    bytes_to_fetch_ = 0;
    for (Filled& part : co_await moment.fetch(std::exchange(to_fetch_, {})))
      co_await give(moment, part.spot.volume, make_write(part.spot.offset, std::move(part.content)));
  }

  Task<> give(const Moment& moment, VolumeId volume, Record change) {
    return take_(rescued_.layers.size(), moment.volumes().at(volume).name, std::move(change));
  }

  Source& source_;
  GroupState state_;
  Timestamp until_;
  RescueSink take_;
  std::vector<Outage> inexact_ = inexact_stretches(state_);
  std::map<std::tuple<Timestamp, Position, uint64_t>, Stray> waiting_;  // The last is its hash.
  const Outage* with_strays_ = nullptr;                                 // The stretch of the last stray.
  Timestamp history_until_;
  Extents to_fetch_;
  uint64_t bytes_to_fetch_ = 0;
  Rescued rescued_;
};

}  // namespace

Task<std::vector<ListedObject>> find_strays(Source& source) {
  const GroupId group = (co_await source.catalogue())->group.id;
  if (source.has_cluster()) co_return co_await source.cluster().call_any(ListStraysRequest{group}, kPatience);
  co_return co_await list_strays(source.archive().bucket, strays_folder(group));
}

Task<Rescued> rescue(Source& source, std::optional<Timestamp> until, RescueSink take) {
  source.outlast_gaps();
  GroupState state = (co_await source.catalogue())->state;
  if (source.has_cluster()) state = (co_await source.status()).state;
  Rescue work(source, std::move(state), until.value_or(Timestamp::max()), std::move(take));
  co_return co_await work.run();
}

}  // namespace varve
