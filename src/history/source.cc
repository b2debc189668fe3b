#include "history/source.h"

#include <spdlog/spdlog.h>

namespace varve {
namespace {

constexpr Duration kPatience = 15s;

}  // namespace

void Source::pin() {
  if (cluster_ == nullptr) return;
  pin_ = PinId{runtime().random() | 1};
  tasks_.spawn(repeat("renewing the pin on " + group_, kPinLifetime / 10, [this] { return renew_pin(); }));
}

Task<> Source::renew_pin() {
  if (!catalogue_) co_return;
  try {
    co_await cluster_->call_any(RenewPinRequest{pin_}, kPatience);
    co_return;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound) throw;
  }
  co_await reload();
}

Task<> Source::unpin() {
  if (pin_ == PinId{}) co_return;
  tasks_.cancel();
  try {
    co_await cluster_->call_any(ReleasePinRequest{std::exchange(pin_, {})}, 2s);
  } catch (const Error& error) {
    spdlog::debug("the pin on {} is left to expire: {}", group_, error.what());
  }
}

Task<> Source::hold(Timestamp moment) {
  held_ = moment;
  if (pin_ != PinId{}) co_await reload();
}

Task<std::shared_ptr<const Catalogue>> Source::catalogue() {
  co_return catalogue_ ? catalogue_ : co_await reload();
}

Task<std::shared_ptr<const Catalogue>> Source::reload() {
  Catalogue loaded;
  if (cluster_ == nullptr) {
    loaded = co_await find_catalogue(archive_.bucket, group_);
  } else {
    loaded = co_await cluster_->call_any(CatalogueRequest{group_, pin_, held_}, kPatience);
  }
  check_same_group(loaded.group.id);
  if (!catalogue_ || loaded.sequence >= catalogue_->sequence)
    catalogue_ = std::make_shared<Catalogue>(std::move(loaded));
  co_return catalogue_;
}

Task<> Source::load_for(std::function<Task<>()> work) {
  if (cluster_ != nullptr || catalogue_) co_return co_await work();
  std::optional<uint64_t> guessed;
  const Promise<> outcome;
  Scope early;
  Catalogue found = co_await find_catalogue(archive_.bucket, group_, [&](Catalogue likely) {
    if (likely.deleted) return;
    guessed = likely.sequence;
    id_ = likely.group.id;
    catalogue_ = std::make_shared<Catalogue>(std::move(likely));
    early.spawn(deliver(work(), outcome));
  });
  if (guessed == found.sequence && !found.later_is_damaged) co_return co_await outcome.get();
  early.cancel();
  id_ = found.group.id;
  catalogue_ = std::make_shared<Catalogue>(std::move(found));
  co_await work();
}

Task<LogStatus> Source::status() { return ask_status({.to_read = true}); }

Task<LogStatus> Source::ask_status(LogStatusRequest request) {
  LogStatus status = co_await cluster_->call_leader(group_, request, kPatience);
  check_same_group(status.group.id);
  co_return status;
}

// The call follows the group's name, so the status after it shows that the records are this group's.
Task<std::vector<Record>> Source::read_log(Position from, uint64_t max_bytes, bool without_writes) {
  const ReadLogRequest request{.from = from, .max_bytes = max_bytes, .without_writes = without_writes};
  auto records = co_await cluster_->call_leader(group_, request, 2 * kPatience, Lane::kBulk);
  if (without_writes) co_await ask_status({.quick = true, .only = VolumeId{}});
  co_return records;
}

void Source::check_same_group(GroupId id) {
  if (id_ != GroupId{} && id != id_) throw Error(ErrorCode::kNotFound, "group {} has been deleted", group_);
  id_ = id;
}

}  // namespace varve
