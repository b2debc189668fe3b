#include "node/reduce/reducer.h"

#include <deque>

#include "base/runtime/offload.h"
#include "base/runtime/scope.h"
#include "base/util/mistakes.h"
#include "node/reduce/borrow.h"
#include "node/reduce/disk_cache.h"
#include "node/reduce/effort.h"
#include "node/reduce/lane.h"
#include "node/reduce/load_meter.h"
#include "node/reduce/peer_caches.h"
#include "node/reduce/unfolder.h"
#include "stored/pack/column.h"
#include "stored/pack/unsent_pack.h"

namespace varve {
namespace {

// Frames aim at this size in the store, so that a small read fetches little, and within these of literals.
constexpr double kStoredFrameSize = 1.25 * kMiB;
constexpr size_t kSmallestFrame = kMiB;
constexpr size_t kLargestFrame = 4 * kMiB;
constexpr uint64_t kThinning = 4;
constexpr size_t kMaxAnnouncements = 64;
constexpr size_t kMostToForget = 4096;

// Batches that have a view of the cache. What leaves the cache stays in memory for the oldest of them.
constexpr uint64_t kMostViews = 3;
constexpr int kMostUnfolded = 4;  // Batches.
constexpr size_t kMostTextInBatch = 384 * kMiB;

// How much later a pack may be finished for being smaller, on a node that keeps up.
constexpr Duration kLeisure = 1s;

constexpr size_t kLeastLane = 4 * kMiB;
constexpr size_t kSlicesInJob = 256;

constexpr Duration kPlainAfterMistake = 1min;

// Each part of a fold was refolded when it was made. Refolding the whole again costs as much, so a node that
// is behind does that in one frame of so many. See journal/reading-back.md.
constexpr uint64_t kFramesForRefolding = 16;

}  // namespace

// Batches are scanned side by side. They take turns to be looked up, and again to have their bases recalled.
// Then their lanes are matched side by side, also with those of other batches, sealed, and read back.
class Reducer::Pipeline {
 public:
  Pipeline(Bucket bucket, Index* index, ReducerOptions options)
      : bucket_(bucket),
        index_(index),
        options_(std::move(options)),
        cache_(options_.cache_size),
        dial_(options_.effort, options_.cores),
        load_(options_.uplink_is_full, options_.is_behind, [this](const Load& load) { dial_.follow(load); }),
        unfolder_(std::min(options_.cache_size / 3, kMostTextInBatch), options_.disk_for_suspects,
                  options_.cores) {
    if (options_.disk != nullptr && options_.disk_cache_size > 0)
      disk_.emplace(*options_.disk, options_.disk_cache_size, options_.is_condemned);
    if (disk_ && options_.peers) peers_.emplace(*disk_, *options_.peers);
  }

