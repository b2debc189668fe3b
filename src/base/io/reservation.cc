#include "base/io/reservation.h"

#include <linux/pr.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>

namespace varve {
namespace {

constexpr int kConflict = 0x18;
constexpr int kTries = 4;

// A disk may answer with news of an earlier event instead. The kernel's own refusals are negative.
bool succeeds(const Reservation::Call& call, unsigned long request, const void* argument) {
  int status = 0;
  for (int tries = 0; tries < kTries; ++tries) {
    status = call(request, argument);
    if (status <= 0 || status == kConflict) break;
  }
  return status == 0;
}

// It fails if this machine has another key. A key of 0 is none.
bool change_key(const Reservation::Call& call, uint64_t from, uint64_t to, uint32_t flags = 0) {
  const pr_registration change{.old_key = from, .new_key = to, .flags = flags};
  return succeeds(call, IOC_PR_REGISTER, &change);
}

// A killed process may have left the key. Several paths may not all lose that at the first try.
bool add_key(const Reservation::Call& call) {
  for (int tries = 0; tries < kTries; ++tries) {
    if (change_key(call, 0, Reservation::kKey)) return true;
    change_key(call, Reservation::kKey, 0);
  }
  return false;
}

}  // namespace

// For a partition or a logical volume the kernel may reserve the whole disk below, which others use too.
std::unique_ptr<Reservation> Reservation::take(const Descriptor& device) {
  struct stat facts{};
  if (::fstat(device.number(), &facts) != 0 || !S_ISBLK(facts.st_mode)) return nullptr;
  const std::filesystem::path about =
      fmt::format("/sys/dev/block/{}:{}", major(facts.st_rdev), minor(facts.st_rdev));
  std::string mapping;
  std::ifstream(about / "dm/uuid") >> mapping;
  const bool has_several_paths = mapping.starts_with("mpath-");
  if (std::error_code ignored; !has_several_paths && !std::filesystem::exists(about / "device", ignored))
    return nullptr;
  const auto call = [number = device.number()](unsigned long request, const void* argument) {
    return ::ioctl(number, request, argument);
  };
  return take(call, has_several_paths);
}

std::unique_ptr<Reservation> Reservation::take(Call call, bool has_several_paths) {
  if (!add_key(call)) return nullptr;
  std::unique_ptr<Reservation> taken(new Reservation(std::move(call)));
  // Only one path can hold it, so the others write by their key.
  const pr_reservation wish{.key = kKey,
                            .type = has_several_paths ? PR_WRITE_EXCLUSIVE_REG_ONLY : PR_WRITE_EXCLUSIVE};
  if (!succeeds(taken->call_, IOC_PR_RESERVE, &wish)) taken.reset();
  return taken;
}

// It ends with its holder's key. A second try meets paths that have lost theirs already.
Reservation::~Reservation() {
  if (!change_key(call_, 0, 0, PR_FL_IGNORE_KEY))
    spdlog::warn("a disk may have kept the reservation with the key {:#x}, and refuse other machines", kKey);
}

}  // namespace varve
