// How Needs finds the needed parts of the candidates, and what it does about needed objects that are lost.
#include "node/collect/damage.h"
#include "node/collect/dispensable.h"
#include "node/collect/hollow.h"
#include "node/collect/ledger_store.h"
#include "node/collect/mark.h"
#include "node/collect/needs.h"
#include "node/collect/pace.h"
#include "node/collect/trace.h"

namespace varve {
namespace {

constexpr size_t kMaxLosses = 1000;
constexpr size_t kSheetsAtOnce = 32;
constexpr size_t kPiecesAtOnce = 32 * kMiB;  // Each takes up to four bytes of a sheet.

}  // namespace

Task<> Needs::examine(ObjectSet candidates) {
  candidates_ = std::move(candidates);
  Marks named = co_await read_cells(candidates_);
  co_await trace(std::move(named));
}

Task<Marks> Needs::read_cells(const ObjectSet& packs) {
  Marks named = unsheeted_.fresh();
  co_await offload(Pool::kCompute, [&] {
    for (const Marks* marks : {&first_unsheeted_, &unsheeted_}) named.add_some(*marks, packs);
  });
  // The summaries have shown that no sheet names the others.
  ObjectSet wanted = packs;
  wanted &= named_packs_;
  std::vector<std::pair<GroupId, const SheetRef*>> sheets;
  for (const auto& [group, all] : sheets_) {
    for (const SheetRef& sheet : all) {
      if (std::ranges::any_of(sheet.packs, [&](SerialRun run) { return wanted.intersects(run); }))
        sheets.emplace_back(group, &sheet);
    }
  }
  Semaphore room{kPiecesAtOnce};
  co_await parallel_for(sheets.size(), kSheetsAtOnce, [&](size_t index) -> Task<> {
    const auto permit = co_await room.acquire(sheets[index].second->pieces);
    const auto cells =
        co_await get_ledger_object<EncodedMarks>(parts_.bucket, sheets[index].second->cells_key());
    if (!cells) {
      ledger_.root.sheets.erase(sheets[index].first);
      is_exact_ = false;
    }
    const auto alone = co_await adding_.acquire();
    co_await offload(Pool::kCompute, [&] {
      if (cells) named.add_some(*cells, wanted);
      if (!cells) named.add_whole(wanted);
    });
  });
  co_return named;
}

Task<Trace> Needs::follow(Marks named, TraceOptions options) {
  options.ask = [&](TraceRequest request, size_t helper) -> Task<Traced> {
    if (auto traced = co_await upkeep_node_.ask(request)) co_return *std::move(traced);
    co_return co_await helpers_.ask(helper, std::move(request),
                                    std::bind_front(answer_trace, parts_.bucket, parts_.options.read_memory));
  };
  options.helpers = helpers_.size();
  options.packs_in_share = parts_.options.packs_in_share;
  FrameSource frames(parts_.bucket, parts_.options.read_memory, Urgency::kData);
  Trace trace = co_await trace_bases(parts_.bucket, frames, std::move(named), std::move(options));
  downloaded_bytes_ += trace.opened_bytes;
  co_return trace;
}

// Every other pack that may copy from a candidate counts as wholly needed.
Task<> Needs::trace(Marks named) {
  ObjectSet sources = co_await offload(Pool::kCompute, [&] { return ledger_.table.leaning_on(candidates_); });
  ObjectSet others = sources;
  others -= candidates_;
  others -= traced_whole_;
  traced_whole_ += others;
  named.add_whole(others);
  named.add_whole(unread_by_pieces_);  // A new piece may share a cell that has been followed.

  TraceOptions options{TraceScope{candidates_, std::move(sources)}, std::exchange(followed_, {}),
                       settings_.looks_inside_packs ? kMaxOpenedBytes : 0};
  Trace trace = co_await follow(std::move(named), std::move(options));
  followed_ = std::move(trace.followed);
  co_await offload(Pool::kCompute, [&] { traced_.add(trace.needed); });
  for (const auto& [pack, why] : undescribed_) {
    const bool is_unexamined = !candidates_.contains(pack) && !swept_.contains(pack);
    if (named_packs_.contains(pack) || traced_.contains(pack) || is_unexamined)
      trace.unreadable.emplace(pack, why);
  }
  co_await find_lost_packs(trace.unreadable);
  co_await accept_losses();
}

// The bases of a pack whose directory cannot be read are unknown.
Task<> Needs::find_lost_packs(const std::map<PackId, std::string>& unreadable) {
  ObjectSet packs;
  for (const auto& [pack, why] : unreadable) packs.add(pack);
  packs -= lost_;
  if (packs.size() == 0) co_return;
  co_await condemned_.refresh();
  ObjectSet absent_bases;
  co_await for_each_object(packs, 64, [&](PackId pack) -> Task<> {
    const bool is_known_to_spoil = known_damage_.contains(pack) && !known_damage_.at(pack).spoils.empty();
    if (!named_packs_.contains(pack) && !is_known_to_spoil && co_await is_pack_absent(parts_.bucket, pack)) {
      absent_bases.add(pack);
      co_return;
    }
    try {
      co_await fetch_tail(parts_.bucket, pack, Urgency::kBackground);
    } catch (const PackError& error) {
      losses_.emplace(pack, Damage{pack_key(pack), error.what()});
      ledger_.table.find(pack)->is_unreadable = true;
      co_return;
    }
    throw Error(ErrorCode::kUnavailable, "nothing was collected, as {} came and went: try again",
                pack_key(pack));
  });
  if (absent_bases.size() > 0) co_await judge_absent_bases(std::move(absent_bases));
}

// Directories rightly name bases that were swept, or that no commit ever needed, and the trace so far may
// have counted dead bytes as needed. So it follows every copy that can lead to these, from the retained
// points. What that does not reach was swept, or may be. The rest is lost, unless every piece reads without
// it.
Task<> Needs::judge_absent_bases(ObjectSet absent) {
  TraceScope scope{.bases = absent};
  co_await offload(Pool::kCompute, [&] {
    for (int depth = 0; depth < kMaxDepth; ++depth) {
      scope.sources = ledger_.table.leaning_on(scope.bases);
      scope.bases += scope.sources;
    }
  });
  Marks named = co_await read_cells(scope.bases);
  TraceOptions options{.scope = std::move(scope), .max_opened_bytes = UINT64_MAX};
  const Trace exact = co_await follow(std::move(named), std::move(options));
  ObjectSet lost = exact.needed.packs();
  lost &= absent;
  for (const auto& [pack, why] : exact.unreadable) lost.add(pack);
  for (const ObjectSet* packs : {&absent, &lost}) {
    for (const uint64_t writer : packs->writers()) {
      for (const PackId pack : packs->of_writer(writer)) ledger_.table.find(pack)->is_unreadable = true;
    }
  }
  if (lost.size() > 0 &&
      co_await are_dispensable(parts_.bucket, parts_.options.read_memory, marked_timelines(), lost)) {
    unread_by_pieces_ += std::exchange(lost, {});
  }
  lost_ += lost;
  traced_.add_whole(lost);
  for (const uint64_t writer : lost.writers()) {
    for (const PackId pack : lost.of_writer(writer)) {
      if (known_damage_.contains(pack)) continue;
      if (absent.contains(pack) && !condemned_.objects().contains(pack)) {
        losses_.emplace(pack, Damage{pack_key(pack), PackError(pack, "it is missing from the store").what()});
      } else {
        unrecorded_.add(pack);
      }
    }
  }
  absent -= lost;
  swept_ += absent;
  traced_.take(absent, 0);
}

// A new loss may be a passing fault, so it is recorded and ends this collection. One that was known calls for
// a hold. After a disaster there are too many to record, and nothing is collected. What is condemned may have
// been swept while this collector was paused, so only a check may record that.
Task<> Needs::accept_losses() {
  std::string news;
  size_t recorded = known_damage_.size();
  if (!losses_.empty()) co_await condemned_.refresh();
  for (const auto& [object, damage] : std::exchange(losses_, {})) {
    lost_.add(object);
    if (known_damage_.contains(object)) continue;
    news = damage.what;
    if (settings_.records_damage && !condemned_.objects().contains(object) && ++recorded <= kMaxLosses)
      co_await save_damage(parts_.kv, object, damage, {});
  }
  if (!news.empty()) throw Error(ErrorCode::kDamaged, "nothing was collected: {}; run `varve check`", news);
}

}  // namespace varve
