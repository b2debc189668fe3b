#include "node/reduce/unfolder.h"

#include <spdlog/spdlog.h>

#include <map>
#include <set>

#include "base/runtime/offload.h"
#include "base/runtime/scope.h"
#include "node/reduce/block_search.h"

namespace varve {
namespace {

constexpr size_t kContentPerByte = 3;

// A job searches so much for blocks, or first only a sample of it.
constexpr size_t kJobSize = 2 * kMiB;
constexpr size_t kOverhang = kMiB;
constexpr size_t kSampleShare = 64;
constexpr size_t kSampleOverhang = 128 * kKiB;
constexpr size_t kLeastSample = 4 * kKiB;

// Of text that deflate streams are followed through, for each byte written, and for each unit of credit.
constexpr size_t kMostExpansion = 32;
constexpr uint64_t kLeastWorkPerByte = 32;

// Each may hold 10 MiB, and usually holds a hundredth of that.
constexpr size_t kMostUnfinishedVolumes = 16;

// Time that was not used is saved up for so long.
constexpr double kLongestSaving = 8;
constexpr double kWorkInSecond = 1e9;

struct Volume {
  uint64_t key = 0;
  std::vector<size_t> writes;
  size_t bytes = 0;
  std::vector<Track> tracks;
  DeflateFindings deflate;
};

struct Job {
  Volume* volume = nullptr;
  std::vector<std::pair<const Track*, Range>> ranges;
  std::vector<const DeflateSection*> sections;
  size_t size = 0;  // Of the ranges, or of the sections' text.
  std::vector<FoundFold> found;
  uint64_t work = 0;
};

std::vector<Volume> volumes_of(std::span<const HostWrite> writes, std::span<const size_t> indexes) {
  std::map<uint64_t, Volume> by_key;
  for (const size_t index : indexes) {
    Volume& volume = by_key[volume_key(writes[index])];
    volume.writes.push_back(index);
    volume.bytes += writes[index].content.size();
  }
  std::vector<Volume> volumes;
  for (auto& [key, volume] : by_key) volumes.emplace_back(std::move(volume)).key = key;
  return volumes;
}

std::vector<Job> jobs_for(Volume& volume) {
  std::vector<Job> jobs;
  const auto job_with_room = [&](bool for_sections, size_t most) -> Job& {
    if (jobs.empty() || jobs.back().size >= most || jobs.back().sections.empty() == for_sections)
      jobs.push_back({&volume});
    return jobs.back();
  };
  for (const DeflateSection& section : volume.deflate.sections) {
    Job& job = job_with_room(true, kJobSize / 2);
    job.sections.push_back(&section);
    job.size += section.text_length;
  }
  for (const Track& track : volume.tracks) {
    for (size_t at = 0; at < track.size(); at += kJobSize) {
      Job& job = job_with_room(false, kJobSize / 2);
      job.size +=
          job.ranges.emplace_back(&track, Range{at, kJobSize}.within({0, track.size()})).second.length;
    }
  }
  return jobs;
}

void unfold_sections(Job& job) {
  fold::FoldWriter writer;
  fold::Expansion stream;
  for (const DeflateSection* section : job.sections) {
    if (auto fold = unfold(*section, writer, stream)) job.found.push_back(*std::move(fold));
  }
  job.work = writer.work();
}

bool sample_has_blocks(const Job& job) {
  size_t left = std::max(job.size / kSampleShare, kLeastSample);
  BlockSearch search(std::min(job.size, left + kSampleOverhang));
  for (auto next = job.ranges.begin(); next != job.ranges.end() && left > 0; ++next) {
    const Range sample = next->second.within({next->second.offset, left});
    search.search(*next->first, sample, kSampleOverhang);
    left -= sample.length;
  }
  return search.has_found_any();
}

void unfold_blocks(Job& job) {
  BlockSearch search(job.size);
  for (const auto& [track, range] : job.ranges) search.search(*track, range, kOverhang);
  job.found = search.take();
  job.work = search.work();
}

}  // namespace

// One batch.
class Unfolder::Pass {
 public:
  Pass(Unfolder& owner, std::span<const HostWrite> writes, bool inflates_copies)
      : owner_(owner), writes_(writes), inflates_copies_(inflates_copies) {}

