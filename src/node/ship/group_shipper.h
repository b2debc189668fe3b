// Ships one log, for one term of leadership: says when it wants a batch, commits its windows in order
// once their packs are stored, frees the journal, and knows the lag.
#pragma once

#include "base/runtime/rate_meter.h"
#include "node/ship/base_watch.h"
#include "node/ship/catalogue_writer.h"
#include "node/ship/commit_rate.h"
#include "node/ship/news_ages.h"
#include "node/ship/shipper.h"
#include "node/ship/spot_check.h"
#include "node/ship/timeline_draft.h"
#include "node/ship/window_queue.h"
#include "protocol/ship_messages.h"

namespace varve {

class GroupShipper {
 public:
  // What a node's groups share.
  struct Shared {
    CatalogueWriter::Parts catalogue;
    Directory& directory;
    Uploader& uploader;
    Reducer& reducer;
    BaseWatch& bases;
    SpotCheck& spot_check;
    TimelineBudget budget;
    LoadSpoiled load_spoiled;
    ShipCounters counters;
    std::vector<std::shared_ptr<Window>> taken;  // With writes, for the next batch.
    Signal wake_batcher;
    Duration commit_period{};  // Between a group's commits, unless someone waits.
  };

  GroupShipper(Shared& shared, std::shared_ptr<GroupLog> log);

  // Ends its work. Those that still wait on it get kNotLeader.
  void stop();

  GroupLog& log() const { return *log_; }
  const WindowQueue& queue() const { return queue_; }

  // Call it a few times a second, and wake() when a window or a pack has moved on.
  void poll();
  void wake() { changed_.notify(); }

  // Asks for all that is committed now to be shipped, starting within `delay`.
  void hurry(Duration delay = {});
  bool is_hurried() const { return queue_.taken() < hurry_until_ && now() >= hurry_at_; }

  // Whether it has writes for a batch, and may give them now.
  bool offers_writes() const;

  // Reads the next window. If it has writes it joins Shared::taken, to be given recipes and a batch.
  Task<> take(uint64_t max_bytes);

  // As the requests of messages.h.
  Task<ShipStatus> status();
  Task<Timestamp> wait_shipped(std::optional<Timestamp> until, Duration patience);
  Task<Thinned> thin(ThinRequest request);
  Task<Mended> mend(std::vector<Timestamp> unlinked);

  // For a name that the list of bookmarks lacks. Returns once the store neither has it nor will get it, so
  // that a name which is used again never gives its old moment. Throws kUnavailable if that takes long.
  Task<> wait_until_name_is_free(std::string name);

  std::set<ObjectId> open_objects() const { return timeline_.drawn(); }
  uint64_t backlog_bytes() const;
  double write_rate() const { return written_.rate(); }
  double drain_rate() const { return drained_.rate(); }

 private:
  using Windows = std::vector<std::shared_ptr<Window>>;

  // The next catalogue, whose timeline is stored. Its packs may still be on their way.
  struct Draft {
    Windows windows;
    Catalogue catalogue;
    Referents referents;
    Instant is_examined_until = Instant::min();
  };

  // How far a commit has come since etcd decided it.
  enum class Stage : uint8_t { kDecided, kPublished, kOver };

  Task<> run();
  Task<> start_ahead();
  Task<> inherit(Catalogue last);
  Task<> ship();
  Task<> wait_for_fence();
  Task<> take_committed(uint64_t max_bytes);
  Task<> move_time_on();
  bool is_ready(const std::shared_ptr<Window>& window) const;
  bool is_ready(const Draft& draft) const;
  Windows windows_to_draft(const Catalogue& last) const;
  bool is_commit_due() const;
  Task<> draft_ahead(const Catalogue& last);
  Task<Draft> draft(Catalogue last, Windows windows);
  void watch_bases(const Windows& windows);
  Task<> commit(Draft draft);
  Task<> finish(const CatalogueWriter::Decided& decided, const Windows& windows, Stage& stage);
  Task<> prepare_next(const Catalogue& last, const Stage& stage);
  Task<> after_refusal();
  Task<> after_publishing();
  Task<> between_commits(std::function<Task<>()> edit);
  Task<Thinned> thin_now(const ThinRequest& request);
  Task<Mended> mend_now(const std::vector<Timestamp>& unlinked);
  Task<> keep_points_copied();
  Task<std::optional<CatalogueWriter::Rules>> relist(Catalogue& next, bool is_refused);
  static CatalogueWriter::Rules same_rules(GroupPolicy policy, std::vector<Timestamp> pinned);
  bool has_unshipped_policy() const;
  Duration idle_period() const;
  std::optional<Duration> lag() const;
  std::string trouble() const;
  void require_leadership() const;

  Shared& shared_;
  std::shared_ptr<GroupLog> log_;
  CatalogueWriter catalogue_;
  TimelineDraft timeline_;
  WindowQueue queue_;
  Semaphore committing_{1};
  std::optional<Draft> draft_;
  std::optional<Catalogue> inherited_;  // Until its first fence, one whose writes the store is known to have.
  bool is_ahead_ = false;               // Gives batches while its first fence is under way.
  bool is_starving_ = false;  // Its predecessor did not ship all that it had found, and it has yet to commit.
  bool has_fenced_ = false;
  bool stopped_ = false;

  Position hurry_until_;
  Instant hurry_at_;
  Instant last_commit_ = now();
  Instant last_news_ = now();  // When it last had more to ship than the time.
  Instant read_again_at_;
  std::optional<std::tuple<std::optional<Timestamp>, std::vector<Outage>, std::vector<Outage>>> verdicts_;

  NewsAges ages_{log_->committed().last_news, now()};
  uint64_t bytes_seen_;
  RateMeter written_{10s};
  RateMeter drained_{20s};
  std::string trouble_;
  Signal changed_;
  Scope tasks_;
};

}  // namespace varve
