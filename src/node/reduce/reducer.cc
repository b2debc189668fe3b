#include "node/reduce/reducer.h"

#include "base/runtime/offload.h"
#include "base/runtime/scope.h"
#include "node/reduce/batch.h"
#include "node/reduce/borrow.h"
#include "node/reduce/disk_cache.h"
#include "node/reduce/effort.h"
#include "node/reduce/peer_caches.h"
#include "node/reduce/unfolder.h"
#include "stored/pack/pack_file.h"

namespace varve {
namespace {

// Frames aim at this size in the store, so that a small read fetches little, and within these of literals.
constexpr double kStoredFrameSize = 1.25 * kMiB;
constexpr size_t kSmallestFrame = kMiB;
constexpr size_t kLargestFrame = 4 * kMiB;
constexpr size_t kParallelJobs = 8;
constexpr int kMostUnfolded = 2;  // Batches. One is matched, and the next is ready.
constexpr uint64_t kThinning = 4;
constexpr size_t kMaxAnnouncements = 64;

}  // namespace

// Batches take turns to be scanned and looked up, and again to be matched. They borrow and are sealed side by
// side.
class Reducer::Pipeline {
 public:
  Pipeline(Bucket bucket, Index* index, ReducerOptions options)
      : bucket_(bucket),
        index_(index),
        options_(std::move(options)),
        cache_(options_.cache_size),
        dial_(options_.effort),
        unfolder_(options_.cache_size / 3, options_.disk_for_suspects) {
    if (options_.disk != nullptr && options_.disk_cache_size > 0)
      disk_.emplace(*options_.disk, options_.disk_cache_size, options_.is_condemned);
    if (disk_ && options_.peers) peers_.emplace(*disk_, *options_.peers);
  }

  Task<Reduced> reduce(std::vector<HostWrite> writes, Duration lag, Duration patience, Search search) {
    const Instant written = now() - lag;
    Call call{.waits_until = now() + patience - lag};
    std::vector<std::vector<BuiltFrame>> packs;
    Reduced reduced{.announcement = {runtime().random()}};
    Defer abandon([&] {
      for (const PackId pack : call.unreturned) forget(pack);
    });
    {
      const auto place = calls_.insert(calls_.end(), &call);
      const Defer leave([&] {
        calls_.erase(place);
        turn_changed_.notify();
      });
      std::unique_ptr<Batch> batch;
      Evidence evidence;
      {
        const auto turn = co_await looking_up_.acquire();
        while (std::ranges::count_if(calls_, &Call::is_much_unfolded) >= kMostUnfolded)
          co_await turn_changed_.wait();
        batch = co_await scan(std::move(writes));
        call.is_much_unfolded = batch->is_much_unfolded();
        if (search == Search::kCluster)
          evidence = co_await look_up(*batch, reduced.announcement.reservation, patience);
      }
      co_await drop_held(evidence);
      std::vector<OldFrame> lent;
      if (peers_ && uses_disk()) lent = co_await peers_->fetch(*batch, evidence, options_.cache_size / 2);
      std::vector<OldFrame> borrowed = co_await borrow_for(*batch, std::move(evidence), written);
      while (calls_.front() != &call) co_await turn_changed_.wait();
      std::erase_if(borrowed,
                    [&](const OldFrame& one) { return call.forgotten.contains(one.frame->name.id.pack); });
      packs = co_await match(*batch, std::move(borrowed), std::move(lent), call, reduced);
    }
    for (const std::vector<BuiltFrame>& frames : packs) {
      reduced.packs.push_back({frames.front().content.pack});
      PackHooks& hooks = reduced.announcement.packs.emplace_back(reduced.packs.back().id, PackHooks()).second;
      std::ranges::transform(frames, std::back_inserter(hooks), &BuiltFrame::hooks);
    }
    dial_.begin(now());
    const Defer end([&] { dial_.end(now(), lag); });
    co_await parallel_for(packs.size(), packs.size(),
                          [&](size_t i) { return seal(packs[i], reduced.packs[i]); });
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
    if (matching_) {
      to_forget_.push_back(pack);
    } else {
      cache_.forget(pack);
    }
  }

 private:
  struct Call {
    Instant waits_until;         // For a disk cache that is behind.
    std::set<PackId> forgotten;  // Since it began: such a pack may have been fetched just before its sweep.
    std::vector<PackId> unreturned;
    bool is_much_unfolded = false;
  };

