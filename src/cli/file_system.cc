#include "cli/file_system.h"

#include <fcntl.h>

#include <boost/endian/conversion.hpp>
#include <sstream>

#include "base/runtime/background.h"
#include "cli/scratch_copy.h"

namespace varve::cli {
namespace {

namespace fs = std::filesystem;

// The 32 bits of a superblock that say whether the file system is all on one device.
struct Field {
  std::string_view type;
  uint64_t offset;
  bool (*spans_devices)(uint32_t value);
};

// XFS, EROFS and bcachefs are not here: the kernel opens only those of their devices that `mount` names.
constexpr std::array kFields{
    Field{"btrfs", (64 * kKiB) + 0x88, [](uint32_t devices) { return devices != 1; }},
    Field{"f2fs", kKiB + 2201, [](uint32_t start_of_first_path) { return start_of_first_path != 0; }},
    Field{"jfs", (32 * kKiB) + 36, [](uint32_t flags) { return (flags & 0x800) == 0; }},  // An inline log.
    Field{"reiserfs", (64 * kKiB) + 16, [](uint32_t journal_device) { return journal_device != 0; }},
};
constexpr uint64_t kExtJournalInode = kKiB + 0xe0;

// Off the loop, which serves the image.
Task<uint32_t> read_field(const FileSystem& found, uint64_t offset) {
  return in_background([image = found.image, at = found.range.offset + offset] {
    std::array<uint8_t, sizeof(uint32_t)> bytes{};
    copy_bytes(Descriptor(image, O_RDONLY).read(at, bytes.size()), bytes.data());
    return boost::endian::load_little_u32(bytes.data());
  });
}

Task<std::optional<FileSystem>> probe(FileSystem found, fs::path scratch) {
  std::istringstream lines(co_await ask_tool(
      {"blkid", "--probe", "--offset", std::to_string(found.range.offset), "--size",
       std::to_string(found.range.length), "--usages", "filesystem,other", "--output", "export", found.image},
      scratch));
  std::map<std::string, std::string> tags;
  for (std::string name, value; std::getline(lines, name, '=') && std::getline(lines, value);)
    tags[name] = value;
  found.type = tags["TYPE"];
  found.uuid = tags["UUID"];
  if (tags["USAGE"] != "filesystem" && !found.is_journal()) co_return std::nullopt;

  if (const auto* field = std::ranges::find(kFields, found.type, &Field::type); field != kFields.end()) {
    found.spans_devices = field->spans_devices(co_await read_field(found, field->offset));
  } else if (tags.contains("EXT_JOURNAL") && co_await read_field(found, kExtJournalInode) == 0) {
    found.spans_devices = true;
    found.journal_uuid = tags["EXT_JOURNAL"];
  }
  co_return found;
}

// A hybrid ISO image fills its disk, and has a table too, with a partition that keeps its descriptors safe.
bool is_guarded_by(const FileSystem& whole, Range partition) {
  constexpr uint64_t kDescriptors = 32 * kKiB;
  return (whole.type == "iso9660" || whole.type == "udf") && partition.offset <= kDescriptors &&
         kDescriptors < partition.end();
}

// What a partition table leads to, if it counts in sectors of one size.
struct TableReading {
  std::vector<FileSystem> found;
  std::optional<uint64_t> begin;  // Of its first partition.
};

Task<TableReading> read_table(fs::path image, std::string sector_size, std::optional<FileSystem> whole,
                              fs::path scratch) {
  constexpr uint64_t kUnit = 512;  // Of what partx prints, whatever the sector's size.
  std::istringstream table(co_await ask_tool(
      {"partx", "--raw", "--noheadings", "--sector-size", sector_size, "--output", "NR,START,SECTORS", image},
      scratch));
  TableReading reading;
  for (uint64_t number = 0, start = 0, length = 0; table >> number >> start >> length;) {
    const Range range{start * kUnit, length * kUnit};
    reading.begin = std::min(reading.begin.value_or(range.offset), range.offset);
    if (auto part = co_await probe({image, range, std::to_string(number)}, scratch)) {
      reading.found.push_back(*part);
    } else if (whole && is_guarded_by(*whole, range)) {
      whole->partition = std::to_string(number);
      reading.found.push_back(*whole);
    }
  }
  co_return reading;
}

}  // namespace

Task<std::vector<FileSystem>> find_file_systems(fs::path image, uint64_t size, fs::path scratch) {
  const std::optional<FileSystem> whole = co_await probe({image, {0, size}}, scratch);
  // A table counts in its disk's sectors, whose size history does not hold. Either reading can hit a file
  // system by chance, so the better one begins where partitioning tools do, or else finds more.
  const TableReading small = co_await read_table(image, "512", whole, scratch);
  const TableReading large = co_await read_table(image, "4096", whole, scratch);
  const auto merit = [](const TableReading& one) {
    return std::pair(!one.found.empty() && one.begin == kMiB, one.found.size());
  };
  const TableReading& best = merit(large) > merit(small) ? large : small;
  // Partitioning a disk can leave the signature of a file system that filled it.
  if (whole && !small.begin && !large.begin) co_return std::vector{*whole};
  co_return best.found;
}

}  // namespace varve::cli