  Task<Reduced> reduce(std::vector<HostWrite> writes, Duration lag, Duration patience, Search search) {
    load_.begin(lag);
    const Defer end([&] { load_.end(); });
    for (const HostWrite& write : writes) borrower_.earn(write.content.size());
    const Instant written = now() - lag;
    Call call{.number = ++last_call_, .waits_until = now() + patience - lag};
    std::vector<std::vector<BuiltFrame>> packs;
    fold::ProvedFolds proved;
    Reduced reduced{.announcement = {runtime().random()}};
    Defer abandon([&] {
      for (const PackId pack : call.unreturned) forget(pack);
    });
    unread_.insert(call.number);
    const Defer read([&] {
      unread_.erase(call.number);
      turn_changed_.notify();
    });
    {
      const auto place = calls_.insert(calls_.end(), &call);
      const Defer leave([&] {
        calls_.erase(place);
        turn_changed_.notify();
      });
      std::unique_ptr<Batch> batch = co_await scan(std::move(writes), call);
      while (*std::ranges::find(calls_, false, &Call::is_looked_up) != &call) co_await turn_changed_.wait();
      Evidence evidence;
      if (search == Search::kCluster)
        evidence = co_await look_up(*batch, reduced.announcement.reservation, patience);
      call.is_looked_up = true;
      last_looked_up_ = call.number;
      turn_changed_.notify();
      co_await drop_held(evidence);
      std::vector<OldFrame> lent;
      if (peers_ && uses_disk()) lent = co_await peers_->fetch(*batch, evidence, options_.cache_size / 2);
      std::vector<OldFrame> borrowed = co_await borrow_for(*batch, std::move(evidence), written, call);
      while (!may_recall(call)) co_await turn_changed_.wait();
      Lanes lanes = co_await recall(*batch, std::move(borrowed), std::move(lent), call);
      co_await parallel_for(lanes.size(), lanes.size(), [&](size_t i) { return match(lanes[i], call); });
      co_await offload(Pool::kCompute, [&] {
        for (LaneWork& work : lanes) {
          std::ranges::move(work.packs, std::back_inserter(packs));
          reduced.leans_on.merge(work.lane.packs());
        }
        lanes.clear();
        proved = batch->proved_folds();
        reduced.recipes = std::exchange(batch, nullptr)->recipes();
      });
    }
    for (const std::vector<BuiltFrame>& frames : packs) {
      reduced.packs.push_back({frames.front().content.pack});
      borrower_.note_own(reduced.packs.back().id);
      PackHooks& hooks = reduced.announcement.packs.emplace_back(reduced.packs.back().id, PackHooks()).second;
      std::ranges::transform(frames, std::back_inserter(hooks), &BuiltFrame::hooks);
    }
    co_await parallel_for(packs.size(), packs.size(), [&](size_t i) -> Task<> {
      std::vector<CachedBases> bases;
      for (BuiltFrame& built : packs[i]) bases.push_back(std::exchange(built.cached_bases, {}).value());
      co_await seal(packs[i], reduced.packs[i]);
      if (!co_await reads_back(reduced.packs[i], reduced.recipes, bases, proved)) reduced.is_wrong = true;
      co_await offload(Pool::kBrief,
                       [&] { bases.clear(); });  // The last ends the view, and frees what has left.
    });
    co_await offload(Pool::kBrief, [&] { proved = {}; });
    for (const PackId own : std::exchange(call.unreturned, {})) reduced.leans_on.erase(own);
    reduced.announcement.leans_on = reduced.leans_on;
    co_return reduced;
  }

  void announce(Announcement announcement) {
    if (disk_) disk_->stored(announcement);
    if (index_ != nullptr && announcements_.size() < kMaxAnnouncements)
      announcements_.spawn(tell_index(std::move(announcement)));
  }

  void forget(PackId pack) {
    if (disk_) disk_->forget(pack);
    for (Call* call : calls_) call->forgotten.insert(pack);
    if (to_forget_.insert(pack).second && to_forget_.size() == kMostToForget) {
      forgetting_.spawn([this]() -> Task<> {
        const auto turn = co_await recalling_.acquire();
        co_await drop_forgotten();
      });
    }
  }

  void store_plainly() { plain_until_ = now() + kPlainAfterMistake; }

 private:
  // What later lanes know of a lane. It is gone once the lane is built, or its call has ended.
  using Unbuilt = std::weak_ptr<const LaneTraits>;

  struct LaneWork {
    LaneWork(Batch& batch, size_t index, const CacheView& view) : lane(batch, index, view) {}

    BatchLane lane;
    std::shared_ptr<const LaneTraits> traits;
    std::vector<Unbuilt> awaited;
    std::vector<std::vector<BuiltFrame>> packs;
  };
  using Lanes = std::deque<LaneWork>;

  struct Call {
    uint64_t number = 0;
    Instant waits_until;         // For a disk cache that is behind.
    std::set<PackId> forgotten;  // Since it began: such a pack may have been fetched just before its sweep.
    std::vector<PackId> unreturned;
    bool is_much_unfolded = false;  // Or may be, while it is scanned.
    bool is_looked_up = false;
    bool has_lanes = false;
  };

