// How a command changes the volumes of the splitter that runs on a state directory.
#pragma once

#include <functional>
#include <set>

#include "base/io/descriptor.h"
#include "base/util/error.h"
#include "host/service/volume_list.h"

namespace varve::service {

constexpr const char* kVolumeDoor = "volume-door";

enum class VolumeVerb : uint8_t { kList, kAdd, kRemove, kHold, kLetGo };

// Each may be given twice. The two sides may be of different releases, so fields are only ever added.
struct VolumeOrder {
  VolumeVerb verb = VolumeVerb::kList;
  AddedVolumes volumes;  // Only kAdd needs more than their names. kList checks that their groups exist.
  bool ends_gaps =
      false;  // For kRemove: held volumes are one moment of their guest, so they stop as a point.
};

struct VolumeAnswer {
  std::optional<ErrorCode> error;
  std::string message;
  std::string listen;                // As in nbd::ServerOptions, with an absolute path.
  AddedVolumes volumes;              // All that it has now, those of its command line too.
  std::vector<std::string> changed;  // Those of the order that were not so already.
  std::set<std::string>
      unfinished;  // Those whose primaries had yet to be filled or checked, before the order.
};

using CarryOut = std::function<Task<VolumeAnswer>(VolumeOrder)>;

// The splitter's side. An order runs to its end even if its command has gone.
Task<> answer_volume_orders(std::shared_ptr<Descriptor> door, CarryOut carry_out);

// Waits for a splitter that is starting, and follows one that is replaced. Throws the answer's error,
// kNotFound if no splitter runs there, and kDenied for another user's.
Task<VolumeAnswer> give_volume_order(std::filesystem::path state, VolumeOrder order);

}  // namespace varve::service
