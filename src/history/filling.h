// What `serve --fill` keeps in its state folder, so that its clients' writes outlast a crash.
#pragma once

#include <deque>
#include <set>

#include "base/io/local_disk.h"
#include "history/fill.h"
#include "history/fill_plan.h"
#include "history/point.h"

namespace varve {

class Filling {
 public:
  using Paths = std::map<std::string, std::filesystem::path>;  // By the name of a volume of the moment.

  // Each throws unless the user agrees.
  struct Questions {
    std::function<Task<>(Paths)> may_overwrite;
    std::function<void(const std::filesystem::path&)> is_the_same_target;  // Though it does not look so.
  };

  // The moment of the fill that the folder belongs to, if any.
  static std::optional<Begun> find_begun(const std::filesystem::path& state);

  Filling(Moment& moment, std::filesystem::path state, Paths paths);

  // Refuses a folder that belongs to another fill, and a target that is not the one that it was filling. From
  // then on no gap makes the moment's reads fail: its clients' writes must not be left in half an image.
  Task<> open(Questions ask);

  // Nothing for a volume that is not being filled.
  std::unique_ptr<Overlay> make_overlay(const VolumeShape& volume);

  // Returns once every path holds its whole volume. It outlasts outages of the store and the cluster, and
  // until then a bookmark pins the moment. Gives the refusal of the moment, if a gap has been found around
  // it.
  Task<std::optional<Error>> run(std::function<void(uint64_t done, uint64_t total)> progress);

  Task<> flush();

 private:
  struct Sampling {
    Instant next;
    std::deque<ContentSample> intact;  // The newest samples that no change has touched since.
  };

  Task<> begin(const Paths& paths, const Questions& ask);
  Task<> go_on(const Questions& ask);
  Task<> note_change(std::string volume, Range range, Bytes content);
  Task<FilledTarget> telling_samples(std::string volume);
  Task<bool> has_the_moment(std::string volume, PageSums& sums);
  Task<> stamp_targets();
  Task<> note_end();
  Task<> save_plan();
  Task<> pin();
  Task<> unpin();
  VolumeId id_of(const std::string& volume) const;
  uint64_t size_of(const std::string& volume) const { return moment_.volumes().at(id_of(volume)).size; }

  Moment& moment_;
  std::filesystem::path folder_;
  LocalDisk state_;
  Paths paths_;
  FillPlan plan_;
  Semaphore saving_{1};
  std::map<std::string, Sampling> sampling_;
  std::map<VolumeId, Overlay*> overlays_;
  std::set<std::string> unfinished_;  // The volumes whose targets this run copies the moment to.
};

}  // namespace varve
