#include "node/journal/manifest.h"

#include "base/util/codec.h"
#include "node/journal/batch.h"
#include "node/journal/fixed.h"

namespace varve::journal {
namespace {

constexpr std::array kNames{"journal-a.manifest", "journal-b.manifest"};
constexpr uint64_t kSeed = 0x7661727665;

}  // namespace

Task<std::optional<Manifest>> ManifestFiles::load(Disk& disk) {
  std::optional<Manifest> newest;
  size_t best = 0;
  for (size_t i = 0; i < copies_.size(); ++i) {
    auto& copy = copies_.at(i) = co_await disk.open(kNames.at(i));
    co_await copy->sync();
    const auto content = co_await read_wrapped(*copy, 0, kSeed);
    if (!content) continue;
    auto manifest = decode<Manifest>(*content);
    if (manifest.revision <= revision_) continue;
    revision_ = manifest.revision;
    segments_ = manifest.segments.size() + manifest.released.size();
    newest = std::move(manifest);
    best = i;
  }
  if (best == 0) std::swap(copies_[0], copies_[1]);
  co_return newest;
}

Task<> ManifestFiles::save(Manifest manifest) {
  manifest.revision = ++revision_;
  const size_t segments = manifest.segments.size() + manifest.released.size();
  const bool is_growing = segments > segments_;
  const Bytes content = wrap(encode(manifest), kSeed);
  for (const auto& copy : copies_) {
    // A full disk shows here, before the old content is touched. The slack lets segments be sealed and
    // freed on a full disk.
    if (copy->size() < content.size() + (is_growing ? kBlock : 0)) {
      co_await copy->resize(round_to_blocks(content.size() + kBlock));
    }
  }
  for (const auto& copy : copies_) co_await copy->write_synced(0, {content});
  segments_ = segments;
}

}  // namespace varve::journal
