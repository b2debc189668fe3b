// Collections, checks and adoption. Any node runs them.
#pragma once

#include "clients/etcd/kv.h"
#include "clients/net/rpc.h"
#include "node/collect/sheet.h"
#include "stored/catalogue/series.h"
#include "stored/format/record.h"
#include "stored/timeline/walk.h"

namespace varve {

// In a dry run, what would be done.
struct CollectReport {
  uint64_t live_objects = 0;
  uint64_t stored_bytes = 0;  // Of packs and timelines, before the sweep.
  uint64_t deleted_objects = 0;
  uint64_t deleted_bytes = 0;
  uint64_t hollowed_packs = 0;
  uint64_t hollowed_bytes = 0;    // Freed inside them.
  uint64_t uploaded_bytes = 0;    // To do that.
  uint64_t downloaded_bytes = 0;  // To find their dead parts.
  uint64_t pins = 0;
  std::vector<std::string> deleted_groups;
  std::vector<std::string> problems;       // What was left as it is, and why.
  std::map<std::string, uint64_t> shares;  // Of `stored_bytes`, by group.
  ObjectSet::Encoded lost;                 // Needed, and missing or damaged.
};

struct SpoiledPoints {
  std::string group;
  Timestamp from;                    // No earlier point needs the damaged part.
  std::vector<std::string> volumes;  // Those whose newest point needs it too.
  std::string healing;               // What was done about those.
  std::optional<Timestamp> until;    // No later point needs it. Not set while the present may.
  bool is_unhealed = false;
  std::optional<Timestamp> whole_at;  // An early moment before `until` that needs no damaged pack.
  std::set<Timestamp> except;         // Stand-ins that a check has seen not to need it.
};

struct Damage {
  std::string key;  // In the bucket.
  std::string what;
  std::vector<SpoiledPoints> spoils;
  std::string cure;         // Set if it has been stored again, and so spoils nothing.
  bool is_checked = false;  // A check of every group has looked at it.
  std::set<std::pair<std::string, Timestamp>>
      stand_ins;  // Groups' moments that are kept beside spoiled points.
};

struct CheckReport {
  std::vector<std::string> groups;
  uint64_t packs = 0;
  uint64_t timeline_objects = 0;
  uint64_t read_bytes = 0;  // Host bytes that were read back, and matched their checksums.
  std::vector<Damage> damage;
};

// A long job is asked for again and again with the same random `token`, until its report comes. It throws
// what the job throws. See await_job().
template <class Report>
struct JobState {
  std::string doing;
  std::optional<Report> report;
  std::string unreachable;  // Set if it has failed for want of etcd or the store.
};

struct CollectRequest {
  static constexpr std::string_view kMethod = "collect.run";
  using Reply = JobState<CollectReport>;
  uint64_t token = 0;
  bool dry_run = false;
  ObjectSet::Encoded accepted_losses;  // What these lost objects may refer to is no longer kept for them.
};

struct CheckRequest {
  static constexpr std::string_view kMethod = "collect.check";
  using Reply = JobState<CheckReport>;
  uint64_t token = 0;
  std::string group;  // All, if empty.
  bool read_data = false;
  std::set<PackId> suspects;  // These are read in any case.
};

struct AdoptedGroup {
  std::string name;
  std::optional<Timestamp> newest_point;
  std::map<std::string, std::string> hosts;  // By volume.
  std::vector<std::string>
      unfinished;  // Volumes that `newest_point` lacks, as their first copies had not ended.
  std::optional<Position> rolling_back_to;
};

struct AdoptReport {
  enum class Found : uint8_t {
    kHistory,     // Another cluster's, unless `was_ours`.
    kUnlabelled,  // This cluster's history, without its label.
    kEmpty,       // None of this cluster's history. The groups' newest points are those that are lost.
    kMirror,      // A mirror of this cluster's history.
  };
  bool was_ours = false;  // So nothing was done.
  std::vector<AdoptedGroup> groups;
  Found found = Found::kHistory;
  std::map<std::string, std::string> losses;  // By group: what the bucket lacks, which was accepted.
};

struct AdoptRequest {
  static constexpr std::string_view kMethod = "collect.adopt";
  using Reply = JobState<AdoptReport>;
  uint64_t token = 0;
  bool dry_run = false;
  std::optional<Timestamp> as_of;         // The bucket is first put back as it was then.
  std::set<std::string> accepted_losses;  // Groups that are taken as they are found, damaged or not at all.
  bool spares_live_owner = false;         // It then asks first, and fails if the owner answers.
  std::vector<Address> nodes;             // Those that the caller's config names.
};

// Of a bucket with Object Lock. Times are the store's.
struct LockStatus {
  Duration period{};
  Timestamp tried_at;
  std::optional<Timestamp> renewed_at;  // When the last whole pass began,
  uint64_t locked_garbage_bytes = 0;    // and what it had to leave.
  std::string trouble;                  // Why the last one failed, if it did.
  std::optional<Timestamp> failing_since;
  uint64_t nodes_as_of = 0;  // The revision of the last change in how a node locks, when the last pass began.
};

struct Scrubbed {
  uint64_t in_place_bytes = 0;  // Of packs that the store has read itself, and whose checksums were right,
  uint64_t read_bytes = 0;      // and of those that were downloaded and opened.

