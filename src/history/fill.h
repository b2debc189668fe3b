// Copies a moment into the overlays of its served volumes, while their clients go on.
#pragma once

#include "base/io/disk.h"
#include "history/overlay.h"

namespace varve {

// An interrupted fill begins again: a change that was never acknowledged may lie anywhere in an image.
Task<> fill_overlays(Moment& moment, std::map<VolumeId, Overlay*> overlays, File& scratch,
                     std::function<void(uint64_t done, uint64_t total)> progress);

}  // namespace varve
