#include "node/link/downlink.h"

#include "base/util/defer.h"
#include "base/util/error.h"
#include "clients/s3/forwarding_store.h"

namespace varve {
namespace {

// A request costs at least this much, so that the budget bounds their number too.
constexpr uint64_t kLeastCost = 16 * kKiB;

// A range may reach far past its object's end. What is really read is charged afterwards.
constexpr uint64_t kMostExpected = 16 * kMiB;

// Of the node's rate.
constexpr double kSavedUpSeconds = 0.25;
constexpr double kOptionalOverdraftSeconds = 2;

// So that they cannot starve collection.
constexpr double kMostForOptional = 0.5;

// A restore pauses between its steps, and so does upkeep.
constexpr Duration kRemembered = 2s;

// A debt is paid sooner if the node's part grows.
constexpr Duration kLongestPause = 100ms;

}  // namespace

class Downlink::View : public ForwardingStore {
 public:
  View(Downlink& downlink, ObjectStore& store, Purpose purpose)
      : ForwardingStore(store), downlink_(downlink), store_(store), purpose_(purpose) {}

  Read get(std::string key, Urgency urgency) override {
    return count(0, store_.get(std::move(key), urgency));
  }
  Read get_range(std::string key, Range range, Urgency urgency) override {
    return count(range.length, store_.get_range(std::move(key), range, urgency));
  }
  Read get_tail(std::string key, uint64_t length, Urgency urgency) override {
    return count(length, store_.get_tail(std::move(key), length, urgency));
  }

 private:
  Read count(uint64_t length, Read read) {
    const uint64_t expected = std::clamp(length, kLeastCost, kMostExpected);
    return purpose_ == Purpose::kRestore ? downlink_.restore(expected, std::move(read))
                                         : downlink_.read_in_background(purpose_, expected, std::move(read));
  }

  Downlink& downlink_;
  ObjectStore& store_;
  Purpose purpose_;
};

Downlink::Downlink(ObjectStore& store) {
  for (size_t purpose = 0; purpose < views_.size(); ++purpose)
    views_.at(purpose) = std::make_unique<View>(*this, store, static_cast<Purpose>(purpose));
}

ReadDemand Downlink::demand() const {
  return {.restoring_bytes = std::max(restoring_bytes_, now() < peak_until_ ? peak_bytes_ : 0),
          .restore_rate = restored_.rate(),
          .background_rate = background_.rate(),
          .wants_background = now() < wanted_until_};
}

void Downlink::follow(ReadPart part) {
  allowance_.refill(now());
  allowance_.set_limits(part.background_rate, kSavedUpSeconds * part.background_rate);
  for_optional_.refill(now());
  for_optional_.set_limits(kMostForOptional * part.background_rate, 0);
  part_ = part;
}

Downlink::Read Downlink::restore(uint64_t expected, Read read) {
  restoring_bytes_ += expected;
  const Defer end([&] {
    if (restoring_bytes_ >= peak_bytes_ || now() >= peak_until_) {
      peak_bytes_ = restoring_bytes_;
      peak_until_ = now() + kRemembered;
    }
    restoring_bytes_ -= expected;
  });
  std::optional<Bytes> content = co_await read;
  restored_.add(content ? content->size() : 0);
  co_return content;
}

void Downlink::charge(Purpose purpose, double bytes) {
  allowance_.take(bytes);
  if (purpose == Purpose::kOptional && waiters_ > 0) for_optional_.take(bytes);
}

Task<> Downlink::admit(Purpose purpose) {
  const auto must_wait = [&] {
    wanted_until_ = now() + kRemembered;
    return allowance_.refill(now()) < 0 && !is_free(purpose);
  };
  if (!must_wait()) co_return;
  if (purpose == Purpose::kOptional) {
    const double overdraft = kOptionalOverdraftSeconds * part_.background_rate;
    if (allowance_.balance() < -overdraft || for_optional_.refill(now()) < -kMostForOptional * overdraft)
      throw Error(ErrorCode::kNoSpace, "the budget for background reads is spent");
    co_return;
  }
  ++waiters_;
  const Defer leave([this] { --waiters_; });
  const auto turn = co_await waiting_.acquire();
  while (must_wait())
    co_await sleep_for(std::clamp<Duration>(allowance_.time_to_reach(0), 1ms, kLongestPause));
}

Downlink::Read Downlink::read_in_background(Purpose purpose, uint64_t expected, Read read) {
  co_await admit(purpose);
  if (is_free(purpose)) co_return co_await read;
  charge(purpose, static_cast<double>(expected));
  std::optional<Bytes> content = co_await read;
  const uint64_t cost = std::max<uint64_t>(content ? content->size() : 0, kLeastCost);
  charge(purpose, static_cast<double>(cost) - static_cast<double>(expected));
  background_.add(cost);
  co_return content;
}

}  // namespace varve