  // Runs job(0) to job(count - 1) off the loop, on all cores.
  Task<> spread(size_t count, std::function<void(size_t)> job) const {
    co_await parallel_for(count, options_.cores,
                          [&](size_t i) { return offload(Pool::kCompute, [&job, i] { job(i); }); });
  }

  bool uses_disk() const { return disk_ && dial_.remembers(); }

  Task<> tell_index(Announcement announcement) {
    for (auto& [pack, hooks] : announcement.packs) co_await index_->add(pack, std::move(hooks));
    co_await index_->release(announcement.reservation);
  }

  Task<std::unique_ptr<Batch>> scan(std::vector<HostWrite> writes, Call& call) {
    {
      const auto turn = co_await entering_.acquire();
      while (std::ranges::count_if(calls_, &Call::is_much_unfolded) >= kMostUnfolded)
        co_await turn_changed_.wait();
      call.is_much_unfolded = true;
    }
    std::vector<FoundFold> folds;
    if (now() < plain_until_) {
      for (HostWrite& write : writes) write.is_refresh = true;
    } else if (dial_.effort() > kLowestEffort) {
      folds = co_await unfolder_.unfold(writes, dial_.cores_for_unfolding(), dial_.is_pressed());
    }
    // Each lane costs a request to the store, so a node that keeps up has only one.
    const size_t lanes = calls_.size() > 1 ? options_.cores : 1;
    auto batch = co_await offload(Pool::kCompute, [&] {
      return std::make_unique<Batch>(std::move(writes), std::move(folds), lanes,
                                     std::min(kLeastLane, options_.cache_size / 128));
    });
    const uint64_t thinning = dial_.remembers() ? 1 : kThinning;
    co_await spread(batch->shares(), [&](size_t share) { batch->scan(share, thinning); });
    call.is_much_unfolded = batch->is_much_unfolded();
    if (call.is_much_unfolded) load_.unfolded_much();
    turn_changed_.notify();
    co_return batch;
  }

  Task<Evidence> look_up(const Batch& batch, uint64_t reservation, Duration patience) {
    if (index_ == nullptr) co_return Evidence();
    std::vector<Hook> hooks = co_await offload(Pool::kCompute, [&] { return batch.hooks(); });
    co_return weigh(co_await index_->find(std::move(hooks), reservation, patience));
  }

  Task<> drop_held(Evidence& evidence) {
    if (disk_) co_await disk_->warm_up();
    if (evidence.empty()) co_return;
    co_await offload(Pool::kBrief, [&] {
      std::erase_if(evidence, [&](const auto& entry) { return cache_.holds(entry.first); });
    });
    std::erase_if(evidence, [&](const auto& entry) {
      return (uses_disk() && disk_->holds(entry.first)) || options_.is_condemned(entry.first.pack);
    });
  }

  Task<std::vector<OldFrame>> borrow_for(const Batch& batch, Evidence evidence, Instant written,
                                         const Call& call) {
    if (evidence.empty()) co_return std::vector<OldFrame>();
    const size_t budget = std::min(3 * batch.size() + 8 * kMiB, options_.cache_size / 4);
    const Borrower::Limits limits{batch.size(), budget, uses_disk() ? disk_->room() : cache_.room(),
                                  now() - written, !dial_.is_pressed()};
    co_return co_await borrower_.fetch(std::move(evidence), limits, until_needed(call));
  }

  // Until the call's turn has come. If time is not short, until two later batches wait behind it as well.
  Task<> until_needed(const Call& call) {
    while (!may_recall(call) || (!dial_.is_pressed() && last_looked_up_ < call.number + 2))
      co_await turn_changed_.wait();
  }

  bool may_recall(const Call& call) const {
    return *std::ranges::find(calls_, false, &Call::has_lanes) == &call &&
           call.number < *unread_.begin() + kMostViews;
  }

