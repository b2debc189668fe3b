#include "host/splitter/overwritten.h"

#include <boost/endian/conversion.hpp>

#include "host/splitter/follow.h"

namespace varve::splitter {
namespace {

// Four words, and their checksum.
constexpr size_t kWord = sizeof(uint64_t);
constexpr size_t kEntrySize = 5 * kWord;
constexpr uint64_t kDrainedAtOnce = 50'000 * kEntrySize;

void put_entry(std::vector<uint8_t>& entries, const Overwritten::Sum& sum) {
  const auto put = [&](uint64_t word) {
    entries.resize(entries.size() + kWord);
    boost::endian::store_little_u64(&entries[entries.size() - kWord], word);
  };
  for (const uint64_t word : {sum.at.value, sum.range.offset, sum.range.length, sum.checksum}) put(word);
  put(checksum(ByteView(entries).last(4 * kWord)));
}

// An entry that fails its checksum has been drained, or was torn before its write could begin.
std::vector<Overwritten::Sum> parse_entries(ByteView entries) {
  std::vector<Overwritten::Sum> sums;
  for (; entries.size() >= kEntrySize; entries = entries.subspan(kEntrySize)) {
    const auto word = [&](size_t index) { return boost::endian::load_little_u64(&entries[index * kWord]); };
    if (word(4) == checksum(entries.first(4 * kWord)))
      sums.push_back({Position{word(0)}, {word(1), word(2)}, word(3)});
  }
  return sums;
}

}  // namespace

Task<std::shared_ptr<File>> Overwritten::open() {
  if (file_) co_return file_;
  std::shared_ptr<File> file = co_await disk_.open(name_);
  if (file_) co_return file_;
  file_ = std::move(file);
  drained_ = 0;
  end_ = file_->size() / kEntrySize * kEntrySize;
  co_return file_;
}

Task<> Overwritten::add(Primary& primary, std::vector<Sum> wanted) {
  constexpr size_t kReadsAtOnce = 8;
  std::vector<uint8_t> entries;
  co_await parallel_for(wanted.size(), kReadsAtOnce, [&](size_t index) -> Task<> {
    for (Range rest = wanted[index].range.within({0, primary.size()}); !rest.empty();) {
      const Record held = co_await read_as_record(primary, rest);
      const Range range{rest.offset, held.length};
      put_entry(entries,
                {wanted[index].at, range, held.kind == RecordKind::kZero ? 0 : checksum_of(held.payload)});
      rest = Range::between(range.end(), rest.end());
    }
  });
  if (entries.empty()) co_return;
  const std::shared_ptr<File> file = co_await open();
  const uint64_t end = end_ + entries.size();
  Chain content{Bytes(std::move(entries))};
  co_await file->write(end_, std::move(content));
  co_await file->sync();
  if (file == file_) end_ = end;
}

Task<> Overwritten::drain(Check check) {
  const std::shared_ptr<File> file = co_await open();
  for (Range rest = Range::between(drained_, end_); !rest.empty();) {
    const Range part = rest.within({rest.offset, kDrainedAtOnce});
    const Bytes entries = co_await file->read(part.offset, part.length);
    co_await check(parse_entries(entries));
    // Or else the next start would check them again, when their moments may have been thinned away.
    Chain blank{Bytes(std::vector<uint8_t>(part.length))};
    co_await file->write(part.offset, std::move(blank));
    if (file == file_) drained_ = std::max(drained_, part.end());
    rest = Range::between(part.end(), rest.end());
  }
}

Task<> Overwritten::discard() {
  file_.reset();
  return disk_.remove(name_);
}

}  // namespace varve::splitter