  Task<std::vector<FoundFold>> run(std::vector<size_t> indexes, size_t volumes_at_once) {
    const auto place = owner_.passes_.insert(owner_.passes_.end(), this);
    const Defer leave([&] {
      owner_.passes_.erase(place);
      owner_.followed_.notify();
    });
    std::vector<Volume> volumes =
        co_await offload(Pool::kCompute, [&] { return volumes_of(writes_, indexes); });
    size_t bytes = 0;
    for (const Volume& volume : volumes) {
      habit_of(volume).wrote(volume.bytes);
      to_follow_.insert(volume.key);
      bytes += volume.bytes;
    }
    knows_volumes_ = true;
    owner_.followed_.notify();
    most_content_ = std::max(owner_.most_content_, bytes * kContentPerByte);
    std::ranges::stable_sort(volumes, std::greater{},
                             [&](const Volume& one) { return habit_of(one).yield(); });
    std::vector<std::vector<Job>> jobs(volumes.size());
    co_await parallel_for(volumes.size(), volumes_at_once, [&](size_t i) -> Task<> {
      while (!is_next_for(volumes[i])) co_await owner_.followed_.wait();
      co_await follow_streams(volumes[i]);
      to_follow_.erase(volumes[i].key);
      owner_.followed_.notify();
      jobs[i] = jobs_for(volumes[i]);
      co_await parallel_for(jobs[i].size(), owner_.cores_,
                            [&, i](size_t job) { return carry_out(jobs[i][job]); });
    });
    std::vector<FoundFold> found;
    for (std::vector<Job>& own : jobs) {
      for (Job& job : own) std::ranges::move(job.found, std::back_inserter(found));
    }
    co_return found;
  }

 private:
  Habit& habit_of(const Volume& volume) { return owner_.habits_.of(volume.key); }

  bool may_work_on(const Volume& volume) {
    return owner_.spare_work_.balance() > 0 && content_ < most_content_ && habit_of(volume).may_work();
  }

  void charge(const Volume& volume, uint64_t work) {
    habit_of(volume).worked(work);
    owner_.spare_work_.take(static_cast<double>(work));
  }

  // A deflate stream goes on where the volume's last batch left it. Nothing else needs an order.
  bool is_next_for(const Volume& volume) const {
    return this == *std::ranges::find_if(owner_.passes_, [&](const Pass* pass) {
             return !pass->knows_volumes_ || pass->to_follow_.contains(volume.key);
           });
  }

  Task<> follow_streams(Volume& volume) {
    auto& all = owner_.unfinished_;
    DeflateLeftovers unfinished;
    if (const auto own = std::ranges::find(all, volume.key, [](const auto& one) { return one.first; });
        own != all.end()) {
      unfinished = std::move(own->second);
      all.erase(own);
    }
    if (!may_work_on(volume)) co_return;
    const size_t most_text = std::min(
        {volume.bytes * kMostExpansion, most_content_, habit_of(volume).work_credit() / kLeastWorkPerByte});
    co_await offload(Pool::kCompute, [&] {
      const bool inflates = inflates_copies_ || !std::ranges::all_of(volume.writes, [&](size_t index) {
                              return writes_[index].is_copy;
                            });
      volume.tracks = join_into_tracks(writes_, std::move(volume.writes));
      if (inflates) volume.deflate = find_deflate(volume.tracks, std::move(unfinished), most_text);
    });
    charge(volume, volume.deflate.work);
    if (!volume.deflate.unfinished.empty())
      all.emplace_back(volume.key, std::move(volume.deflate.unfinished));
    if (all.size() > kMostUnfinishedVolumes) all.pop_front();
  }

  Task<> carry_out(Job& job) {
    const auto turn = co_await owner_.working_.acquire();
    if (!may_work_on(*job.volume)) co_return;
    Habit& habit = habit_of(*job.volume);
    if (!job.sections.empty()) {
      co_await offload(Pool::kCompute, [&] { unfold_sections(job); });
    } else if (habit.may_search() ||
               co_await offload(Pool::kCompute, [&] { return sample_has_blocks(job); })) {
      habit.searched(job.size, 0);
      co_await offload(Pool::kCompute, [&] { unfold_blocks(job); });
      for (const FoundFold& fold : job.found) habit.searched(0, fold.unfolded.length);
    }
    charge(*job.volume, job.work);
    for (const FoundFold& fold : job.found) content_ += fold.unfolded.content.size();
  }

  Unfolder& owner_;
  std::span<const HostWrite> writes_;
  bool inflates_copies_;
  size_t content_ = 0;
  size_t most_content_ = 0;
  bool knows_volumes_ = false;
  std::set<uint64_t> to_follow_;
};

Task<std::vector<FoundFold>> Unfolder::unfold(std::span<const HostWrite> writes, std::optional<double> cores,
                                              bool cores_are_the_limit) {
  if (cores) spare_work_.set_limits(*cores * kWorkInSecond, *cores * kWorkInSecond * kLongestSaving);
  spare_work_.refill(now());
  // Work is charged when it is done, so each volume that is begun may overdraw.
  const size_t volumes_at_once = cores ? std::min(static_cast<size_t>(*cores) + 1, cores_) : cores_;
  std::vector<FoundFold> found;
  co_await suspects_.watch(writes, [&](std::vector<size_t> admitted) -> Task<> {
    try {
      found = co_await Pass(*this, writes, !cores_are_the_limit).run(std::move(admitted), volumes_at_once);
    } catch (const std::exception& error) {
      spdlog::error("a batch is stored as it came, since unfolding it failed: {}", error.what());
    }
  });
  co_return found;
}

}  // namespace varve