  // In the turn to recall, so that no slice is on its way into the cache.
  Task<> drop_forgotten() {
    const std::set<PackId> packs = to_forget_;
    if (packs.empty()) co_return;
    co_await offload(Pool::kCompute, [&] { cache_.forget(packs); });
    for (const PackId pack : packs) to_forget_.erase(pack);
  }

  // Brings the batch's bases into the cache, and begins its lanes.
  Task<Lanes> recall(Batch& batch, std::vector<OldFrame> borrowed, std::vector<OldFrame> lent, Call& call) {
    const auto turn = co_await recalling_.acquire();
    co_await drop_forgotten();
    std::erase_if(borrowed,
                  [&](const OldFrame& one) { return call.forgotten.contains(one.frame->name.id.pack); });
    const CacheView view = co_await offload(Pool::kBrief, [&] { return CacheView(cache_); });
    std::vector<OldFrame> slices;
    if (uses_disk()) slices = co_await disk_->recall(batch, view, options_.cache_size / 2, std::move(lent));
    co_await drop_too_new(slices);
    co_await adopt(view, std::move(borrowed), std::move(slices), dial_.refines(call.is_much_unfolded));
    Lanes lanes = co_await begin_lanes(batch, view);
    call.has_lanes = true;
    turn_changed_.notify();
    co_return lanes;
  }

  // Every lane sees an adopted slice, and none may lean on a later lane's pack. Such frames are still in
  // memory.
  Task<> drop_too_new(std::vector<OldFrame>& slices) {
    new_packs_.erase(new_packs_.begin(), new_packs_.lower_bound(calls_.front()->number));
    if (slices.empty() || new_packs_.empty()) co_return;
    std::set<PackId> packs;
    for (const auto& [call, pack] : new_packs_) packs.insert(pack);
    co_await offload(Pool::kBrief, [&] {
      std::erase_if(slices, [&](const OldFrame& slice) { return slice.frame->names_any(packs); });
    });
  }

  Task<> adopt(const CacheView& view, std::vector<OldFrame> borrowed, std::vector<OldFrame> slices,
               bool refines) {
    if (borrowed.empty() && slices.empty()) co_return;
    std::vector<Parcel> parcels;
    const bool keeps_borrowed = uses_disk() && disk_->takes_more();
    const SlicePacking packing = keeps_borrowed ? disk_->packing() : SlicePacking::kPlain;
    std::vector<std::vector<OldFrame>> jobs;
    co_await offload(borrowed.empty() ? Pool::kBrief : Pool::kCompute, [&] {
      for (const OldFrame& old : std::exchange(borrowed, {})) {
        view.adopt(old);
        if (keeps_borrowed) std::ranges::move(cut_literals(view, old, packing), std::back_inserter(parcels));
      }
      for (OldFrame& slice : std::exchange(slices, {})) {
        if (!view.adopt(slice) || !refines) continue;
        if (jobs.empty() || jobs.back().size() == kSlicesInJob) jobs.emplace_back();
        jobs.back().push_back(std::move(slice));
      }
    });
    if (disk_) co_await disk_->keep_fetched(std::move(parcels));
    co_await spread(jobs.size(), [&](size_t i) { view.learn_rows(std::exchange(jobs[i], {})); });
  }

  Task<Lanes> begin_lanes(Batch& batch, const CacheView& view) {
    std::erase_if(unbuilt_, std::mem_fn(&Unbuilt::expired));
    std::vector<std::shared_ptr<const LaneTraits>> earlier(unbuilt_.begin(), unbuilt_.end());
    Lanes lanes;
    co_await offload(Pool::kBrief, [&] {
      for (size_t i = 0; i < batch.lanes(); ++i) {
        LaneWork& work = lanes.emplace_back(batch, i, view);
        work.traits = std::make_shared<LaneTraits>(work.lane.traits());
        for (const auto& other : earlier) {
          if (work.traits->follows(*other)) work.awaited.push_back(other);
        }
        earlier.push_back(work.traits);
      }
    });
    unbuilt_.assign(earlier.begin(), earlier.end());
    co_return lanes;
  }

