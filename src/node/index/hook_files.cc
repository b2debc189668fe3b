#include "node/index/hook_files.h"

#include <boost/endian/conversion.hpp>
#include <charconv>

#include "base/runtime/offload.h"

namespace varve {
namespace {

using boost::endian::load_little_u32;
using boost::endian::load_little_u64;
using boost::endian::store_little_u32;
using boost::endian::store_little_u64;

constexpr size_t kHeadSize = 24;
constexpr size_t kEntrySize = 8;

// A file is replaced once one entry in so many is dead.
constexpr size_t kEntriesForOneDead = 4;

}  // namespace

std::string hook_file_name(HookFile file) {
  return fmt::format("{}-v1-{:08}", file.is_spare ? "spares" : "hooks", file.number);
}

Task<std::set<HookFile>> list_hook_files(Disk& disk) {
  std::set<HookFile> files;
  for (const std::string& name : co_await disk.list()) {
    HookFile file{.is_spare = name.starts_with("spares")};
    std::from_chars(name.data() + (name.rfind('-') + 1), name.data() + name.size(), file.number);
    if (name == hook_file_name(file)) files.insert(file);
  }
  co_return files;
}

Bytes encode_hook_record(PackId pack, std::span<const HookEntry> entries) {
  Buffer record(kHeadSize + entries.size() * kEntrySize);
  store_little_u64(record.data() + 8, pack.writer);
  store_little_u32(record.data() + 16, pack.serial);
  store_little_u32(record.data() + 20, entries.size());
  uint8_t* next = record.data() + kHeadSize;
  for (const HookEntry& entry : entries)
    store_little_u64(std::exchange(next, next + kEntrySize), entry.hook | entry.frame);
  store_little_u64(record.data(), checksum(record.span().subspan(8)));
  return record.share();
}

size_t read_hook_records(ByteView records, const std::function<bool(PackId, std::vector<HookEntry>)>& take) {
  size_t at = 0;
  while (records.size() - at >= kHeadSize) {
    const uint8_t* head = &records[at];
    const size_t count = load_little_u32(head + 20);
    const size_t size = kHeadSize + count * kEntrySize;
    if (size > records.size() - at || checksum({head + 8, size - 8}) != load_little_u64(head)) break;
    std::vector<HookEntry> entries(count);
    for (size_t i = 0; i < count; ++i) {
      const uint64_t entry = load_little_u64(head + kHeadSize + i * kEntrySize);
      entries[i] = {entry & ~uint64_t{0xff}, static_cast<uint8_t>(entry)};
    }
    if (!take({load_little_u64(head + 8), load_little_u32(head + 16)}, std::move(entries))) break;
    at += size;
  }
  return at;
}

Task<std::optional<std::vector<AddHooksRequest>>> read_survivors(Disk& disk, HookFile file,
                                                                 const IsCondemned& is_condemned) {
  const auto opened = co_await disk.open(hook_file_name(file));
  const Bytes records = co_await opened->read(0, opened->size());
  std::vector<AddHooksRequest> survivors;
  size_t all = 0;
  size_t dead = 0;
  co_await offload(Pool::kDeferrable, [&] {
    read_hook_records(records, [&](PackId pack, std::vector<HookEntry> entries) {
      all += entries.size();
      if (is_condemned(pack)) {
        dead += entries.size();
        return true;
      }
      AddHooksRequest& request = survivors.emplace_back(AddHooksRequest{pack});
      (file.is_spare ? request.spares : request.entries) = std::move(entries);
      return true;
    });
  });
  if (dead * kEntriesForOneDead < all) co_return std::nullopt;
  co_return survivors;
}

}  // namespace varve
