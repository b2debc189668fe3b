// Proves that a bucket serves a timeline, by reading the pieces that may lean on packs which are in doubt.
//
// A database's pages copy from nearly every older frame. So it keeps what it has downloaded in scratch, and
// later pieces, of any timeline, find their bases there. It therefore sees the bucket as it was: whoever
// deletes from that needs a new prover. See journal/mirror-proof.md.
#pragma once

#include <bitset>

#include "history/standby/cached_store.h"
#include "stored/pack/frame_source.h"
#include "stored/timeline/timeline.h"

namespace varve::mirror {

struct StoredPack {
  PackId id;
  uint32_t version = 0;
};
std::optional<StoredPack> parse_stored_pack(std::string_view key);

struct Scratch {
  std::filesystem::path folder;                            // Empty for none.
  std::function<Task<std::unique_ptr<File>>()> open_file;  // A new one there.
};

class Prover : ReadingStore {
 public:
  Prover(Bucket bucket, Scratch scratch);

  // Reads every retained piece, of those written after `after`, that may lean on `doubted`. Throws kDamaged
  // unless each is exact. Calls may run side by side.
  Task<> read_back(Timeline timeline, std::optional<Timeline> after, std::set<PackId> doubted);

  // The bucket's packs, as it remembers them.
  ObjectStore& packs() { return *this; }

  // Call it once a version of the pack may have been stored.
  void forget(PackId pack) { absent_.erase(pack); }

 private:
  using Versions = std::bitset<kMaxPackVersion + 1>;

  Task<std::optional<Bytes>> read(ReadObjectRequest request) override;
  Task<std::optional<Bytes>> read_in_chunks(std::string key, Range range, Urgency urgency);
  Task<> open_cache();
  Task<> read_pieces(std::vector<Piece> pieces);

  Bucket bucket_;
  Scratch scratch_;
  uint64_t room_;  // For the downloads, and again for the frames that keep being needed.
  std::unique_ptr<File> file_;
  std::optional<standby::CachedStore> cache_;
  Semaphore opening_{1};
  SharedCache<std::pair<std::string, uint64_t>, std::optional<Bytes>> chunks_;  // By key and offset.
  std::map<PackId, std::shared_ptr<Versions>> absent_;  // A read that forget() overtakes keeps the old one.
  FrameSource directories_;
  PackReader reader_;
  Semaphore reading_;
};

}  // namespace varve::mirror
