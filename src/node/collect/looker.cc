#include "node/collect/looker.h"

namespace varve {
namespace {

constexpr Duration kIdleSessionLasts = 10min;

// A group's packs are mostly neighbours, so a small look asks few nodes, and a large one all.
constexpr uint32_t kSerialsOfOwner = 1024;

}  // namespace

Looker::Looker(Bucket ordered, Bucket routine, size_t memory, ClusterClient* cluster)
    : ordered_(ordered), routine_(routine), cluster_(cluster), memory_(memory) {}

std::shared_ptr<Looker::Session> Looker::session_of(uint64_t collection, bool is_routine,
                                                    const ObjectSet::Encoded& entered) {
  if (!session_ || session_->collection != collection)
    session_ = std::make_shared<Session>(collection, is_routine ? routine_ : ordered_);
  if (!entered.empty() && session_->entered->size() == 0)
    session_->entered = std::make_shared<ObjectSet>(entered);
  session_->used = now();
  if (closing_.size() == 0) closing_.spawn(close_when_idle());
  return session_;
}

Task<> Looker::close_when_idle() {
  while (session_.use_count() > 1 || now() < session_->used + kIdleSessionLasts)
    co_await sleep_for(kIdleSessionLasts);
  session_.reset();
}

Task<Done> Looker::serve(OpenLooksRequest request) {
  session_of(request.collection, request.is_routine, request.entered);
  co_return Done{};
}

Task<IntactPacks> Looker::serve(FindIntactRequest request) {
  const std::shared_ptr<Session> session = session_of(request.collection, request.is_routine);
  co_return co_await session->verdicts.find_intact(ObjectSet(request.packs));
}

// The packs of a node that fails are verified here.
Task<IntactPacks> Looker::ask_owners(const LastLookRequest& look, std::vector<Helpers>& owners,
                                     ObjectSet packs) {
  std::vector<ObjectSet> shares(owners.size());
  for (const uint64_t writer : packs.writers()) {
    for (const PackId pack : packs.of_writer(writer))
      shares[((writer >> 32) + (pack.serial / kSerialsOfOwner)) % shares.size()].add(pack);
  }
  IntactPacks intact;
  const auto here = [this](FindIntactRequest request) { return serve(std::move(request)); };
  co_await parallel_for(shares.size(), shares.size(), [&](size_t index) -> Task<> {
    if (shares[index].size() == 0) co_return;
    FindIntactRequest request{look.collection, look.is_routine, shares[index].encode()};
    IntactPacks some = co_await owners[index].ask(0, std::move(request), here);
    intact.merge(some);
  });
  co_return intact;
}

Task<LastLook> Looker::serve(LastLookRequest request) {
  const std::shared_ptr<Session> session =
      session_of(request.collection, request.is_routine, std::exchange(request.entered, {}));
  const auto room = co_await memory_.acquire(request.memory);
  std::vector<Helpers> owners;
  for (const Address& node : request.nodes) {
    if (cluster_ != nullptr) owners.emplace_back(*cluster_, std::vector{node});
  }
  if (owners.empty()) owners.emplace_back();
  const std::shared_ptr<const ObjectSet> entered = session->entered;
  SoundPacks sound(*entered, [&](ObjectSet packs) { return ask_owners(request, owners, std::move(packs)); });
  co_return co_await take_last_look(session->bucket, request, sound);
}

}  // namespace varve
