#include "node/collect/roll_call.h"

#include <spdlog/spdlog.h>

namespace varve {
namespace {

// Every node looks, since any one may be the last that reaches the store.
constexpr Duration kLookEvery = 2s;
constexpr Duration kWaitForAnswer = 7s;

// The answer is a copy of it.
struct RollCall {
  uint64_t nonce = 0;
  uint64_t asking_cluster = 0;
  uint32_t era = 0;
};

}  // namespace

Task<bool> is_owner_alive(ObjectStore& store, uint64_t own_cluster, uint32_t era) {
  const Bytes question = encode(RollCall{runtime().random() | 1, own_cluster, era});
  bool is_answered = false;
  co_await store.put(kQuestionKey, {question}, Urgency::kMetadata);
  for (const Instant end = now() + kWaitForAnswer; !is_answered && now() < end;) {
    co_await sleep_for(500ms);
    is_answered = co_await store.get(kAnswerKey, Urgency::kMetadata) == question;
  }
  // Another adopter's question would have hidden this one.
  if (!is_answered && co_await store.get(kQuestionKey, Urgency::kMetadata) != question)
    throw Error(ErrorCode::kFailed, "another adoption is under way: try again when it has ended");
  try {
    co_await store.remove({kQuestionKey, kAnswerKey});
  } catch (const Error& error) {
    spdlog::debug("the roll call stays in the bucket: {}", error.what());
  }
  co_return is_answered;
}

RollCallAnswerer::RollCallAnswerer(Kv& kv, ObjectStore& store)
    : store_(store), owner_(kv, std::string(kOwnerKey)) {
  tasks_.spawn([this]() -> Task<> {
    while (true) {
      co_await sleep_for(kLookEvery);
      try {
        co_await look();
      } catch (const Error& error) {  // Others complain of the store.
        spdlog::debug("looking for a roll call: {}", error.what());
      }
    }
  });
}

Task<> RollCallAnswerer::look() {
  const Owner* known = owner_.find("");
  if (known == nullptr || !known->labelled || known->adopting || known->is_fenced || known->is_outdated)
    co_return;
  const Owner owner = *known;
  const std::optional<Bytes> question = co_await store_.get(kQuestionKey, Urgency::kMetadata);
  if (!question) co_return;
  const auto call = decode<RollCall>(*question);
  if (call.nonce == answered_ || call.asking_cluster == owner.cluster || call.era > owner.era) co_return;
  co_await store_.put(kAnswerKey, {*question}, Urgency::kMetadata);
  answered_ = call.nonce;
  spdlog::warn(
      "another cluster has asked to adopt this one's bucket, and has been told that this one is alive");
}

}  // namespace varve
