#include "history/filling.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/util/sealed.h"
#include "base/util/units.h"

namespace varve {
namespace {

namespace fs = std::filesystem;

constexpr SealedKind kPlanKind{"varve fill", 1};

struct FillPlan {
  GroupId group;
  Timestamp time;
  std::map<std::string, std::string> paths;
  bool operator==(const FillPlan&) const = default;
};

std::string log_name(const std::string& volume) { return volume + ".changed"; }

}  // namespace

Task<> Filling::open(std::function<Task<>()> confirm) {
  FillPlan plan{.group = (co_await moment_.source().catalogue())->group.id, .time = moment_.mark().time};
  for (const auto& [name, path] : paths_) plan.paths[name] = fs::absolute(path).lexically_normal();
  if (const auto stored = co_await state_.load("plan")) {
    const auto earlier = decode<FillPlan>(kPlanKind.open(*stored));
    if (earlier != plan) {
      throw Error(
          ErrorCode::kExists,
          "{} belongs to another fill, of the point {}: give that point and the same --fill paths to go "
          "on with it, or choose another folder",
          folder_.string(), format_time(earlier.time));
    }
    for (const auto& [name, path] : paths_) {
      if (!fs::exists(path) || !fs::exists(folder_ / log_name(name)))
        throw Error(ErrorCode::kNotFound, "a file of the fill of {} is gone: begin again with another folder",
                    name);
    }
    co_return;
  }
  co_await confirm();
  for (const auto& [name, path] : paths_) {
    if (!fs::exists(path)) {
      Descriptor(path, O_RDWR | O_CREAT | O_EXCL).sync();
      Descriptor(fs::absolute(path).parent_path(), O_RDONLY | O_DIRECTORY).sync();
    }
    co_await state_.save(log_name(name), {});
  }
  co_await state_.save("plan", kPlanKind.seal(encode(plan)));
}

std::unique_ptr<Overlay> Filling::make_overlay(const VolumeShape& volume) {
  if (!paths_.contains(volume.name)) return nullptr;
  auto overlay =
      std::make_unique<Overlay>(paths_.at(volume.name), volume.size, folder_ / log_name(volume.name));
  for (const auto& [id, shape] : moment_.volumes()) {
    if (shape.name == volume.name) overlays_[id] = overlay.get();
  }
  return overlay;
}

Task<> Filling::run(std::function<void(uint64_t done, uint64_t total)> progress) {
  const auto extents = co_await state_.open("extents");
  for (bool is_done = false; !is_done;) {
    try {
      co_await fill_overlays(moment_, overlays_, *extents, progress);
      is_done = true;
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kUnavailable) throw;
      spdlog::warn("the fill will begin again: {}", error.what());
    }
  }
  co_await state_.remove("extents");
}

Task<> Filling::flush() {
  for (const auto& [volume, overlay] : overlays_) co_await overlay->flush();
}

}  // namespace varve
