#include "node/reduce/disk_cache.h"

#include <atomic>
#include <ranges>
#include <unordered_set>

#include "base/runtime/offload.h"

namespace varve {
namespace {

// The journal shares the disk, and its syncs should not queue behind much.
constexpr size_t kParallelReads = 12;
constexpr size_t kMaxRead = 256 * kKiB;
constexpr size_t kMaxSkipped = 16 * kKiB;

constexpr size_t kParallelLookups = 8;
constexpr size_t kReadsInJob = 32;

// Expanded. The size of a compressed one is not known before it is read.
constexpr size_t kMeanSlice = kUsualSlice * 3 / 2;
constexpr size_t kUsualExpansion = 3;

constexpr size_t kMostBetweenRows = 96 * kKiB;

constexpr Duration kPatience = 2s;

// While so many bytes of slices wait in memory, no more are cut. A full uplink keeps about 4 s of them there.
// Compressed ones all fit in the larger bound. Plain ones would not, and more of them only slowed the burst.
constexpr size_t kMaxUnwritten = 256 * kMiB;
constexpr size_t kMaxUnwrittenIfShort = 512 * kMiB;

// An unwanted kind is still cut in one pack of so many, which shows when its habits change.
constexpr uint64_t kPacksForSample = 8;

// One write of a database's log holds many pages, known and unknown.
constexpr size_t kMissingUnit = 2 * kBytesPerMark;

// The cache is in use when writes resemble this share of what it keeps.
constexpr double kShareInUse = 0.1;

// A volume whose pages never resemble their last versions still has a 64th of them looked for by address.
constexpr size_t kGuessedShare = 4;

size_t jobs_for(size_t reads) { return (reads + kReadsInJob - 1) / kReadsInJob; }

template <class Item>
std::vector<Item> joined(std::vector<std::vector<Item>>& parts) {
  std::vector<Item> all;
  for (std::vector<Item>& part : std::exchange(parts, {})) std::ranges::move(part, std::back_inserter(all));
  return all;
}

// A log that reuses its files writes other data at the same address.
bool is_version_of(const CachedFrame& slice, uint64_t key, const uint8_t* page) {
  const auto own = std::ranges::find(slice.pages, key, &SlicePage::key);
  if (own == slice.pages.end() || own->offset + kAddressPage > slice.frame.length()) return false;
  const ByteView old = slice.frame.literals.subspan(own->offset, kAddressPage);
  int balance = 0;
  for (size_t at = 0; at < kAddressPage; ++at) balance += page[at] != old[at] ? -1 : page[at] != 0 ? 1 : 0;
  return balance >= 0;
}

// Calls `visit` with the key and the bytes of each whole page of the block that has no clue.
void for_each_page_without(const auto& clues, const Block& block, const auto& visit) {
  auto clue = clues.begin();
  for_each_page(block, [&](uint64_t key, int64_t begin) {
    if (begin < 0 || begin + kAddressPage > std::ssize(block.content)) return;
    const uint8_t* page = &block.content[begin];
    while (clue != clues.end() && clue->content < page) ++clue;
    if (clue == clues.end() || clue->content >= page + kAddressPage) visit(key, page);
  });
}

}  // namespace

Task<bool> DiskCache::takes_built_within(Duration patience) {
  if (file_.is_behind() && patience > Duration{}) co_await race(file_.catch_up(), sleep_for(patience));
  co_return takes_more() &&
      file_.unwritten_bytes() < (file_.zones().is_short() ? kMaxUnwrittenIfShort : kMaxUnwritten);
}

// Compression pays only while more room would save bytes: on the disk, or in the memory where slices wait.
SlicePacking DiskCache::packing(bool has_cpu_to_spare) const {
  const bool is_crowded = file_.unwritten_bytes() > kMaxUnwritten / 2;
  const bool is_short = (file_.is_ready() && file_.zones().is_short()) || (is_crowded && has_cpu_to_spare);
  return is_short ? SlicePacking::kCompressed : SlicePacking::kPlain;
}

std::set<SliceKind> DiskCache::kinds_to_skip() const {
  std::set<SliceKind> kinds = file_.is_ready() ? file_.zones().unwanted_kinds() : std::set<SliceKind>();
  std::erase_if(kinds, [](SliceKind) { return runtime().random() % kPacksForSample == 0; });
  return kinds;
}

Task<std::vector<uint64_t>> DiskCache::place(std::vector<Parcel> parcels) {
  for (const Parcel& parcel : parcels) kept_.add(parcel.stored.size());
  return file_.place(std::move(parcels));
}

Task<> DiskCache::keep_fetched(std::vector<Parcel> parcels) {
  file_.write(co_await place(std::move(parcels)));
}

Task<> DiskCache::keep_once_stored(PackId pack, std::vector<Parcel> parcels) {
  const std::vector<uint64_t> positions = co_await place(std::move(parcels));
  std::ranges::copy(positions, std::back_inserter(unstored_[pack]));
}

std::vector<uint64_t> DiskCache::take_unstored(PackId pack) {
  auto entry = unstored_.extract(pack);
  return entry ? std::move(entry.mapped()) : std::vector<uint64_t>();
}

// An upload is skipped if its name may have other content, and that name is condemned first.
void DiskCache::stored(const Announcement& batch) {
  const auto usable = [&](PackId pack) { return is_usable(pack); };
  const auto own = std::views::keys(batch.packs);
  const bool is_as_built = std::ranges::all_of(own, usable) && std::ranges::all_of(batch.leans_on, usable);
  for (const PackId pack : own)
    is_as_built ? file_.write(take_unstored(pack)) : file_.drop(take_unstored(pack));
}

void DiskCache::forget(PackId pack) {
  file_.drop(take_unstored(pack));
  forgotten_.add(pack);
}

bool DiskCache::is_in_use() const { return resembled_.rate() > kShareInUse * kept_.rate(); }

Task<> DiskCache::warm_up() {
  if (!file_.is_ready()) co_await race(file_.wait_until_open(), sleep_for(kPatience));
}

std::vector<DiskCache::Clue> DiskCache::look_up(const Block& block) const {
  std::vector<Clue> clues;
  for (const Anchor& anchor : block.anchors) file_.prefetch(anchor.key);
  for (const Anchor& anchor : block.anchors) {
    if (const auto marked = file_.find_held_or_watched(anchor.key))
      clues.push_back({marked->slice,
                       anchor.key,
                       &block.content[anchor.offset],
                       {},
                       marked->is_held,
                       block.is_unfolded,
                       marked->is_first});
  }
  return clues;
}

// A change to every row of a page, such as a flag, leaves it none of its anchors.
void DiskCache::look_up_pages(const Block& block, std::vector<Clue>& clues) {
  if (!guesses_.has_credit(block.volume)) return;
  for_each_page_without(std::vector(clues), block, [&](uint64_t key, const uint8_t* page) {
    if (const auto slice = file_.find(key)) clues.push_back({*slice, key, page, block.volume});
  });
}

Task<> DiskCache::for_each_block(const Batch& batch, Visit visit) {
  const auto turn = co_await file_.hold_marks();
  co_await parallel_for(batch.shares(), kParallelLookups, [&](size_t share) {
    return offload(Pool::kBrief, [&, share] {
      batch.for_each_block(share, [&](const Block& block) {
        if (block.may_copy) visit(share, block, look_up(block));
      });
    });
  });
}

// A fold's rows come in any order, and most of them have no mark. So where two slices that lie close together
// have such rows, those between them probably do too. The first clue is widened to cover them.
void DiskCache::join_neighbours(std::span<Clue> clues, size_t budget) {
  for (size_t i = clues.size(); i-- > 1;) {
    Span& first = clues[i - 1].slice;
    const uint64_t gap = clues[i].slice.begin - std::min(first.end, clues[i].slice.begin);
    if (!clues[i - 1].is_unfolded || !clues[i].is_unfolded || gap > kMostBetweenRows) continue;
    if (gap * kUsualExpansion > budget) break;
    budget -= gap * kUsualExpansion;
    first.end += gap;
  }
}

// Returns one clue for each slice, in their order.
Task<std::vector<DiskCache::Clue>> DiskCache::choose(std::vector<std::vector<Clue>> by_share,
                                                     const CacheView& memory, size_t budget) {
  const auto is_in_memory = [&](const Clue& clue) {
    return clue.volume ? memory.find(memory.addresses(), clue.key).frame != nullptr
                       : memory.finds(clue.key, {clue.content, kAnchorSpan});
  };
  co_await parallel_for(by_share.size(), kParallelLookups, [&](size_t share) {
    return offload(Pool::kBrief, [&, share] { std::erase_if(by_share[share], is_in_memory); });
  });
  co_return co_await offload(Pool::kBrief, [&] {
    // If the budget is short, a page's newest slice is worth more than another page's old one, or a guess.
    std::vector<Clue> lacking = joined(by_share);
    std::ranges::stable_sort(lacking, std::greater{},
                             [](const Clue& clue) { return std::pair(!clue.volume, clue.slice); });
    std::map<Span, Clue> chosen;
    size_t bytes = 0;
    for (auto clue = lacking.begin(); clue != lacking.end() && bytes < budget; ++clue) {
      const auto [place, is_new] = chosen.try_emplace(clue->slice, *clue);
      if (is_new)
        bytes +=
            std::max<size_t>(clue->slice.end - clue->slice.begin, kMeanSlice) + FrameCache::kEntryOverhead;
      if (!clue->volume) place->second = *clue;
    }
    std::vector<Clue> clues;
    for (const auto& [slice, clue] : std::exchange(chosen, {})) clues.push_back(clue);
    join_neighbours(clues, budget - std::min(bytes, budget));
    return clues;
  });
}

// Counts what has come back of each zone, and drops the clues to slices that have left.
Task<std::map<uint64_t, Zones::Use>> DiskCache::count_uses(std::vector<std::vector<Clue>>& by_share,
                                                           const CacheView& memory) {
  std::map<uint64_t, Zones::Use> uses;
  co_await offload(Pool::kBrief, [&] {
    std::unordered_set<uint64_t> keys;
    for (std::vector<Clue>& clues : by_share) {
      for (const Clue& clue : clues) {
        if (!clue.is_first || !keys.insert(clue.key).second) continue;
        Zones::Use& use = uses[clue.slice.begin / kZoneSize];
        const uint32_t marks = clue.is_held ? 1 : SliceFile::kMarksForWatched;
        use.seen += marks;
        // Other lanes change the table, so two lookups need not agree.
        const auto place = memory.find(memory.anchors(), clue.key);
        if (place.frame == nullptr || place.frame->is_slice() ||
            !memory.finds(clue.key, {clue.content, kAnchorSpan}))
          use.needed += marks;
      }
      std::erase_if(clues, [](const Clue& clue) { return !clue.is_held; });
    }
  });
  co_return uses;
}

// Slices that lie close together share a read.
std::vector<DiskCache::Spans> DiskCache::plan_reads(Spans slices) {
  std::vector<Spans> reads;
  for (auto first = slices.begin(), last = first; first != slices.end(); first = last) {
    const auto goes_along = [&](const Span& next) {
      return next.begin <= last[-1].end + kMaxSkipped && next.end <= first->begin + kMaxRead;
    };
    for (++last; last != slices.end() && goes_along(*last);) ++last;
    reads.emplace_back(first, last);
  }
  return reads;
}

// `take` runs off the loop, with what arrives in time of each span.
Task<> DiskCache::read_all(std::span<const Spans> all_reads, Take take) {
  const auto run_job = [&](size_t job) -> Task<> {
    const auto rest = all_reads.subspan(job * kReadsInJob);
    const auto reads = rest.first(std::min(rest.size(), kReadsInJob));
    std::vector<Bytes> arrived;
    for (const Spans slices : reads)
      arrived.push_back(co_await file_.read({slices.front().begin, slices.back().end}));
    co_await offload(Pool::kCompute, [&] {
      for (size_t i = 0; i < arrived.size(); ++i) {
        const Bytes stored = std::exchange(arrived[i], {});
        for (const Span& span : reads[i]) {
          const uint64_t offset = span.begin - reads[i].front().begin;
          if (offset >= stored.size()) continue;
          take(job, span, stored.slice(offset, std::min(span.end - span.begin, stored.size() - offset)));
        }
      }
    });
  };
  co_await race(parallel_for(jobs_for(all_reads.size()), kParallelReads, run_job), sleep_for(kPatience));
}

Task<std::set<PackId>> DiskCache::packs_of(std::span<const OldFrame> slices) {
  return offload(Pool::kBrief, [slices] {
    std::set<PackId> packs;
    for (const OldFrame& slice : slices) {
      for (const FrameName& name : slice.frame->names) packs.insert(name.id.pack);
    }
    return packs;
  });
}

Task<> DiskCache::drop_unusable(std::vector<OldFrame>& slices) {
  std::set<PackId> unusable = co_await packs_of(slices);
  std::erase_if(unusable, [&](PackId pack) { return is_usable(pack); });
  if (unusable.empty()) co_return;
  co_await offload(Pool::kCompute, [&] {
    std::erase_if(slices, [&](const OldFrame& slice) { return slice.frame->names_any(unusable); });
  });
}

Task<std::vector<MarkedSlice>> DiskCache::with_marks(std::span<const Placed<OldFrame>> slices) {
  std::vector<MarkedSlice> marked;
  if (slices.empty()) co_return marked;
  const auto turn = co_await file_.hold_marks();
  co_await offload(Pool::kBrief, [&] {
    for (const auto& [place, slice] : slices) {
      const auto leads_there = [&, begin = place.begin](uint64_t key) {
        const auto found = file_.find(key);
        return found && found->begin == begin;
      };
      std::vector<uint64_t>& marks = marked.emplace_back(slice).marks;
      for (const Anchor& anchor : slice.anchors) file_.prefetch(anchor.key);
      for (const Anchor& anchor : slice.anchors) {
        if (leads_there(anchor.key)) marks.push_back(anchor.key);
      }
      for (const SlicePage& page : slice.frame->pages) {
        if (leads_there(page.key)) marks.push_back(page.key);
      }
    }
  });
  co_return marked;
}

// No zone stays for ever, and a page that is in use would leave with its idle neighbours. Rows that come
// back in a fold get new slices anyway.
bool DiskCache::needs_renewal(const Clue& clue) const {
  if (file_.is_in_memory(clue.slice.begin)) return false;  // Its pack may not be stored.
  const Zones& zones = file_.zones();
  const uint64_t age = (file_.extent().end - clue.slice.begin) / kZoneSize;
  const bool is_alone = zones.is_mostly_unused(clue.slice.begin / kZoneSize) ||
                        zones.is_mostly_unused((clue.slice.end - 1) / kZoneSize);
  return age > zones.slots() / 2 * (is_alone && !clue.is_unfolded ? 1 : Zones::kTurnoversKnown);
}

Task<> DiskCache::keep_again(std::span<const MarkedSlice> slices, SliceOrigin origin) {
  if (slices.empty() || !takes_more()) co_return;
  std::vector<Parcel> parcels =
      co_await offload(Pool::kBrief, [&, how = packing()] { return wrap_again(slices, origin, how); });
  file_.write(co_await file_.place(std::move(parcels)));
}

Task<std::vector<OldFrame>> DiskCache::recall(const Batch& batch, const CacheView& memory, size_t budget,
                                              std::vector<OldFrame> lent) {
  std::vector<std::vector<Clue>> by_share(batch.shares());
  std::atomic<size_t> by_anchors = 0;
  if (file_.is_ready() && file_.extent().end > 0) {
    co_await for_each_block(batch, [&](size_t share, const Block& block, std::vector<Clue> clues) {
      by_anchors += clues.size();
      look_up_pages(block, clues);
      by_share[share].insert(by_share[share].end(), clues.begin(), clues.end());
    });
  }
  resembled_.add(by_anchors * kBytesPerMark);
  const auto uses = co_await count_uses(by_share, memory);
  std::vector<Span> slices;
  const std::vector<Clue> chosen = co_await choose(std::move(by_share), memory, budget);
  co_await offload(Pool::kBrief, [&] {
    for (size_t share = 0; share < batch.shares(); ++share) {
      batch.for_each_block(share, [&](const Block& block) {
        guesses_.earn(block.volume, block.content.size() / kGuessedShare, 0);
      });
    }
    for (const Clue& clue : chosen) {
      slices.push_back(clue.slice);
      if (clue.volume) guesses_.spend(*clue.volume, kUsualSlice);
    }
  });

  // Oldest first, so that the anchors of a newer version take the place of an older one's.
  std::vector<OldFrame> found = std::move(lent);
  if (!slices.empty()) {
    std::vector<bool> is_due;
    for (const Clue& clue : chosen) is_due.push_back(needs_renewal(clue));
    const std::vector<Spans> reads = plan_reads(slices);
    std::vector<std::vector<OldFrame>> by_job(jobs_for(reads.size()));
    std::vector<std::vector<Placed<OldFrame>>> to_renew(by_job.size());
    std::vector<std::vector<Clue>> guessed_right(by_job.size());
    co_await read_all(reads, [&](size_t job, Span place, const Bytes& stored) {
      const auto slice = first_slice(stored);
      if (!slice) return;
      OldFrame opened = open_slice(*slice);
      const Clue& clue = *std::ranges::lower_bound(chosen, place, {}, &Clue::slice);
      if (clue.volume) {
        if (!is_version_of(*opened.frame, clue.key, clue.content)) return;
        guessed_right[job].push_back(clue);
      }
      by_job[job].push_back(std::move(opened));
      if (is_due[&clue - chosen.data()] || slice->origin == SliceOrigin::kMirror)
        to_renew[job].emplace_back(place, by_job[job].back());
      for (const StoredSlice& next : split_slices(stored.slice(slice->stored.size())))
        by_job[job].push_back(open_slice(next));
    });
    for (const Clue& clue : joined(guessed_right)) {
      guesses_.earn(clue.volume.value_or(0), 0, kUsualSlice);
      file_.used(clue.slice.begin / kZoneSize, {.seen = 1, .needed = 1});
    }
    const std::vector<Placed<OldFrame>> renewed = co_await offload(Pool::kBrief, [&] {
      std::ranges::move(joined(by_job), std::back_inserter(found));
      return joined(to_renew);
    });
    co_await keep_again(co_await with_marks(renewed), SliceOrigin::kOwn);
  }
  // Only now, since a zone that has come back is often the next to leave.
  for (const auto& [zone, use] : uses) file_.used(zone, use);
  co_await drop_unusable(found);
  co_return found;
}

Task<DiskCache::Missing> DiskCache::missing(const Batch& batch) {
  std::vector<Missing> by_share(batch.shares());
  if (!file_.is_ready()) co_return Missing{.bytes = batch.size()};
  co_await for_each_block(batch, [&](size_t share, const Block& block, const std::vector<Clue>& clues) {
    std::vector<bool> is_known((block.content.size() + kMissingUnit - 1) / kMissingUnit);
    for (const Clue& clue : clues) is_known[(clue.content - block.content.data()) / kMissingUnit] = true;
    by_share[share].bytes +=
        std::min(block.content.size(), std::ranges::count(is_known, false) * kMissingUnit);
    for (const Anchor& anchor : block.anchors) {
      if (!is_unlikely_mark(anchor.key) && !file_.find(anchor.key))
        by_share[share].keys.push_back(anchor.key);
    }
    for_each_page_without(clues, block, [&](uint64_t key, const uint8_t*) {
      if (!file_.find(key)) by_share[share].keys.push_back(key);
    });
  });
  Missing all;
  for (const Missing& part : by_share) {
    all.bytes += part.bytes;
    all.keys.insert(all.keys.end(), part.keys.begin(), part.keys.end());
  }
  co_return all;
}

bool DiskCache::is_lendable(const StoredSlice& slice) const {
  return std::ranges::all_of(slice.names, [&](const FrameName& name) { return is_usable(name.id.pack); });
}

Task<std::vector<LentSlice>> DiskCache::to_lend(std::vector<Placed<StoredSlice>> slices) {
  std::erase_if(slices, [&](const auto& placed) { return !is_lendable(placed.second); });
  std::vector<Placed<OldFrame>> opened;
  co_await offload(Pool::kCompute, [&] {
    for (const auto& [place, slice] : slices) opened.emplace_back(place, open_slice(slice));
  });
  std::vector<MarkedSlice> marked = co_await with_marks(opened);
  std::vector<LentSlice> lent;
  for (size_t i = 0; i < slices.size(); ++i) {
    if (!marked[i].marks.empty())
      lent.push_back({slices[i].first.begin, slices[i].second.stored, std::move(marked[i].marks)});
  }
  co_return lent;
}

Task<Loan> DiskCache::lend(std::vector<uint64_t> keys, size_t budget) {
  if (!file_.is_ready()) co_return Loan();
  std::set<Span> chosen;
  {
    const auto turn = co_await file_.hold_marks();
    co_await offload(Pool::kCompute, [&] {
      for (size_t i = 0, bytes = 0; i < keys.size() && bytes < budget; ++i) {
        const auto slice = file_.find(keys[i]);
        if (slice && chosen.insert(*slice).second) bytes += slice->end - slice->begin;
      }
    });
  }
  const size_t wanted = chosen.size();
  std::erase_if(chosen, [&](const Span& slice) { return file_.is_in_memory(slice.begin); });
  const std::vector<Span> slices(chosen.begin(), chosen.end());
  const std::vector<Spans> reads = plan_reads(slices);
  std::vector<std::vector<Placed<StoredSlice>>> by_job(jobs_for(reads.size()));
  co_await read_all(reads, [&](size_t job, Span place, const Bytes& stored) {
    if (const auto slice = first_slice(stored)) by_job[job].emplace_back(place, *slice);
  });
  std::vector<Placed<StoredSlice>> found = joined(by_job);
  Loan loan{.is_whole = found.size() == wanted};
  loan.slices = co_await to_lend(std::move(found));
  co_return loan;
}

Task<std::vector<OldFrame>> DiskCache::take_in(std::vector<LentSlice> lent, SliceOrigin origin) {
  std::vector<MarkedSlice> marked;
  std::vector<OldFrame> slices;
  co_await offload(Pool::kCompute, [&] {
    std::ranges::sort(lent, {}, &LentSlice::position);
    lent.erase(std::ranges::unique(lent, {}, &LentSlice::position).begin(), lent.end());
    for (LentSlice& one : lent) {
      if (const auto slice = first_slice(one.stored))
        marked.push_back({slices.emplace_back(open_slice(*slice)), std::move(one.marks)});
    }
  });
  if (origin == SliceOrigin::kOwn && file_.is_ready()) {
    resembled_.add(slices.size() * kUsualSlice);
    // What this node has written since it took the group over is newer.
    const auto turn = co_await file_.hold_marks();
    co_await offload(Pool::kCompute, [&] {
      for (MarkedSlice& one : marked)
        std::erase_if(one.marks, [&](uint64_t key) { return file_.find(key).has_value(); });
    });
  }
  co_await keep_again(marked, origin);
  co_return slices;
}

Task<std::vector<LentSlice>> DiskCache::next_to_mirror(uint64_t& position) {
  if (!file_.is_ready()) co_return std::vector<LentSlice>();
  const Span wanted = file_.held_from(position, kMirrorRead);
  if (wanted.begin >= wanted.end) co_return std::vector<LentSlice>();
  const Bytes stored = co_await file_.read(wanted);
  // The next read takes the slice that this one has cut in two.
  const size_t whole = wanted.end - wanted.begin < kMirrorRead ? kMirrorRead : kMirrorRead - kMaxSliceSize;
  position = std::min(wanted.begin + whole, wanted.end);
  std::vector<Placed<StoredSlice>> mirrored;
  for (const StoredSlice& slice : co_await offload(Pool::kCompute, [&] { return split_slices(stored); })) {
    const size_t offset = slice.stored.data() - stored.data();
    if (offset >= whole) break;
    const Span place{wanted.begin + offset, wanted.begin + offset + slice.stored.size()};
    if (slice.origin == SliceOrigin::kOwn) mirrored.emplace_back(place, slice);
  }
  co_return co_await to_lend(std::move(mirrored));
}

}  // namespace varve
