#include "stored/format/strays.h"

#include <charconv>

#include "base/util/names.h"
#include "stored/format/doubts.h"
#include "stored/format/outages.h"

namespace varve {
namespace {

constexpr size_t kDigits = 16;

bool is_sound(const Record& write) {
  const uint64_t content = write.kind == RecordKind::kWrite ? write.length : 0;
  return is_of_application(write) && !write.expanded_checksum && write.payload.size() == content &&
         write.length <= kMaxVolumeSize && write.offset <= kMaxVolumeSize - write.length && write.is_intact();
}

}  // namespace

std::string strays_folder(GroupId group) { return fmt::format("{}{:016x}/", kStraysFolder, group); }

std::string StrayName::key() const {
  return fmt::format("{}{:016x}-{:016x}-{:016x}", strays_folder(group), first.time_since_epoch().count(),
                     last.time_since_epoch().count(), tag);
}

std::optional<StrayName> StrayName::parse(std::string_view key) {
  std::array<uint64_t, 4> numbers{};
  if (key.size() + 1 != kStraysFolder.size() + (numbers.size() * (kDigits + 1))) return std::nullopt;
  for (size_t index = 0; index < numbers.size(); ++index) {
    const char* digits = key.data() + kStraysFolder.size() + (index * (kDigits + 1));
    std::from_chars(digits, digits + kDigits, numbers.at(index), 16);
  }
  const auto time = [](uint64_t count) { return Timestamp(Duration(static_cast<int64_t>(count))); };
  const StrayName name{{numbers[0]}, time(numbers[1]), time(numbers[2]), numbers[3]};
  return name.key() == key && name.first <= name.last ? std::optional(name) : std::nullopt;
}

bool StrayName::meets(const std::vector<Outage>& stretches) const {
  return std::ranges::any_of(stretches, [&](const Outage& stretch) {
    return stretch.from < last && (!stretch.to || first < *stretch.to);
  });
}

StrayBatch decode_strays(const StrayName& name, const Bytes& plain) {
  auto batch = decode<StrayBatch>(plain);
  const std::vector<Record>& writes = batch.writes;
  for (const auto& [id, volume] : batch.volumes) check_name("volume", volume);
  if (writes.empty() || writes.front().time != name.first || writes.back().time != name.last ||
      !std::ranges::is_sorted(writes, {}, &Record::time) || !std::ranges::all_of(writes, is_sound))
    throw Error(ErrorCode::kDamaged, "{} is no batch of strays", name.key());
  return batch;
}

std::vector<Outage> inexact_stretches(const GroupState& state) {
  std::vector<Outage> all = doubtful_stretches(state);
  for (const Outage& stretch : state.gaps_and_withheld()) insert_stretch(all, stretch);
  for (const Outage& stretch : state.first_copies) insert_stretch(all, stretch);
  insert_stretch(all, {Timestamp{}, state.first_point});
  insert_stretch(all, {state.settled_until()});
  return all;
}

}  // namespace varve
