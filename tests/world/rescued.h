// What `varve rescue` gives, laid over an image in memory.
#pragma once

#include <gtest/gtest.h>

#include "history/rescue.h"

namespace varve::sim {

struct RescuedImage {
  std::string image;
  std::vector<RescuedLayer> layers;
};

inline Task<RescuedImage> lay_rescued_over(std::string image, Source& source, std::string volume = "v",
                                           std::optional<Timestamp> until = {}, bool only_strays = false) {
  std::vector<std::pair<size_t, Record>> changes;
  const Rescued rescued =
      co_await rescue(source, until, [&](size_t layer, const std::string& name, Record change) -> Task<> {
        if (name == volume) changes.emplace_back(layer, std::move(change));
        co_return;
      });
  EXPECT_TRUE(rescued.damage.empty()) << rescued.damage.front();
  for (const auto& [layer, change] : changes) {
    if (only_strays && !rescued.layers.at(layer - 1).is_of_strays) continue;
    if (change.kind == RecordKind::kResize) image.resize(change.length);
    if (change.kind == RecordKind::kZero) image.replace(change.offset, change.length, change.length, '\0');
    if (change.kind == RecordKind::kWrite) image.replace(change.offset, change.length, change.payload.text());
  }
  co_return RescuedImage{std::move(image), rescued.layers};
}

}  // namespace varve::sim