  Task<> match(LaneWork& work, Call& call) {
    BatchLane& lane = work.lane;
    const bool is_much_unfolded = co_await offload(Pool::kCompute, [&] {
      lane.prepare();
      return lane.is_much_unfolded();
    });
    while (!std::ranges::all_of(work.awaited, &Unbuilt::expired)) co_await turn_changed_.wait();
    const FramePlan plan{frame_size_, admission_, uses_disk(), dial_.refines(is_much_unfolded)};
    co_await spread(lane.early_shares(), [&](size_t share) { lane.match_early(share, plan.refines); });
    while (!lane.is_built()) {
      const PackId pack = call.unreturned.emplace_back(options_.next_pack());
      new_packs_.emplace(call.number, pack);
      work.packs.push_back(co_await offload(Pool::kCompute, [&] { return lane.build_pack(pack, plan); }));
    }
    work.traits.reset();
    turn_changed_.notify();
    for (const auto& [volume, bytes] : lane.savings()) unfolder_.saved(volume, bytes);
    for (std::vector<BuiltFrame>& frames : work.packs) {
      if (plan.cuts_slices && co_await disk_->takes_built_within(call.waits_until - now()))
        co_await cut_slices(frames.front().content.pack, frames);
    }
  }

  Task<> cut_slices(PackId pack, std::vector<BuiltFrame>& frames) {
    std::vector<std::vector<Parcel>> parcels(frames.size());
    const SlicePacking packing = disk_->packing(dial_.has_cpu_to_spare());
    const std::set<SliceKind> skipped = disk_->kinds_to_skip();
    co_await spread(frames.size(),
                    [&](size_t i) { parcels[i] = frames[i].cutter->finish(packing, skipped); });
    std::vector<Parcel> all;
    for (std::vector<Parcel>& some : parcels) std::ranges::move(some, std::back_inserter(all));
    // A zone is kept or dropped whole, so it should have one kind.
    std::ranges::stable_sort(all, {}, &Parcel::kind);
    co_await disk_->keep_once_stored(pack, std::move(all));
  }

  Task<> seal(std::vector<BuiltFrame>& frames, NewPack& pack) {
    std::vector<SealedFrame> sealed(frames.size());
    size_t literals = 0;
    uint64_t named = 0;
    for (const BuiltFrame& built : frames) {
      for (const OwnPiece& piece : built.frame.pieces) named += piece.length;
    }
    const uint64_t kept = named < frames.back().content.end() ? named : 0;
    const Instant at_leisure_until = now() + (options_.is_behind() ? Duration() : kLeisure);
    co_await parallel_for(frames.size(), options_.cores, [&](size_t i) -> Task<> {
      const auto turn = co_await sealing_.acquire();
      const int effort = dial_.effort();
      const Instant began = now();
      const size_t size = frames[i].frame.literals.size();
      literals += size;
      const bool is_text =
          began >= plain_until_ && !frames[i].pages.has_pages() && is_plain_text(frames[i].frame.literals);
      const Duration leisure = unread_.size() == 1 ? at_leisure_until - began : Duration();
      bool sorts = is_text && dial_.sorts(size, options_.uplink_queue(), leisure, began);
      co_await offload(Pool::kCompute, [&] {
        BuiltFrame built = std::move(frames[i]);
        const PackRange content = built.content;
        Frame& frame = built.frame;
        int level = levels_.level_for(effort, frame.literals);
        frame.is_text = is_text && level > LevelChooser::kFastLevel;
        sorts = sorts && frame.is_text;
        if (sorts) level = std::max(level, kSortingLevel);
        sealed[i] = {content, std::move(built.bases), seal_frame(bucket_.key, content, frame, level)};
        std::ranges::copy_if(built.hooks, std::back_inserter(sealed[i].hooks), is_sampled);
        sealed[i].sums = std::move(built.sums);
      });
      if (sorts) dial_.sorted(size, now() - began, now());
    });
    pack.content = co_await offload(Pool::kCompute, [&] { return assemble_pack(bucket_.key, sealed, kept); });
    if (literals >= kSmallestFrame) {
      const double ratio = static_cast<double>(literals) / static_cast<double>(size_of(pack.content));
      frame_size_ =
          std::min(std::max(static_cast<size_t>(ratio * kStoredFrameSize), kSmallestFrame), kLargestFrame);
    }
  }