  void operator+=(const Scrubbed& more) {
    in_place_bytes += more.in_place_bytes;
    read_bytes += more.read_bytes;
  }
};

// What the last collection did, and the damage that checks and scrubs have found and that is still needed.
struct CollectorStatus {
  std::optional<Timestamp> last_collection;
  CollectReport last_report;
  std::string trouble;  // Why the last attempt failed, if it did.
  Duration took{};
  Timestamp last_look_inside;    // For half-dead packs,
  uint64_t looked_at_bytes = 0;  // and what that downloaded.
  PackId scrubbed_until;         // Only releases up to 0.4.0 use it.
  std::vector<Damage> damage;
  std::optional<Timestamp> failing_since;  // Set with `trouble`.
  bool has_more = false;                   // The last collection left work for want of memory.
  std::set<PackId> suspects;               // The scrub has found them damaged, and no check has looked yet.
  std::optional<LockStatus> locks;
  uint64_t routines = 0;   // Rises with each routine collection, and while one heals.
  Timestamp listed_until;  // All that the moments up to this one need has been looked for in a listing.
  Scrubbed scrubbed;
  std::optional<Timestamp> scrubbing_since;
  std::optional<Timestamp> last_whole_scrub;  // When it last had a result for every pack.
  std::string upkeep_node_trouble;            // Why the last collection did without it, if there is one.
  std::vector<std::string> lifecycle_rules;   // The harmful ones, as the node that answers last saw them.
  uint64_t scrub_place = 0;                   // In the pass: see scrub_pass.h.
  ObjectSet::Encoded being_scrubbed;          // Handed out, with no result yet.
  std::optional<Timestamp> timelines_scrubbed_at;  // All whose turn came before have been read.

  static constexpr size_t kMostSuspects = 1000;
};

struct CollectorStatusRequest {
  static constexpr std::string_view kMethod = "collect.status";
  using Reply = CollectorStatus;
};

// The rest pass between nodes.

// To share the work: mark_timeline().
struct MarkRequest {
  static constexpr std::string_view kMethod = "collect.mark";
  using Reply = Marked;
  Timeline timeline;
  Position after;
  uint64_t seed = 0;
  bool reads_all = false;  // As TimelineVisitor's.
};

constexpr size_t kPacksInShare = 1024;

// What is wanted of packs: by timelines first, and then by copies that are one, two and more bases deep.
using EncodedWants = std::vector<EncodedMarks>;

struct Traced {
  EncodedWants followed;
  EncodedWants of_others;
  std::map<PackId, std::string> unreadable;
  uint64_t opened_bytes = 0;
  std::set<PackId> too_short;
};

// To share the work: follows the copies of what is wanted of `packs`, until they lead to other packs.
struct TraceRequest {
  static constexpr std::string_view kMethod = "collect.trace";
  using Reply = Traced;
  ObjectSet::Encoded packs;
  EncodedWants wants;
  std::optional<ObjectSet::Encoded> bases;  // As in TraceScope.
  uint64_t max_opened_bytes = 0;
  uint64_t seed = 0;
};

// The pack is condemned, so the job stays right however long it waits.
struct HollowJob {
  PackId pack;
  uint32_t version = 0;
  uint64_t size = 0;
  double share = 0;                // That is needed,
  Bytes cells;                     // and which.
  bool needs_upkeep_node = false;  // It would not pay over the site's link.
  Revision forgotten;              // See versions.h.
};

struct ScrubJob {
  PackId pack;
  uint32_t version = 0;
  uint64_t size = 0;
};

struct Hollowed {
  PackId pack;
  uint32_t version = 0;  // These three are as in PackFacts, from now on.
  uint64_t size = 0;
  uint32_t held = 0;
  uint64_t freed_bytes = 0;  // None if it did not pay.
  uint64_t downloaded_bytes = 0;
  bool is_outdated = false;  // The job's version is not the store's highest.
  std::string problem;
};

struct PackQueueState {
  std::vector<Hollowed> hollowed;  // Since the last request, as are the next three.
  std::vector<PackId> verdicts;    // The scrub has found them sound or damaged.
  std::set<PackId> damaged;        // A check should look at them.
  Scrubbed scrubbed;
  ObjectSet::Encoded pending;  // To be hollowed.
  ObjectSet::Encoded left_to_scrub;
  bool waits_for_uplink = false;
};

struct PackQueueRequest {
  static constexpr std::string_view kMethod = "collect.pack_queue";
  using Reply = PackQueueState;
  std::vector<HollowJob> hollow;
  std::vector<ScrubJob> scrub;
};

// To share the work: mend_catalogue().
struct SecureCatalogueRequest {
  static constexpr std::string_view kMethod = "collect.secure_catalogue";
  using Reply = Series::Survey;
  std::string group;
};

// To share the work: which of these packs fail verify_pack().
struct VerifyPacksRequest {
  static constexpr std::string_view kMethod = "collect.verify_packs";
  using Reply = std::map<PackId, std::string>;
  ObjectSet::Encoded packs;
};

// To share the work: whether all of these pieces can be read.
struct ReadBackRequest {
  static constexpr std::string_view kMethod = "collect.read_back";
  using Reply = bool;
  std::vector<Piece> pieces;
};

// Journal::salvage().
struct SalvageRequest {
  static constexpr std::string_view kMethod = "collect.salvage";
  using Reply = std::vector<Record>;
  GroupId group;
  Position from;
  uint64_t max_bytes = 0;
};

}  // namespace varve
