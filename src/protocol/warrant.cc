#include "protocol/warrant.h"

namespace varve {
namespace {

constexpr Duration kFirstBackOff = 200ms;
constexpr Duration kLongestBackOff = 3s;
constexpr uint16_t kSlotsOfAKind = 256;

std::string warrant_key(uint16_t slot) { return fmt::format("warrants/{}", slot); }

}  // namespace

Task<> with_warrant(ClusterClient& cluster, std::string subject, Duration patience,
                    std::function<Task<>(Warrant)> send) {
  const TakeWarrantRequest request{std::move(subject)};
  const Instant deadline = now() + patience;
  for (Duration back_off = kFirstBackOff;; back_off = std::min(2 * back_off, kLongestBackOff)) {
    try {
      co_await send(co_await cluster.call_any(request, patience));
      break;
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kFenced || now() >= deadline) throw;
    }
    co_await sleep_for(Duration(runtime().random() % back_off.count()));
  }
  try {
    co_await cluster.call_any(request, patience);
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kDenied) co_return;  // It has revoked itself, and its requests with that.
    throw Error(error.code(), "it has been done, but run it again, so that no node can repeat it later: {}",
                error.what());
  }
}

uint16_t warrant_slot(std::string subject) {
  const uint16_t first = is_open_to_operators(subject) ? kSlotsOfAKind : 0;
  return static_cast<uint16_t>(first + (checksum(Bytes(std::move(subject))) % kSlotsOfAKind));
}

Task<Warrant> take_warrant(Kv& kv, std::string subject) {
  const uint16_t slot = warrant_slot(std::move(subject));
  const std::optional<Revision> revision = co_await kv.commit({.changes = {{warrant_key(slot), Bytes()}}});
  co_return Warrant{slot, revision.value()};
}

void expect_warrant(KvTransaction& transaction, Warrant warrant) {
  if (warrant.revision != Revision{})
    transaction.expect.emplace_back(warrant_key(warrant.slot), warrant.revision);
}

Task<> require_warrant(Kv& kv, Warrant warrant) {
  if (warrant.revision == Revision{}) co_return;
  const std::optional<KvEntry> entry = co_await kv.get(warrant_key(warrant.slot));
  if (!entry || entry->revision != warrant.revision)
    throw Error(ErrorCode::kFenced, "other commands are changing the same thing: try again");
}

Task<bool> commit_under(Kv& kv, Warrant warrant, KvTransaction transaction) {
  expect_warrant(transaction, warrant);
  if (co_await kv.commit(std::move(transaction))) co_return true;
  co_await require_warrant(kv, warrant);
  co_return false;
}

}  // namespace varve
