#include "node/admin/store_watch.h"

#include "base/util/defer.h"
#include "node/admin/keepers.h"
#include "node/catalogue/ownership.h"
#include "protocol/timeouts.h"

namespace varve {
namespace {

constexpr Duration kLookEvery = 500ms;
constexpr Duration kSuspectAfter = 2s;
constexpr Duration kProbePatience = 5s;
constexpr Duration kConfirmEvery = 3s;
constexpr Duration kPauseInWriting = 5s;
constexpr Duration kKeepsTrying = 15s;

static_assert(kLookEvery + kProbePatience < kContactIsKnown);

// Even an idle cluster asks whose the bucket is, and an outage is to show within 15 s.
static_assert(kConfirmEvery + kSuspectAfter + kLookEvery + kProbePatience < 12s);

std::string probe_folder(const NodeName& node) { return fmt::format("doctor/{}/", node); }

}  // namespace

StoreWatch::StoreWatch(Parts parts, RpcServer& server) : parts_(std::move(parts)) {
  server.handle<StoreNewsRequest>(
      kViewersAndUp, [this](Identity, StoreNewsRequest) -> Task<StoreNews> { co_return news(); });
  if (!parts_.is_active) return;
  tasks_.spawn(repeat("watching the store", kLookEvery, [this] { return probe_if_suspect(); }));
  tasks_.spawn(repeat("watching the bucket", kConfirmEvery, [this] { return confirm_if_keeper(); }));
}

template <class T>
Task<T> StoreWatch::watch(Task<T> call) {
  const Defer end([this, place = calls_.insert(calls_.end(), now())] { calls_.erase(place); });
  try {
    co_return co_await call;
  } catch (const Error&) {
    if (!first_error_) first_error_ = now();
    throw;
  }
}

Task<> StoreWatch::put(std::string key, Chain content, Urgency urgency) {
  co_await watch(store_.put(std::move(key), std::move(content), urgency));
  note_write();
}

Task<std::optional<Bytes>> StoreWatch::get(std::string key, Urgency urgency) {
  return watch(store_.get(std::move(key), urgency));
}

Task<std::optional<Bytes>> StoreWatch::get_range(std::string key, Range range, Urgency urgency) {
  return watch(store_.get_range(std::move(key), range, urgency));
}

Task<std::optional<Bytes>> StoreWatch::get_tail(std::string key, uint64_t length, Urgency urgency) {
  return watch(store_.get_tail(std::move(key), length, urgency));
}

void StoreWatch::note_write() {
  if (failing_since_ || !last_write_ || now() - *last_write_ > kPauseInWriting) writing_since_ = now();
  last_write_ = now();
  first_error_.reset();
  failing_since_.reset();
}

std::optional<Instant> StoreWatch::suspect_since() const {
  if (failing_since_) return failing_since_;
  Instant since = first_error_.value_or(now());
  if (!calls_.empty())
    since = std::min(since, std::max(calls_.front(), last_write_.value_or(Instant::min())));
  return now() - since >= kSuspectAfter ? std::optional(since) : std::nullopt;
}

// With those of a process that died.
Task<> StoreWatch::remove_probes() {
  std::set<std::string> keys = std::exchange(left_probes_, {});
  for (ListedObject& object : co_await store_.list(probe_folder(parts_.self)))
    keys.insert(std::move(object.key));
  co_await store_.remove({keys.begin(), keys.end()});
}

// Each probe that lands has its own key, since a bucket may cap an object's versions.
Task<> StoreWatch::probe_if_suspect() {
  const std::string key = fmt::format("{}{:016x}", probe_folder(parts_.self), probe_number_);
  const std::optional<Instant> since = suspect_since();
  const std::optional<Instant> write_before = last_write_;
  try {
    if (since || (now() < try_until_ && (!last_write_ || now() - *last_write_ >= kSuspectAfter))) {
      left_probes_.insert(key);
      co_await with_timeout(kProbePatience, "a test write to the store",
                            store_.put(key, {Bytes(key)}, Urgency::kMetadata));
      ++probe_number_;
      note_write();
    } else if (!left_probes_.empty()) {
      co_await with_timeout(kLookEvery + kSuspectAfter, "a deletion", remove_probes());
    }
  } catch (const Error& error) {
    if (!since || last_write_ != write_before) co_return;
    failing_since_ = since;
    error_ = error.what();
  }
}

Task<> StoreWatch::confirm_if_keeper() {
  // A cluster without groups has no claim on the bucket yet.
  if (!is_keeper(parts_.directory, parts_.self) || parts_.directory.groups().all().empty()) co_return;
  try {
    co_await confirm_ownership(parts_.kv, {*this, parts_.bucket.key});
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a verdict is in etcd, and a failure was watched.
  }
}

Contact StoreWatch::contact() const {
  if (failing_since_) return now() - *failing_since_ >= kContactIsKnown ? Contact::kFails : Contact::kUnknown;
  const bool is_writing = last_write_ && now() - *last_write_ <= kPauseInWriting;
  return is_writing && *last_write_ - writing_since_ >= kContactIsKnown ? Contact::kWorks : Contact::kUnknown;
}

void StoreWatch::keep_trying() { try_until_ = now() + kKeepsTrying; }

StoreNews StoreWatch::news() const {
  const auto age = [](std::optional<Instant> time) {
    return time ? std::optional<Duration>(now() - *time) : std::nullopt;
  };
  return {age(failing_since_), failing_since_ ? error_ : "", age(last_write_)};
}

}  // namespace varve
