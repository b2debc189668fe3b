#pragma once

#include "history/moment.h"
#include "history/point.h"
#include "unit/splitter/estate.h"

namespace varve {

using splitter::Estate;
using splitter::simulate;
using splitter::TestHost;

// A command's view of the group g.
struct TestReader {
  explicit TestReader(Estate& estate, bool through_cluster = true)
      : archive({*estate.admin_store, {}}, 256 * kMiB),
        source(archive, "g", through_cluster ? &estate.admin : nullptr) {}

  Task<std::unique_ptr<Moment>> open(Point point) {
    co_return co_await Moment::open(source, {co_await resolve_point(source, std::move(point))});
  }

  Archive archive;
  Source source;
};

// Estate::noise() repeats itself now and then, and a copy brings its old frame into a restore.
inline Bytes unique_bytes(sim::World& world, size_t length) {
  std::vector<uint8_t> bytes(length);
  std::ranges::generate(bytes, [&] { return world.random(); });
  return Bytes(std::move(bytes));
}

inline Task<Bytes> read_whole(Moment& moment) {
  const auto& [id, shape] = *moment.volumes().begin();
  return moment.read(id, 0, shape.size);
}

}  // namespace varve
