// Keeps what a lost object may refer to, in case that object comes back.
//
// What a lost pack copies from, or a lost timeline object names, is not known, but it is older than the loss.
// So all that is stored when a loss is first seen is held, and what is stored afterwards is collected as
// usual. Nothing that can still be read depends on a hold: marking finds all of that.
#pragma once

#include "base/util/time.h"
#include "clients/etcd/kv.h"
#include "stored/catalogue/object_set.h"

namespace varve {

constexpr std::string_view kHoldKey = "collection/hold";

struct HoldRequest {
  ObjectSet lost;             // What retained points need, and cannot have.
  ObjectSet drawn;            // For each writer, an id that is no earlier than any that it has used.
  ObjectSet always;           // Older than any loss, though it may have been away when that was seen.
  ObjectSet accepted_losses;  // An operator gives these up.
  bool dry_run = false;
};

// Returns what is held. The hold ends when nothing is lost but what was given up. No clock ends it.
Task<ObjectSet> renew_hold(Kv& kv, HoldRequest request);

// What the last collection kept for the sake of `unread`. Nothing if it did not know that all of those are
// lost.
Task<std::optional<ObjectSet>> load_hold(Kv& kv, ObjectSet unread);

// The lost objects that an operator has given up, as of the last collection.
Task<ObjectSet> load_given_up(Kv& kv);

}  // namespace varve
