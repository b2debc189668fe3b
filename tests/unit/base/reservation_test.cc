#include "base/io/reservation.h"

#include <gtest/gtest.h>
#include <linux/pr.h>
#include <sys/ioctl.h>

#include <map>

namespace varve {
namespace {

// Registrations and one reservation, as a SCSI disk keeps them for the machines that share it.
struct SharedDisk {
  static constexpr int kAttention = 2;
  static constexpr int kConflict = 0x18;

  Reservation::Call from(int machine) {
    return [this, machine](unsigned long request, const void* argument) {
      if (std::exchange(has_news, false)) return kAttention;
      if (request == IOC_PR_REGISTER) return change(machine, *static_cast<const pr_registration*>(argument));
      const auto& wish = *static_cast<const pr_reservation*>(argument);
      if (!keys.contains(machine) || keys[machine] != wish.key || holder.value_or(machine) != machine)
        return kConflict;
      holder = machine;
      return 0;
    };
  }

  int change(int machine, const pr_registration& wish) {
    const uint64_t present = keys.contains(machine) ? keys[machine] : 0;
    if (present != wish.old_key && wish.flags != PR_FL_IGNORE_KEY) return kConflict;
    keys[machine] = wish.new_key;
    if (wish.new_key == 0) keys.erase(machine);
    if (wish.new_key == 0 && holder == machine) holder.reset();
    return 0;
  }

  std::map<int, uint64_t> keys;
  std::optional<int> holder;
  bool has_news = true;
};

TEST(Reservation, IsOneMachinesWhileItLivesAndLeavesNoKey) {
  SharedDisk disk;
  auto taken = Reservation::take(disk.from(1), false);
  EXPECT_FALSE(Reservation::take(disk.from(2), false));
  EXPECT_EQ(disk.holder, 1);
  taken.reset();
  EXPECT_FALSE(disk.holder);
  EXPECT_TRUE(disk.keys.empty());
}

TEST(Reservation, EndsTheOneThatAKilledProcessHasLeft) {
  SharedDisk disk{{{1, Reservation::kKey}}, 1};
  EXPECT_TRUE(Reservation::take(disk.from(1), false));
  EXPECT_FALSE(disk.holder);
}

TEST(Reservation, LeavesOtherSoftwaresKeysAlone) {
  const std::map<int, uint64_t> keys{{1, 77}};
  SharedDisk disk{keys, 1};
  for (const int machine : {1, 2}) EXPECT_FALSE(Reservation::take(disk.from(machine), true));
  EXPECT_EQ(disk.keys, keys);
  EXPECT_EQ(disk.holder, 1);
}

}  // namespace
}  // namespace varve
