// A moment's volumes as NBD exports named GROUP/VOLUME.
#pragma once

#include "history/overlay.h"
#include "history/read_ahead.h"
#include "host/nbd/server.h"

namespace varve::nbd {

struct ServedOptions {
  // Many scattered reads make it fetch the whole moment: after a minute pgbench ran 615 transactions a
  // second, against 13. Off, since someone who copies a few files does not want that download. It is for a
  // moment that an application runs on. See journal/cold-reads.md.
  bool warms_up = false;
  // A read waits for the store and the cluster, for as long as it takes, so an application gets no I/O error.
  // Off, since a drill or a search should fail and not hang. It is for `serve`. The gain is no figure: see
  // journal/bugs/store-outage-fails-a-running-fills-reads.md.
  bool outlasts_outages = false;
};

class Served {
 public:
  // Gives a volume the overlay that makes it writable, or nothing.
  using MakeOverlay = std::function<std::unique_ptr<Overlay>(const VolumeShape&)>;

  Served(Moment& moment, const Shapes& volumes, size_t memory, const MakeOverlay& make_overlay,
         ServedOptions options = {});
  ~Served();

  const Exports& exports() const { return exports_; }

  // The first error that a client's request has met, in the moment or in its overlay.
  const std::optional<Error>& read_failure() const { return read_failure_; }

 private:
  class Volume;

  ServedOptions options_;
  ReadAhead reader_;
  std::optional<Error> read_failure_;
  std::vector<std::unique_ptr<Volume>> volumes_;
  Exports exports_;
};

// Overlays whose changes go to files in `folder`, and are not meant to last.
Served::MakeOverlay scratch_overlays(std::filesystem::path folder);

}  // namespace varve::nbd
