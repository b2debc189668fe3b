#include "host/splitter/pending_map.h"

#include <boost/endian/buffers.hpp>
#include <boost/endian/conversion.hpp>

#include "base/util/codec.h"
#include "base/util/sealed.h"
#include "host/splitter/fill_marks.h"
#include "protocol/digest_messages.h"
#include "stored/format/recipe.h"

namespace varve::splitter {
namespace {

constexpr SealedKind kEntry{"varve pending", 1};
constexpr size_t kLengthSize = 4;
constexpr uint64_t kLeastRoom = 256 * kKiB;

std::optional<PendingChange> take_entry(Bytes& rest) {
  if (rest.size() < kLengthSize) return std::nullopt;
  const size_t length = boost::endian::load_little_u32(rest.data());
  if (length > rest.size() - kLengthSize) return std::nullopt;
  try {
    auto change = decode<PendingChange>(kEntry.open(rest.slice(kLengthSize, length)));
    rest = rest.slice(kLengthSize + length);
    return change;
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace

OverwrittenSum OverwrittenSum::of(uint64_t offset, ByteView content) {
  OverwrittenSum sum{{offset, content.size()}};
  for (Range rest = sum.range; !rest.empty();) {
    const Range cell = first_cell(rest);
    sum.checksum +=
        varve::checksum(encode(cell), piece_checksum(content.subspan(cell.offset - offset, cell.length)));
    rest = Range::between(cell.end(), rest.end());
  }
  return sum;
}

std::string make_entry(const PendingChange& change) {
  const Bytes sealed = kEntry.seal(encode(change));
  const boost::endian::little_uint32_buf_t length(static_cast<uint32_t>(sealed.size()));
  return std::string(length.data(), length.data() + kLengthSize).append(sealed.text());
}

void Pending::apply(const PendingChange& change) {
  for (const Range& range : change.added) {
    ranges.add(range);
    bytes += range.length;
  }
  for (const Range& range : change.begun) {
    for (const Range& part : ranges.parts_in(range)) begun.add(part);
  }
  for (const Range& range : change.removed) {
    for (const Range& part : ranges.parts_in(range)) bytes -= part.length;
    ranges.remove(range);
    begun.remove(range);
  }
  sums.erase(sums.begin(),
             sums.begin() + static_cast<ptrdiff_t>(std::min(change.compared_sums, sums.size())));
  sums.insert(sums.end(), change.sums.begin(), change.sums.end());
}

std::optional<Pending> read_pending(const Bytes& file, uint64_t map) {
  Pending pending;
  Bytes rest = file;
  bool lists_begun = true;
  while (const std::optional<PendingChange> change = take_entry(rest)) {
    if (change->map != map || change->file_size != file.size()) return std::nullopt;
    pending.apply(*change);
    lists_begun = change->lists_begun;
  }
  if (!lists_begun) {
    pending.begun = pending.ranges;
    for (const Range& place : mark_places(kMaxVolumeSize)) {
      if (pending.ranges.contains(place)) pending.begun.remove(place);
    }
  }
  if (rest.size() == file.size()) return std::nullopt;
  // An entry is begun only once the one before it is durable, so none follows a torn one.
  const size_t shortest = make_entry({}).size();
  if (rest.text().find(kEntry.magic, shortest) != std::string_view::npos) return std::nullopt;
  return pending;
}

PendingMap::PendingMap(Disk& disk, std::string name) : disk_(disk), name_(std::move(name)) {
  writer_.spawn(keep_writing());
}

Task<> PendingMap::create(uint64_t map, std::vector<Range> ranges, bool are_begun) {
  map_ = map;
  pending_ = {};
  unsaved = {};
  pending_.apply({.added = std::move(ranges)});
  if (are_begun) pending_.begun = pending_.ranges;
  co_await rewrite(0);
}

Task<bool> PendingMap::load(uint64_t map) {
  std::optional<Pending> found = read_pending((co_await disk_.load(name_)).value_or(Bytes()), map);
  if (!found) co_return false;
  // A splitter that was killed may not have synced its last entry.
  const std::unique_ptr<File> file = co_await disk_.open(name_);
  co_await file->sync();
  map_ = map;
  pending_ = *std::move(found);
  co_return true;
}

Task<> PendingMap::discard() {
  while (!waiting_.empty()) co_await deliver(waiting_.back().get(), Promise<>());
  const auto turn = co_await appending_.acquire();
  pending_ = {};
  file_.reset();
  co_await disk_.remove(name_);
}

Task<> PendingMap::commit(PendingChange change) {
  std::ranges::copy(change.removed, std::back_inserter(next_.removed));
  std::ranges::copy(change.sums, std::back_inserter(next_.sums));
  std::ranges::copy(change.begun, std::back_inserter(next_.begun));
  wanted_.notify();
  return waiting_.emplace_back().get();
}

Task<> PendingMap::keep_writing() {
  while (true) {
    while (waiting_.empty()) co_await wanted_.wait();
    const auto turn = co_await appending_.acquire();
    PendingChange change = std::exchange(next_, {});
    const std::vector<Promise<>> waiting = std::exchange(waiting_, {});
    std::exception_ptr failure;
    try {
      co_await append(change);
      pending_.apply(change);
      for (const Range& range : change.removed) unsaved.add(range);
    } catch (const Error&) {
      file_.reset();
      failure = std::current_exception();
    }
    for (const Promise<>& done : waiting) failure ? done.fail(failure) : done.set();
  }
}

Task<> PendingMap::append(PendingChange& change) {
  change.map = map_;
  change.lists_begun = true;
  change.file_size = UINT64_MAX;
  const size_t longest = make_entry(change).size();
  if (!file_ || end_ + longest > file_->size()) co_await rewrite(longest);
  change.file_size = file_->size();
  Chain entry{Bytes(make_entry(change))};
  const uint64_t offset = std::exchange(end_, end_ + size_of(entry));
  co_await file_->write_synced(offset, std::move(entry));
}

// The file has its whole size from the start, so that one that was cut short is not taken for an earlier one.
Task<> PendingMap::rewrite(uint64_t room) {
  file_.reset();
  PendingChange all{.map = map_,
                    .added = pending_.ranges.parts_in({0, UINT64_MAX}),
                    .sums = {pending_.sums.begin(), pending_.sums.end()},
                    .begun = pending_.begun.parts_in({0, UINT64_MAX}),
                    .lists_begun = true};
  all.file_size = (4 * make_entry(all).size()) + room + kLeastRoom;
  std::string content = make_entry(all);
  end_ = content.size();
  content.resize(all.file_size);
  co_await disk_.save(name_, Bytes(std::move(content)));
  file_ = co_await disk_.open(name_);
}

}  // namespace varve::splitter
