// A node's share of a collection's last looks.
//
// Each pack has one node that verifies it, whichever nodes look at the groups that need it. A verdict serves
// only the collection in which it was reached.
#pragma once

#include "node/collect/helpers.h"
#include "node/collect/last_look.h"

namespace varve {

// Comes before a collection's looks. One that misses it only takes no base for dead.
struct OpenLooksRequest {
  static constexpr std::string_view kMethod = "collect.open_looks";
  using Reply = Done;
  uint64_t collection = 0;
  bool is_routine = false;
  ObjectSet::Encoded entered;  // As SoundPacks takes them.
};

// To share the work: Verdicts::find_intact().
struct FindIntactRequest {
  static constexpr std::string_view kMethod = "collect.find_intact";
  using Reply = IntactPacks;
  uint64_t collection = 0;
  bool is_routine = false;
  ObjectSet::Encoded packs;
};

class Looker {
 public:
  // The looks under way stay within `memory`. Without a `cluster` it verifies every pack itself.
  Looker(Bucket ordered, Bucket routine, size_t memory, ClusterClient* cluster);

  Task<Done> serve(OpenLooksRequest request);
  Task<LastLook> serve(LastLookRequest request);
  Task<IntactPacks> serve(FindIntactRequest request);

 private:
  struct Session {
    Session(uint64_t of, Bucket in) : collection(of), bucket(in), verdicts(in) {}

    uint64_t collection;
    Bucket bucket;
    Verdicts verdicts;
    std::shared_ptr<const ObjectSet> entered = std::make_shared<ObjectSet>();
    Instant used;
  };

  std::shared_ptr<Session> session_of(uint64_t collection, bool is_routine,
                                      const ObjectSet::Encoded& entered = {});
  Task<> close_when_idle();
  Task<IntactPacks> ask_owners(const LastLookRequest& look, std::vector<Helpers>& owners, ObjectSet packs);

  Bucket ordered_;
  Bucket routine_;
  ClusterClient* cluster_;
  Semaphore memory_;
  std::shared_ptr<Session> session_;  // Of the collection that has asked last.
  Scope closing_;
};

}  // namespace varve