  bool uses_disk() const { return disk_ && dial_.remembers(); }

  Task<> tell_index(Announcement announcement) {
    for (auto& [pack, hooks] : announcement.packs) co_await index_->add(pack, std::move(hooks));
    co_await index_->release(announcement.reservation);
  }

  Task<std::unique_ptr<Batch>> scan(std::vector<HostWrite> writes) {
    const Instant began = now();
    std::vector<FoundFold> folds;
    if (dial_.effort() > kLowestEffort)
      folds = co_await unfolder_.unfold(writes, dial_.cores_for_unfolding());
    auto batch = co_await offload(
        Pool::kCompute, [&] { return std::make_unique<Batch>(std::move(writes), std::move(folds)); });
    const uint64_t thinning = dial_.remembers() ? 1 : kThinning;
    co_await parallel_for(batch->shares(), kParallelJobs, [&](size_t share) {
      return offload(Pool::kCompute, [&, share] { batch->scan(share, thinning); });
    });
    if (batch->has_folds()) co_await offload(Pool::kCompute, [&] { batch->prepare_to_match_early(); });
    dial_.scanned(now() - began);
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
    while (matching_) co_await turn_changed_.wait();
    std::erase_if(evidence, [&](const auto& entry) {
      return cache_.holds(entry.first) || (uses_disk() && disk_->holds(entry.first)) ||
             options_.is_condemned(entry.first.pack);
    });
  }

  Task<std::vector<OldFrame>> borrow_for(const Batch& batch, Evidence evidence, Instant written) {
    if (evidence.empty()) co_return std::vector<OldFrame>();
    while (matching_) co_await turn_changed_.wait();
    const size_t budget = std::min(3 * batch.size() + 8 * kMiB, options_.cache_size / 4);
    co_return co_await borrow_frames(bucket_, std::move(evidence), budget,
                                     uses_disk() ? disk_->room() : cache_.room(), now() - written);
  }

  Task<std::vector<std::vector<BuiltFrame>>> match(Batch& batch, std::vector<OldFrame> borrowed,
                                                   std::vector<OldFrame> lent, Call& call, Reduced& reduced) {
    matching_ = true;
    const Defer end([&] {
      matching_ = false;
      for (const PackId pack : std::exchange(to_forget_, {})) cache_.forget(pack);
    });
    const FramePlan plan{frame_size_, admission_, uses_disk(), dial_.refines(batch.is_much_unfolded())};
    Instant lapped = now();
    const auto lap = [&] { return now() - std::exchange(lapped, now()); };
    co_await offload(Pool::kCompute, [&] { cache_.begin_batch(); });
    std::vector<OldFrame> recalled;
    if (uses_disk()) {
      size_t growth = std::min(batch.size() / 2, options_.cache_size / 8);
      for (const OldFrame& old : borrowed) growth += old.frame->frame.memory();
      recalled = co_await disk_->recall(batch, cache_, growth, options_.cache_size / 2, std::move(lent));
    }
    dial_.used_disk(lap());
    co_await parallel_for(plan.refines ? std::min(recalled.size(), kParallelJobs) : 0, kParallelJobs,
                          [&](size_t job) {
                            return offload(Pool::kCompute, [&, job] {
                              for (size_t i = job; i < recalled.size(); i += kParallelJobs)
                                recalled[i].find_rows();
                            });
                          });
    std::vector<Parcel> parcels;
    const bool keeps_borrowed = plan.cuts_slices && disk_->takes_more();
    co_await offload(Pool::kCompute, [&] {
      for (const OldFrame& old : std::exchange(borrowed, {})) {
        cache_.adopt(old);
        if (keeps_borrowed) std::ranges::move(cut_literals(cache_, old), std::back_inserter(parcels));
      }
      for (const OldFrame& old : std::exchange(recalled, {})) cache_.adopt(old);
      batch.skip_zeros();
    });
    if (disk_) disk_->keep_fetched(std::move(parcels));
    std::vector<std::vector<BuiltFrame>> packs;
    co_await parallel_for(batch.has_folds() ? batch.shares() : 0, kParallelJobs, [&](size_t share) {
      return offload(Pool::kCompute, [&, share] { batch.match_early(share, cache_, plan.refines); });
    });
    while (!batch.is_built()) {
      const PackId pack = call.unreturned.emplace_back(options_.next_pack());
      packs.push_back(co_await offload(
          Pool::kCompute, [&] { return batch.build_pack(cache_, pack, plan, reduced.leans_on); }));
      dial_.matched(lap());
      if (plan.cuts_slices && co_await disk_->takes_built_within(call.waits_until - now()))
        co_await cut_slices(pack, packs.back());
      dial_.used_disk(lap());
    }
    for (const auto& [volume, bytes] : batch.savings()) unfolder_.saved(volume, bytes);
    reduced.recipes = co_await offload(Pool::kCompute, [&] { return batch.finish(); });
    co_return packs;
  }

