// A standby: keeps the disks of many groups at their newest stored points, from the store alone.
// See docs/design/standby.md.
#pragma once

#include "history/point.h"
#include "history/standby/cached_store.h"
#include "history/standby/step.h"

namespace varve::standby {

struct Options {
  std::vector<std::string> groups;
  std::vector<std::string> found;  // With `all`: those that have a folder already.
  bool all = false;                // Every group of the store too, as it appears.
  Duration delay{};
  std::optional<Point> at;           // In place of the newest.
  Duration every = 5s;               // Between two looks at a group.
  Duration verify_within = 7 * 24h;  // No byte of the disks goes unread for longer.
  bool accepts_unproven = false;     // For `at`, as Source::accept_unproven().
  std::vector<std::string> given_up;
  uint64_t memory = kGiB;
  uint64_t disk_cache = 0;
  std::function<void(Archive&)> set_up_archive = [](Archive&) {};
  // Before each step. What it throws is that group's trouble.
  std::function<void(const Catalogue& newest)> set_up_folder = [](const Catalogue&) {};

  // Disks that the standby does not know are overwritten in place, which needs no room for a redo or for the
  // old bytes. Off, since those may be the only copy of writes that were never shipped. Use it for disks that
  // hold nothing of value. See journal/standby.md.
  bool drops_differences = false;
  // The disks count as old ones that it has never seen, also if they were released. Off, since they may be
  // production's by now. Use it once they are not.
  bool takes_back = false;
};

struct GroupStatus {
  enum class State : uint8_t { kStarting, kFollowing, kFailing, kReleased, kDeleted };

  State state = State::kStarting;
  std::optional<Held> held;
  std::optional<Error> trouble;  // Why it is not following.
  StepResult sum;                // Of this process's steps.
};

std::string_view name_of(GroupStatus::State state);

class Service {
 public:
  using OpenFolder = std::function<std::unique_ptr<Folder>(const std::string& group)>;

  // `cache` may grow to Options::disk_cache.
  Service(const Bucket& bucket, OpenFolder open_folder, File& cache, Options options);
  ~Service();

  // Tries each group once. It throws only if the store's groups cannot be listed.
  Task<> catch_up();

  void start();

  // Returns once no group is between two moments, unless its disks fail.
  Task<> stop();

  const std::map<std::string, GroupStatus>& groups() const { return groups_; }

 private:
  class Follower;

  void add(const std::vector<std::string>& groups, bool is_once);
  std::shared_ptr<Archive> archive();
  void forget_downloads();

  OpenFolder open_folder_;
  Options options_;
  CachedStore store_;
  Bucket bucket_;
  StepLimits limits_{options_.memory / 4};
  Semaphore looks_{256};
  Semaphore readings_;
  std::shared_ptr<Archive> archive_;
  Instant archive_made_;
  Instant may_forget_at_;
  std::map<std::string, GroupStatus> groups_;
  bool is_stopping_ = false;
  Scope followers_;
  Scope finding_;
};

}  // namespace varve::standby
