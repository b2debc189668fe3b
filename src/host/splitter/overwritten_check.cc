#include "host/splitter/overwritten_check.h"

#include <spdlog/spdlog.h>

namespace varve::splitter {
namespace {

Task<> check(Replica& replica, Protection& protection, std::vector<Overwritten::Sum> sums,
             DamagePatience& patience) {
  const auto [wrong, damaged, gone] =
      co_await check_sums(replica, protection.volume(), std::move(sums), &patience);
  if (!damaged.empty() || !gone.empty()) {
    spdlog::warn("{}: what its primary held near offset {} can no longer be compared with its history",
                 replica.name.text(), (gone.empty() ? damaged : gone).front().offset);
    replica.ledger.note_lost_sum();
  }
  if (wrong.empty()) co_return;
  spdlog::warn("{}: what its primary held near offset {} differed from its history", replica.name.text(),
               wrong.front().offset);
  // History has those bytes right by now, if the volume still has them. But only a copy closes a gap.
  const std::vector<Range> any{{0, 1}};
  co_await protection.correct(any);
}

}  // namespace

Task<> compare_overwritten(Replica& replica, Protection& protection, DamagePatience& patience) {
  co_await replica.path.settle();
  co_await replica.ledger.overwritten().drain([&](std::vector<Overwritten::Sum> sums) {
    return check(replica, protection, std::move(sums), patience);
  });
}

}  // namespace varve::splitter