  Task<> cut_slices(PackId pack, std::vector<BuiltFrame>& frames) {
    std::vector<std::vector<Parcel>> parcels(frames.size());
    co_await parallel_for(frames.size(), kParallelJobs, [&](size_t i) {
      return offload(Pool::kCompute, [&, i] { parcels[i] = frames[i].cutter->finish(); });
    });
    for (std::vector<Parcel>& some : parcels) disk_->keep_once_stored(pack, std::move(some));
  }

  Task<> seal(std::vector<BuiltFrame>& frames, NewPack& pack) {
    std::vector<SealedFrame> sealed(frames.size());
    size_t literals = 0;
    uint64_t named = 0;
    for (const BuiltFrame& built : frames) {
      for (const OwnPiece& piece : built.frame.pieces) named += piece.length;
    }
    const uint64_t kept = named < frames.back().content.end() ? named : 0;
    co_await parallel_for(frames.size(), kParallelJobs, [&](size_t i) -> Task<> {
      const auto turn = co_await sealing_.acquire();
      const int effort = dial_.effort();
      literals += frames[i].frame.literals.size();
      const bool sorts = dial_.sorts(frames[i].frame.literals, now());
      co_await offload(Pool::kCompute, [&] {
        BuiltFrame built = std::move(frames[i]);
        const PackRange content = built.content;
        Frame& frame = built.frame;
        const int level = levels_.level_for(effort, frame.literals);
        frame.is_text = sorts && level > LevelChooser::kFastLevel;
        sealed[i] = {content, std::move(built.bases), seal_frame(bucket_.key, content, frame, level)};
        std::ranges::copy_if(built.hooks, std::back_inserter(sealed[i].hooks), is_sampled);
        sealed[i].sums = std::move(built.sums);
      });
    });
    pack.content = co_await offload(Pool::kCompute, [&] { return assemble_pack(bucket_.key, sealed, kept); });
    if (literals >= kSmallestFrame) {
      const double ratio = static_cast<double>(literals) / static_cast<double>(size_of(pack.content));
      frame_size_ =
          std::min(std::max(static_cast<size_t>(ratio * kStoredFrameSize), kSmallestFrame), kLargestFrame);
    }
  }

  Bucket bucket_;
  Index* index_;
  ReducerOptions options_;
  FrameCache cache_;  // The loop may touch it only while no batch is matching.
  std::optional<DiskCache> disk_;
  std::optional<PeerCaches> peers_;
  Admission admission_;
  EffortDial dial_;
  Unfolder unfolder_;
  LevelChooser levels_;
  size_t frame_size_ = kLargestFrame;
  bool matching_ = false;
  std::vector<PackId> to_forget_;
  std::list<Call*> calls_;  // Those that are not yet matched, oldest first.
  Signal turn_changed_;
  Semaphore looking_up_{1};
  Semaphore sealing_{kParallelJobs};
  Scope announcements_;
};

Reducer::Reducer(ObjectStore& store, const Key& key, Index* index, ReducerOptions options)
    : pipeline_(std::make_unique<Pipeline>(Bucket{store, key}, index, std::move(options))) {}

Reducer::~Reducer() = default;

Task<Reduced> Reducer::reduce(std::vector<HostWrite> writes, Duration lag, Duration patience, Search search) {
  return pipeline_->reduce(std::move(writes), lag, patience, search);
}

void Reducer::announce(Announcement announcement) { pipeline_->announce(std::move(announcement)); }
void Reducer::forget(PackId pack) { pipeline_->forget(pack); }

}  // namespace varve
