#include "node/ship/tenancy.h"

namespace varve {
namespace {

// Each commit has its own proof of the bucket, so this bounds only how late `varve status` hears of trouble.
constexpr Duration kConfirmationLasts = 20s;
constexpr Duration kKeepUpEvery = 5s;
constexpr Duration kRenewAfter = kConfirmationLasts - kKeepUpEvery - 1s;
constexpr Duration kStorePatience = 2s;

}  // namespace

Tenancy::Tenancy(Kv& kv, Directory& directory, Bucket bucket)
    : kv_(kv), directory_(directory), bucket_(bucket) {
  tasks_.spawn(
      repeat("confirming that the bucket is this cluster's", kKeepUpEvery, [this] { return keep_up(); }));
}

// So that a node that takes over a group need not ask first. A cluster without groups may be about to adopt.
Task<> Tenancy::keep_up() {
  if (!directory_.groups().all().empty()) co_await confirm_since(now() - kRenewAfter);
}

Task<uint32_t> Tenancy::confirm() { return confirm_since(now() - kConfirmationLasts); }

Task<uint32_t> Tenancy::confirm_since(Instant since) {
  if (confirmed_at_ >= since) co_return era_;
  const auto alone = co_await confirming_.acquire();
  if (confirmed_at_ >= since) co_return era_;
  const Instant asked = now();
  try {
    const Owner owner = co_await confirm_owner(kv_, bucket_);
    if (std::exchange(era_, owner.era) != owner.era) enrolled_.clear();
    stamps_ = owner.stamps;
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kUnavailable) throw;
    refusal_ = error.what();
    confirmed_at_.reset();
    throw;
  }
  refusal_.clear();
  confirmed_at_ = asked;
  co_return era_;
}

// An adopter writes its label, and only then reads the catalogues.
Task<> Tenancy::vouch_for(const Catalogue& catalogue) {
  // The name of a new group may have left the roster since this node saw it there.
  if (catalogue.state.position == Position{} || !std::ranges::binary_search(enrolled_, catalogue.group.name))
    co_await enrol(catalogue.group.name);
  if (co_await read_label(bucket_, era_ + 1)) co_await confirm_since(now());
}

Task<uint32_t> Tenancy::confirm_now() { return confirm_since(now()); }

Task<> Tenancy::require_stamps() {
  const Stamps stamps = stamps_;
  if (!co_await has_stamps(bucket_, stamps)) co_await confirm_now();
}

Task<> Tenancy::refuse_if_superseded() {
  try {
    co_await with_timeout(kStorePatience, "asking the store", confirm_since(now()));
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a verdict is in etcd.
  }
  require_not_superseded((co_await load_owner(kv_)).value);
}

Task<> Tenancy::check_roster() {
  if (has_checked_roster_) co_return;
  const uint32_t era = co_await confirm();
  const auto alone = co_await enrolling_.acquire();
  if (!has_checked_roster_) enrolled_ = (co_await varve::enrol(kv_, bucket_, era, {})).begun;
  has_checked_roster_ = true;
}

// One version of the roster takes all the names that have waited for it.
Task<> Tenancy::enrol(std::string group) {
  const uint32_t era = co_await confirm_now();
  to_enrol_.push_back(group);
  const auto alone = co_await enrolling_.acquire();
  if (std::ranges::count(to_enrol_, group) == 0 && std::ranges::binary_search(enrolled_, group)) co_return;
  to_enrol_.push_back(std::move(group));  // An attempt that failed may have taken it.
  for (const std::string& name : to_enrol_) std::erase(enrolled_, name);
  enrolled_ = (co_await varve::enrol(kv_, bucket_, era, std::exchange(to_enrol_, {}))).begun;
}

}  // namespace varve
