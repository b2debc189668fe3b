#include "history/standby/stored_points.h"

#include "base/util/units.h"
#include "stored/catalogue/layout.h"

namespace varve::standby {

StoredPoints::StoredPoints(Archive& archive, Catalogue newest, std::vector<std::string> given_up)
    : group_(newest.group.id),
      sequence_(newest.sequence),
      copying_(newest.state.copying),
      source_(archive, newest.group.name) {
  source_.give_up(std::move(given_up));
  source_.judge_only({""});  // No volume has that name.
  source_.begin_with(std::move(newest));
}

Held StoredPoints::describe(const Moment& moment, const Point& point) const {
  const Timestamp time = moment.mark().time;
  Caveats caveats = caveats_of(source_, point, time);
  Held held{group_,
            time,
            moment.position(),
            moment.volumes(),
            sequence_,
            caveats.is_unproven,
            std::move(caveats.warnings)};
  for (const FirstCopy& copy : copying_) {
    const auto is_it = [&](const auto& entry) { return entry.second.name == copy.volume; };
    if (!copy.when.contains(time) || std::erase_if(held.volumes, is_it) == 0) continue;
    held.warnings.push_back(
        fmt::format("{}@{} lacks the volume {}, whose first copy had not ended. That was added after {}",
                    source_.group(), format_time(time), copy.volume, format_time(copy.when.from)));
  }
  return held;
}

bool is_moment_of(const Moment& moment, const Held& held) {
  return moment.position() == held.position && std::ranges::all_of(held.volumes, [&](const auto& entry) {
           const auto found = moment.volumes().find(entry.first);
           return found != moment.volumes().end() && found->second == entry.second;
         });
}

bool is_lost(const Held& held, const GroupState& state) {
  return held.time > state.time || held.time < state.first_point.value_or(Timestamp{}) ||
         find_outage(state.gaps, held.time) != nullptr;
}

// An adoption begins a new era with whatever the bucket had, so across eras the numbers show nothing.
Task<bool> has_gone_back(Archive& archive, Catalogue newest, Held held) {
  if (held.sequence / kEraLength >= newest.sequence / kEraLength) co_return held.sequence > newest.sequence;
  const bool has_started_over = held.time < newest.state.first_point.value_or(Timestamp::max());
  if (has_started_over) co_return false;
  Source source(archive, newest.group.name);
  source.outlast_gaps();
  source.begin_with(newest);
  try {
    co_return !is_moment_of(*co_await Moment::open(source, {std::min(held.time, newest.state.time)}), held);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotRetained && error.code() != ErrorCode::kDamaged) throw;
  }
  co_return is_lost(held, newest.state);
}

std::string describe_going_back(const Held& held) {
  return fmt::format(
      "the bucket has gone back, so the standby's disks, which hold {}, may have writes that are nowhere "
      "else. To go on "
      "from them, release them, and give them to `varve protect` without --from: its refusal names the "
      "--supersede",
      format_time(held.time));
}

Task<bool> is_being_adopted(Bucket bucket, uint64_t sequence) {
  try {
    co_return (co_await read_label(bucket, static_cast<uint32_t>(sequence / kEraLength) + 1)).has_value();
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kUnavailable) throw;
    co_return false;  // has_gone_back() still keeps what such a commit brings.
  }
}

}  // namespace varve::standby
