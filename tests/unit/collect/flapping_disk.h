// A store that loses and regains its disk while one pack is replaced. Without the disk it keeps what it
// takes, as a folder under an empty mount point does.
#pragma once

#include "unit/ship/rig.h"

namespace varve::rig {

class FlappingDisk {
 public:
  static constexpr uint32_t kSchedules = 16;

  // The upload of the pack's new version goes astray. Each bit of `schedule` then says whether the disk is
  // away for one of the next requests about that pack. With no `pack`, it is the first that is replaced.
  FlappingDisk(Site& site, sim::SimStore& store, uint32_t schedule, std::string pack = {})
      : site_(site), store_(store), schedule_(schedule), pack_(std::move(pack)) {
    HookedStore::sees_probes = true;
    site.hook = [this](Request request) -> Task<> { co_return see(request); };
  }
  ~FlappingDisk() {
    HookedStore::sees_probes = false;
    site_.hook = nullptr;
    if (is_away_) flip();
  }

  bool has_flapped() const { return has_flapped_; }

 private:
  void see(const Request& request) {
    const std::string key = request.what.substr(request.what.find(' ') + 1);
    if (request.is_done || !key.starts_with(pack_)) return;
    if (has_flapped_) {
      if (is_away_ != (schedule_ % 2 == 1)) flip();
      schedule_ /= 2;
    } else if (request.what.starts_with("put packs/") && key.ends_with(".1")) {
      pack_ = key.substr(0, key.find('.'));
      has_flapped_ = true;
      flip();
    }
  }

  // Only this pack's objects are swapped, so that the rest of the work goes on.
  void flip() {
    auto shown = std::exchange(hidden_, {});
    std::erase_if(store_.objects(), [&](const auto& object) {
      return object.first.starts_with(pack_) && hidden_.insert(object).second;
    });
    store_.objects().merge(shown);
    is_away_ = !is_away_;
  }

  Site& site_;
  sim::SimStore& store_;
  uint32_t schedule_;
  std::string pack_;
  std::map<std::string, Bytes> hidden_;
  bool is_away_ = false;
  bool has_flapped_ = false;
};

}  // namespace varve::rig