  Task<bool> reads_back(const NewPack& pack, const std::vector<Recipe>& recipes,
                        const std::vector<CachedBases>& bases, const fold::ProvedFolds& proved) {
    try {
      std::vector<std::vector<Piece>> by_frame;
      const UnsentPack unsent = co_await offload(Pool::kCompute, [&] {
        UnsentPack opened(bucket_.key, pack.id, pack.content);
        std::vector<Piece> pieces;
        for (const Recipe& recipe : recipes)
          std::ranges::copy_if(recipe, std::back_inserter(pieces),
                               [&](const Piece& one) { return one.pack == pack.id; });
        by_frame = opened.sort_by_frame(std::move(pieces));
        return opened;
      });
      if (by_frame.size() != bases.size()) throw PackError(pack.id, "it has other frames than were built");
      co_await parallel_for(bases.size(), options_.cores, [&](size_t i) -> Task<> {
        const auto turn = co_await sealing_.acquire();
        const bool refolds = unread_.size() == 1 || frames_read_behind_++ % kFramesForRefolding == 0;
        co_await offload(Pool::kCompute, [&] {
          unsent.require_pieces(i, by_frame[i], std::cref(bases[i]), refolds ? nullptr : &proved);
        });
      });
    } catch (const Error& error) {
      report_mistake(fmt::format("a new pack does not read back: {}", error.what()));
      co_return false;
    }
    co_return true;
  }

  Bucket bucket_;
  Index* index_;
  ReducerOptions options_;
  FrameCache cache_;
  std::optional<DiskCache> disk_;
  std::optional<PeerCaches> peers_;
  Admission admission_;
  Borrower borrower_{bucket_};
  EffortDial dial_;
  LoadMeter load_;
  Unfolder unfolder_;
  LevelChooser levels_;
  size_t frame_size_ = kLargestFrame;
  std::set<PackId> to_forget_;  // The cache drops them before the next view is taken.
  std::vector<Unbuilt> unbuilt_;
  std::multimap<uint64_t, PackId> new_packs_;  // By call, from the oldest that is not yet matched.
  uint64_t last_call_ = 0;
  uint64_t last_looked_up_ = 0;
  std::list<Call*> calls_;     // Those that are not yet matched, oldest first.
  std::set<uint64_t> unread_;  // Those whose packs are not yet read back.
  uint64_t frames_read_behind_ = 0;
  Instant plain_until_ = Instant::min();
  Signal turn_changed_;
  Semaphore entering_{1};
  Semaphore recalling_{1};
  Semaphore sealing_{options_.cores};
  Scope announcements_;
  Scope forgetting_;
};

Reducer::Reducer(ObjectStore& store, const Key& key, Index* index, ReducerOptions options)
    : pipeline_(std::make_unique<Pipeline>(Bucket{store, key}, index, std::move(options))) {}

Reducer::~Reducer() = default;

Task<Reduced> Reducer::reduce(std::vector<HostWrite> writes, Duration lag, Duration patience, Search search) {
  return pipeline_->reduce(std::move(writes), lag, patience, search);
}

void Reducer::announce(Announcement announcement) { pipeline_->announce(std::move(announcement)); }
void Reducer::forget(PackId pack) { pipeline_->forget(pack); }
void Reducer::store_plainly() { pipeline_->store_plainly(); }

}  // namespace varve
