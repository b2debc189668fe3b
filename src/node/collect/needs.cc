// The part of Needs that reads timelines and sheets, and enters packs. The proof is in needs_proof.cc.
#include "node/collect/needs.h"

#include "node/collect/damage.h"
#include "node/collect/hollow.h"
#include "node/collect/ledger_store.h"
#include "node/collect/mark.h"
#include "node/collect/overtaken.h"

namespace varve {
namespace {

constexpr size_t kLongMarksAtOnce = 8;
constexpr size_t kMarksForHelper = 3;
constexpr size_t kSummariesAtOnce = 16;

}  // namespace

Task<> Needs::mark(const Roots& roots) {
  co_await for_each_history(roots, true);
  ledger_.root.sheets = sheets_;
  co_await enter_packs();
  co_await accept_losses();
}

Task<> Needs::mark_again(const Roots& roots) {
  first_unsheeted_ = std::exchange(unsheeted_, unsheeted_.fresh());
  co_await for_each_history(roots, false);
  co_await enter_packs();
  Marks named = unsheeted_.fresh();
  co_await offload(Pool::kCompute, [&] { named.add_some(unsheeted_, candidates_); });
  co_await trace(std::move(named));
}

ObjectSet Needs::objects() const {
  ObjectSet needed = ledger_.table.packs();
  needed -= candidates_;
  needed += traced_.packs();
  needed += named_packs_;
  return needed += timeline_objects_;
}

ObjectSet Needs::unread() const {
  ObjectSet unread = lost_;
  for (const auto& [pack, why] : undescribed_) unread.add(pack);
  return unread;
}

std::map<GroupId, Needs::History> Needs::unmarked_histories(const Roots& roots) {
  std::map<GroupId, History> histories;
  const auto is_new = [&](const GroupInfo& group, const Timeline& timeline) {
    if (!marked_.emplace(encode(std::pair(group.id, timeline)).text()).second) return false;
    histories[group.id].name = group.name;
    return true;
  };
  for (const auto& [group, timeline] : roots.pinned) {
    if (is_new(group, timeline)) histories[group.id].pinned.push_back(timeline);
  }
  for (const Catalogue& catalogue : roots.catalogues) {
    if (catalogue.deleted) continue;
    if (is_new(catalogue.group, catalogue.timeline) || histories.contains(catalogue.group.id))
      histories[catalogue.group.id].committed = catalogue.timeline;
  }
  return histories;
}

std::vector<Timeline> Needs::marked_timelines() const {
  std::vector<Timeline> timelines;
  for (const std::string& encoded : marked_)
    timelines.push_back(decode<std::pair<GroupId, Timeline>>(Bytes(encoded)).second);
  return timelines;
}

Task<> Needs::for_each_history(const Roots& roots, bool is_first) {
  known_damage_ = co_await load_damage(parts_.kv);
  const std::map<GroupId, History> histories = unmarked_histories(roots);
  const size_t most = std::max(kLongMarksAtOnce, kMarksForHelper * helpers_.size()) * kCostOfLongMark;
  Semaphore room{most};
  auto next = histories.begin();
  co_await parallel_for(histories.size(), most, [&](size_t turn) -> Task<> {
    const auto& entry = *next++;
    const History& history = entry.second;
    const auto permit =
        co_await room.acquire(history.committed ? cost_of_marking(*history.committed) : kCostOfLongMark);
    if (is_first) co_await mark_history(entry.first, history, turn);
    if (!is_first) co_await mark_news(entry.first, history, turn);
  });
}

// Returns the timeline's sheets.
Task<std::vector<SheetRef>> Needs::mark_with_sheets(const History& history, SheetsRequest request,
                                                    size_t turn, Counts& counts) {
  request.batch = ledger_.batch();
  request.seed = seed_;
  for (bool had_sheets = true;; had_sheets = false) {
    std::vector<SheetRef> sheets = (co_await ask(history, request, turn, counts)).sheets;
    if (co_await read_summaries(sheets, counts)) co_return sheets;
    if (!had_sheets) throw Overtaken();
    request.sheets.clear();
  }
}

// A pin may be older than a sheet, which then lacks what only the pin retains. Such a pin gets sheets of its
// own, so that the group's go on following its retention.
Task<> Needs::mark_history(GroupId group, const History& history, size_t turn) {
  const auto& known = ledger_.root.sheets;
  const std::vector<SheetRef> before = known.contains(group) ? known.at(group) : std::vector<SheetRef>();
  Counts counts;
  if (history.committed) {
    SheetsRequest request{.timeline = *history.committed,
                          .sheets = before,
                          .upkeep = settings_.upkeep,
                          .scrubs = settings_.scrubs_timeline && settings_.scrubs_timeline(group)};
    std::vector<SheetRef> sheets = co_await mark_with_sheets(history, std::move(request), turn, counts);
    sheets_[group] = std::move(sheets);
    marked_until_[group] = {history.committed->end.position, history.committed->open.base.mark.position};
  }
  for (const Timeline& timeline : history.pinned) {
    const auto holds = [&](const SheetRef& sheet) { return sheet.holds_for(timeline); };
    if (history.committed && std::ranges::all_of(sheets_.at(group), holds)) {
      co_await ask(history, {.timeline = timeline, .sheets = sheets_.at(group), .seed = seed_}, turn, counts);
      continue;
    }
    const GroupId own{checksum(encode(std::pair(group, timeline)))};
    SheetsRequest request{.timeline = timeline, .upkeep = settings_.upkeep};
    request.sheets = known.contains(own)
                         ? known.at(own)
                         : std::vector(before.begin(), std::ranges::find_if_not(before, holds));
    std::vector<SheetRef> sheets = co_await mark_with_sheets(history, std::move(request), turn, counts);
    sheets_[own] = std::move(sheets);
  }
  co_await add_counts(history.name, std::move(counts));
}

// Each commit since the first mark was derived from the catalogue that it saw, and each pin is of one of
// those.
Task<> Needs::mark_news(GroupId group, const History& history, size_t turn) {
  std::vector<Timeline> timelines = history.pinned;
  if (history.committed) timelines.push_back(*history.committed);
  const auto [until, spans_until] = marked_until_[group];
  Counts counts;
  for (Timeline& timeline : timelines) {
    SheetsRequest request{.timeline = std::move(timeline),
                          .seed = seed_,
                          .marked_until = until,
                          .marked_spans_until = spans_until};
    co_await ask(history, std::move(request), turn, counts);
  }
  co_await add_counts(history.name, std::move(counts));
}

namespace {

// Returns its packs.
ObjectSet append_counts(const SheetSummary& summary, std::vector<std::pair<PackId, uint32_t>>& counts) {
  ObjectSet packs(summary.packs);
  size_t next = 0;
  for (const uint64_t writer : packs.writers()) {
    for (const PackId pack : packs.of_writer(writer)) counts.emplace_back(pack, summary.counts.at(next++));
  }
  return packs;
}

}  // namespace

Task<Sheeted> Needs::ask(const History& history, SheetsRequest request, size_t turn, Counts& counts) {
  Sheeted sheeted;
  try {
    sheeted = co_await helpers_.ask(turn, std::move(request), std::bind_front(answer_sheets, parts_.bucket));
  } catch (const Error& error) {
    throw Error(error.code(), "nothing was collected, as the history of {} cannot be marked: {}",
                history.name, error.what());
  }
  for (const auto& [object, what] : sheeted.rest.lost)
    losses_.emplace(object, Damage{timeline_key(object), what});
  const auto alone = co_await adding_.acquire();
  co_await offload(Pool::kCompute, [&] {
    Marks rest(kMarksInReply * 2, seed_);
    rest.add(sheeted.rest.marks);
    named_packs_ += append_counts(summarise(rest), counts);
    timeline_objects_ += rest.objects();
    unsheeted_.add(rest);
  });
  co_return sheeted;
}

Task<bool> Needs::read_summaries(const std::vector<SheetRef>& sheets, Counts& counts) {
  std::vector<std::optional<SheetSummary>> summaries(sheets.size());
  co_await parallel_for(sheets.size(), kSummariesAtOnce, [&](size_t index) -> Task<> {
    summaries[index] = co_await get_ledger_object<SheetSummary>(parts_.bucket, sheets[index].key);
  });
  if (!std::ranges::all_of(summaries, &std::optional<SheetSummary>::has_value)) co_return false;
  const auto alone = co_await adding_.acquire();
  co_await offload(Pool::kCompute, [&] {
    for (const auto& summary : summaries) {
      named_packs_ += append_counts(summary.value(), counts);
      timeline_objects_ += ObjectSet(summary.value().objects);
    }
  });
  co_return true;
}

// A group's writes in a pack belong to one sheet. Another that names the pack only repeats some of them.
Task<> Needs::add_counts(std::string group, Counts counts) {
  co_await offload(Pool::kCompute, [&] { std::ranges::sort(counts); });
  const auto alone = co_await adding_.acquire();
  co_await offload(Pool::kCompute, [&] {
    for (size_t index = 0; index < counts.size(); ++index) {
      const auto [pack, cells] = counts[index];
      if (index + 1 < counts.size() && counts[index + 1].first == pack) continue;
      if (ledger_.table.packs().contains(pack)) {
        charge(group, pack, cells);
      } else {
        counts_of_new_[group].emplace_back(pack, cells);
      }
    }
  });
}

void Needs::charge(const std::string& group, PackId pack, uint32_t cells) {
  ledger_.table.count(pack, cells);
  if (const PackFacts* facts = ledger_.table.find(pack); facts != nullptr && facts->held > 0)
    charges_[group] += static_cast<double>(facts->size) * std::min(cells, facts->held) / facts->held;
}

std::map<std::string, uint64_t> Needs::shares_of(uint64_t bytes) const {
  double total = 0;
  for (const auto& [group, charge] : charges_) total += charge;
  std::map<std::string, uint64_t> shares;
  for (const auto& [group, charge] : charges_)
    shares[group] = static_cast<uint64_t>(static_cast<double>(bytes) * charge / std::max(total, 1.0));
  return shares;
}

// The bases of each new pack are entered too, and theirs. One that is absent may have been swept, or may come
// back. It gets an entry like any other, and loses that only once it is proved not to be needed.
Task<> Needs::enter_packs() {
  PackTable& table = ledger_.table;
  ObjectSet wanted = named_packs_;
  for (const auto& [object, damage] : known_damage_) {
    if (damage.key == pack_key(object)) wanted.add(object);
  }
  wanted -= table.packs();
  wanted.remove(kLostPack);
  co_await offload(Pool::kCompute, [&] {
    table.for_each([&](PackId pack, const PackFacts& facts, uint32_t, bool) {
      if (facts.is_unreadable) wanted.add(pack);
    });
  });
  undescribed_.clear();
  ObjectSet asked;
  while (wanted.size() > 0) {
    asked += wanted;
    const Described described = co_await describe(std::move(wanted));
    for (const auto& [pack, why] : described.unreadable) {
      undescribed_.emplace(pack, why);
      if (table.find(pack) == nullptr) table.enter(pack, {{.is_unreadable = true}});
    }
    wanted = ObjectSet(described.bases);
    wanted -= table.packs();
    wanted -= asked;
  }
  co_await offload(Pool::kCompute, [&] {
    for (const auto& [group, counts] : std::exchange(counts_of_new_, {})) {
      for (const auto& [pack, cells] : counts) charge(group, pack, cells);
    }
  });
}

// Enters those that can be read.
Task<Described> Needs::describe(ObjectSet packs) {
  const size_t share = std::min<size_t>(packs.size() / helpers_.size() + 1, parts_.options.packs_in_share);
  const std::vector<ObjectSet> shares = co_await offload(Pool::kCompute, [&] { return packs.split(share); });
  Described all;
  ObjectSet bases;
  size_t taken = 0;
  co_await parallel_for(helpers_.size(), helpers_.size(), [&](size_t helper) -> Task<> {
    while (taken < shares.size()) {
      DescribeRequest request{shares[taken++].encode()};
      Described some =
          co_await helpers_.ask(helper, std::move(request), std::bind_front(answer_describe, parts_.bucket));
      for (const auto& [pack, description] : some.packs) ledger_.table.enter(pack, description);
      all.unreadable.merge(some.unreadable);
      bases += ObjectSet(some.bases);
    }
  });
  all.bases = bases.encode();
  co_return all;
}

}  // namespace varve
