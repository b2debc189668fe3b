#include "node/collect/checker.h"

#include "base/runtime/offload.h"
#include "node/collect/hollow.h"
#include "node/collect/mark.h"
#include "node/collect/read_back.h"
#include "node/collect/trace.h"
#include "stored/timeline/walk.h"

namespace varve {
namespace {

constexpr size_t kMarkMemory = 64 * kMiB;
constexpr size_t kPacksInVerify = 256;

}  // namespace

Task<> Checker::run(std::vector<Catalogue> catalogues, bool read_data, std::set<PackId> suspects,
                    ObjectSet with_holes) {
  doing_ = "reading timelines";
  Marks named(kMarkMemory, 0);
  std::vector<uint32_t> walked;
  Semaphore adding{1};
  const size_t most = std::max(kGroupsAtOnce, helpers_.size()) * kCostOfLongMark;
  Semaphore room{most};
  co_await parallel_for(catalogues.size(), most, [&](size_t index) -> Task<> {
    const auto turn = co_await room.acquire(cost_of_marking(catalogues[index].timeline));
    Marks marks(kMarkMemory / kGroupsAtOnce, 0);
    if (co_await mark_group(catalogues[index], index, marks)) walked.push_back(static_cast<uint32_t>(index));
    const auto alone = co_await adding.acquire();
    co_await offload(Pool::kCompute, [&] { named.add(marks); });
  });
  for (const Catalogue& catalogue : catalogues) report_.groups.push_back(catalogue.group.name);

  doing_ = "reading the directories of packs";
  const auto ask = [&](TraceRequest request, size_t helper) {
    return helpers_.ask(helper, std::move(request), std::bind_front(answer_trace, archive_.bucket, memory_));
  };
  const Trace trace =
      co_await trace_bases(archive_.bucket, frames_, named, {.ask = ask, .helpers = helpers_.size()});
  needed_ = trace.needed.packs();
  report_.packs = needed_.size() - trace.unreadable.size();
  report_.timeline_objects = named.objects().size();

  doing_ = "verifying packs";
  ObjectSet whole = read_data ? needed_ : ObjectSet();
  for (const auto& [pack, why] : trace.unreadable) {
    unreadable_.insert(pack);
    whole.add(pack);
  }
  for (const PackId pack : suspects) {
    if (needed_.contains(pack)) whole.add(pack);
  }
  co_await verify_packs(std::move(whole), named.packs());
  needed_ += named.objects();

  std::set<PackId> doubted = unreadable_;
  for (const auto& [pack, damage] : damaged_) doubted.insert(pack);
  doubted.insert(trace.too_short.begin(), trace.too_short.end());
  with_holes &= needed_;
  for (const uint64_t writer : with_holes.writers())
    std::ranges::copy(with_holes.of_writer(writer), std::inserter(doubted, doubted.end()));
  if (!read_data && doubted.empty()) co_return;
  Taint taint(frames_, std::move(doubted), unreadable_);
  co_await read_groups(catalogues, walked, read_data ? nullptr : &taint);
}

// Returns whether the timeline can be walked.
Task<bool> Checker::mark_group(const Catalogue& catalogue, size_t turn, Marks& marks) {
  const std::string& group = catalogue.group.name;
  try {
    const MarkRequest request{.timeline = catalogue.timeline, .reads_all = true};
    if (const auto marked = co_await helpers_.try_ask(turn, request); marked && marked->lost.empty()) {
      co_await offload(Pool::kCompute, [&] { marks.add(marked->marks); });
    } else {
      co_await mark_timeline(archive_.bucket, catalogue.timeline, {}, marks,
                             {.reads_all = true, .lost = [&](const Loss& loss) { note_loss(group, loss); }});
    }
    co_return true;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    note_loss(group, {catalogue.timeline.points.value_or(ObjectId{}), error.what()});
  }
  co_return false;
}

// A base that no needed byte copies from is rightly gone, and may go or come back at any moment. Only reading
// the pieces can tell whether it is such a one.
Task<> Checker::verify_packs(ObjectSet packs, const ObjectSet& named) {
  const auto is_gone = [&](PackId pack) -> Task<bool> {
    co_return !named.contains(pack) && co_await is_pack_absent(archive_.bucket, pack);
  };
  co_await for_each_object(ObjectSet(packs), 32, [&](PackId pack) -> Task<> {
    if (unreadable_.contains(pack) && co_await is_gone(pack)) packs.remove(pack);
  });
  const auto shares = packs.split(std::min<size_t>(packs.size() / helpers_.size() + 1, kPacksInVerify));
  Semaphore verifying{1};
  const auto here = [&](VerifyPacksRequest request) -> Task<VerifyPacksRequest::Reply> {
    const auto alone = co_await verifying.acquire();
    co_return co_await answer_verify(archive_.bucket, std::move(request));
  };
  co_await parallel_for(shares.size(), 2 * helpers_.size(), [&](size_t turn) -> Task<> {
    const auto failures = co_await helpers_.ask(turn, VerifyPacksRequest{shares[turn].encode()}, here);
    for (const auto& [pack, why] : failures) {
      if (co_await is_gone(pack)) {
        unreadable_.insert(pack);
      } else {
        note_damage(pack, why);
      }
    }
  });
}

void Checker::note_loss(const std::string& group, const Loss& loss) {
  const Damage first{
      timeline_key(loss.object), loss.what, {{.group = group, .from = loss.from, .until = loss.until}}};
  SpoiledPoints& spoiled = lost_.try_emplace(loss.object, first).first->second.spoils.front();
  spoiled.from = std::min(spoiled.from, loss.from);
  spoiled.until = spoiled.until && loss.until ? std::max(spoiled.until, loss.until) : std::nullopt;
}

Damage& Checker::note_damage(PackId pack, std::string what) {
  return damaged_.try_emplace(pack, Damage{pack_key(pack), std::move(what)}).first->second;
}

CheckReport Checker::report() const {
  CheckReport report = report_;
  for (const auto& [object, damage] : lost_) report.damage.push_back(damage);
  for (const auto& [pack, damage] : damaged_) report.damage.push_back(damage);
  return report;
}

}  // namespace varve
