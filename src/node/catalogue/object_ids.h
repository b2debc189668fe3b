// Names one node's packs and timeline objects, and sees to it that no name gets two contents.
//
// A node's virtual machine may go back to a snapshot with its memory, and then draws the same ids again.
// Nothing in memory can tell. So before each upload the node moves a key in etcd, from the value that it
// remembers to a digest of all that it has asked to store. Any other value shows that its ids may have been
// used.
#pragma once

#include "node/catalogue/condemned.h"
#include "stored/catalogue/writer_id.h"

namespace varve {

class ObjectIds {
 public:
  ObjectIds(Kv& kv, std::string_view node, const Key& key, Condemned& condemned);

  PackId next() const { return next_; }

  // It never waits, so what it gives may be condemned already. The commit is then refused, and made again.
  PackId draw();

  // Takes a new writer if this one is not enrolled, or has few serials left. Call it before the first draw,
  // and then often.
  Task<> stay_enrolled();

  // Call it before an object is put. False if the key may have other content: its id is condemned then.
  Task<bool> may_store(std::string key, Chain content);

 private:
  PackId stopgap() const { return {make_writer_id(key_, runtime().random()), 1}; }
  Task<> claim();
  Task<> look_at_claim();

  Kv& kv_;
  std::string claim_key_;
  Key key_;
  Condemned& condemned_;
  PackId next_ = stopgap();
  std::vector<uint64_t> writers_;  // That it has enrolled.
  size_t spoiled_ = 0;             // So many of those, from the first.
  size_t retired_ = 0;

  uint64_t digest_ = runtime().random();
  uint64_t asked_ = 0;
  uint64_t claimed_ = 0;              // So many of those.
  std::set<uint64_t> own_digests_;    // That etcd may have, unless someone else has moved the key.
  std::optional<Revision> revision_;  // Of the key, if that is known.
  Semaphore claiming_{1};
  Semaphore enrolling_{1};
};

}  // namespace varve
