// The moments that a second site can go on from.
//
// While an added volume is first copied, history has only part of it, and all writes of the others. That can
// take days, so the second site does not wait: such a moment is one of the other volumes alone.
#pragma once

#include "history/point.h"
#include "history/standby/note.h"

namespace varve::standby {

class StoredPoints {
 public:
  StoredPoints(Archive& archive, Catalogue newest, std::vector<std::string> given_up);

  // No first copy of an added volume refuses one of its moments.
  Source& source() { return source_; }

  // `moment` is what `point` was resolved to. The result has only the volumes that are whole then.
  Held describe(const Moment& moment, const Point& point) const;

 private:
  GroupId group_;
  uint64_t sequence_;
  std::vector<FirstCopy> copying_;
  Source source_;
};

// Whether it is the same moment. It may have more volumes.
bool is_moment_of(const Moment& moment, const Held& held);

// Whether a moment that was once a point has been found to be none, or is beyond what history has.
bool is_lost(const Held& held, const GroupState& state);

// Whether the bucket has lost writes of that moment which it once had, and has kept earlier ones.
Task<bool> has_gone_back(Archive& archive, Catalogue newest, Held held);
std::string describe_going_back(const Held& held);

// Whether another cluster has begun to adopt the bucket. Its owner may commit for some seconds more, and
// those writes are in no history. An adopter writes its label first, so it does see a catalogue that was
// found before this says no.
Task<bool> is_being_adopted(Bucket bucket, uint64_t sequence);

}  // namespace varve::standby
