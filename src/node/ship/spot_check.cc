#include "node/ship/spot_check.h"

#include <spdlog/spdlog.h>

#include "base/util/mistakes.h"
#include "stored/pack/read_parts.h"

namespace varve {
namespace {

// One piece may take a dozen frames. See journal/reading-back.md.
constexpr Duration kEvery = 10min;
constexpr Duration kPatience = 5s;
constexpr size_t kMemory = 32 * kMiB;

}  // namespace

SpotCheck::SpotCheck(Bucket bucket, Condemned& condemned, Reducer& reducer)
    : bucket_(bucket), condemned_(condemned), reducer_(reducer), due_(now() + kEvery) {}

Task<> SpotCheck::examine(std::shared_ptr<Window> window) {
  if (now() < due_ || !window->batch || window->batch->needs == window->batch->packs) co_return;
  const Recipe& recipe = window->recipes[runtime().random() % window->recipes.size()];
  if (recipe.empty()) co_return;
  const Piece piece = recipe[runtime().random() % recipe.size()];
  if (piece.is_zeros()) co_return;
  due_ = now() + kEvery;
  std::string wrong;
  try {
    FrameSource frames(bucket_, kMemory, Urgency::kData);
    const std::array parts = {PiecePart{piece, 0, piece.length}};
    co_await with_timeout(kPatience, "reading a new piece", read_parts(frames, parts, Fetching::kLeastBytes));
  } catch (const WrongPiece& error) {
    wrong = error.what();
  } catch (const Error& error) {
    spdlog::debug("a new piece was not read back: {}", error.what());
  }
  if (wrong.empty()) co_return;
  due_ = now();
  // A condemned base may have been hollowed. The commit is refused in any case.
  co_await condemned_.refresh();
  ObjectSet packs;
  for (const PackId pack : window->batch->needs) {
    if (condemned_.objects().contains(pack)) co_return;
    packs.add(pack);
  }
  report_mistake(fmt::format("a new piece does not read back from the store: {}", wrong));
  reducer_.store_plainly();
  co_await condemned_.add(std::move(packs));
}

}  // namespace varve
