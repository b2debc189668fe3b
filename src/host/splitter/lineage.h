// Keeps any disk from becoming its volume's present on a guess.
//
// A lineage is a random number for one primary with one state directory. The log has that of the last
// attachment, so that disk is known without a read, unless its note is behind the log, as on a clone or a
// reverted host. Any other must hold `latest` or the point that its operator has named, which all of its
// content has to show: for the latter, see origin_start.h. Or else the operator must consent.
#pragma once

#include "host/splitter/content_check.h"

namespace varve::splitter {

class Lineage {
 public:
  explicit Lineage(Replica& replica) : replica_(replica), note_(replica.ledger.note()), content_(replica) {}

  // The host itself can see that its note may not speak for this disk. It is not served before claim().
  bool is_in_question() const;

  // For a volume whose protection has ended: whether its disk may be served with no word of the log. Throws
  // kUsage for one that never may.
  Task<bool> may_pass_through();

  // Before an attachment. Gives the note a lineage, which the caller saves, or throws kUsage. The verdict
  // holds only while the volume's last record is that of `view`. A disk that `is_served` cannot be compared.
  Task<> claim(const VolumeView& view, bool is_served, Duration patience);

  // After an attachment, and before the disk is served. Throws kExists if it must be claimed anew.
  Task<> confirm();

  // The disk was taken because it equalled a point, or is being checked against one or filled from one.
  bool holds_a_point() const { return holds_a_point_; }

 private:
  bool has_unused_claim() const { return claim_ && !note_.find_claim(claim_->sum); }
  Task<> review_unserved_origin(const VolumeView& view);
  void refuse_awaited_volume(const VolumeView& view, bool has_claim) const;
  bool may_be_a_twin() const;
  Task<> see_if_emptied(bool may_be_unseen = false);
  bool is_known(const VolumeView& view) const;
  Task<> require_latest(const VolumeView& view, bool is_served, Duration patience);
  void refuse_half_a_rollback(const VolumeView& view);
  void begin_anew(const VolumeView& view);
  void draw(const VolumeView& view);

  Replica& replica_;
  Note& note_;
  ContentCheck content_;
  std::optional<Claim> claim_ = replica_.terms.claim_for(replica_.name);
  bool has_asked_log_ = false;
  bool is_vetted_ = false;   // This process serves the disk, or has accepted it without the note's word.
  bool is_emptied_ = false;  // It is not as it was left, and holds nothing but zeros.
  bool holds_a_point_ = false;
};

}  // namespace varve::splitter
