#include "node/collect/candidates.h"

#include <algorithm>

#include "stored/pack/pack_file.h"

namespace varve {
namespace {

// A pack is stored again once at most this share of it is needed. The first time costs it its use as a base.
// It has few versions, so the last ones wait for more to gain. The very last is kept for healing.
constexpr std::array<double, kMaxPackVersion - 1> kWorthHollowing = {0.75, 0.85, 0.85, 0.7, 0.5, 0.25};
constexpr uint64_t kLeastGain = 16 * kKiB;

// A smaller loss since a pack was examined would change little.
constexpr uint32_t kExaminationsInLife = 32;

// They take memory only as keys to delete.
constexpr size_t kMostUnnamed = 1'000'000;

// Added to PackFacts::examined if only the prices kept the pack from being hollowed. It is stored.
constexpr uint32_t kTooDear = 1U << 31;

double share_of(const PackFacts& facts, uint32_t named) {
  return static_cast<double>(named) / std::max<uint32_t>(facts.held, 1);
}

bool has_changed(const PackFacts& facts, uint32_t named, const Economy& economy) {
  if ((facts.examined & kTooDear) != 0 && economy.prices == kFreeStore) return true;
  const uint32_t examined = facts.examined & ~kTooDear;
  if (named == 0) return examined != 0 || facts.is_unreadable;
  return named < examined && examined - named > facts.held / kExaminationsInLife;
}

class Chooser {
 public:
  Chooser(PackTable& table, const CandidateRules& rules) : table_(table), rules_(rules) {}

  Candidates run() {
    take_changed();
    ObjectSet last = chosen_.packs;
    for (int depth = 0; depth < kMaxDepth && last.size() > 0; ++depth)
      last = take_neighbours(table_.reached_by(last), true);
    last = chosen_.packs;
    for (int depth = 0; depth < kMaxDepth && last.size() > 0; ++depth)
      last = take_neighbours(table_.leaning_on(last), false);
    return std::move(chosen_);
  }

 private:
  void take_changed() {
    std::vector<std::pair<float, PackId>> changed;
    const double sparse_share = std::min(kWorthHollowing[0], rules_.economy.highest_share());
    table_.for_each([&](PackId pack, const PackFacts& facts, uint32_t named, bool has_bases) {
      const double share = share_of(facts, named);
      if (share >= 1 || rules_.is_open(pack)) return;
      partly_named_.add(pack);
      const bool pays = pays_to_hollow(facts, share, rules_.economy);
      if (share > sparse_share && !pays) return;
      sparse_.add(pack);
      const bool matters = named == 0 || (rules_.looks_inside && (has_bases || pays));
      if (matters &&
          (has_changed(facts, named, rules_.economy) || (facts.pays && !rules_.queued.contains(pack))))
        changed.emplace_back(share, pack);
    });
    std::ranges::sort(changed);
    for (const auto& [share, pack] : changed) {
      // The other half is for their neighbours.
      if (!take(pack, rules_.most_sparse / 2)) chosen_.has_more = true;
    }
  }

  bool take(PackId pack, size_t most_sparse) {
    const bool is_named = table_.named(pack) > 0;
    size_t& taken = is_named ? named_ : unnamed_;
    if (taken >= (is_named ? most_sparse : kMostUnnamed)) return false;
    ++taken;
    return chosen_.packs.add(pack);
  }

  // With `are_bases`, less of them may be needed now, so any that are left out must get their turn later.
  ObjectSet take_neighbours(ObjectSet packs, bool are_bases) {
    packs &= are_bases ? sparse_ : partly_named_;
    packs -= chosen_.packs;
    ObjectSet taken;
    for (const uint64_t writer : packs.writers()) {
      for (const PackId pack : packs.of_writer(writer)) {
        if (are_bases) table_.find(pack)->examined = kNotExamined;
        if (take(pack, rules_.most_sparse)) taken.add(pack);
      }
    }
    return taken;
  }

  PackTable& table_;
  const CandidateRules& rules_;
  ObjectSet partly_named_;
  ObjectSet sparse_;
  Candidates chosen_;
  size_t named_ = 0;
  size_t unnamed_ = 0;
};

}  // namespace

bool pays_to_hollow(const PackFacts& facts, double share, const Economy& economy) {
  return facts.version < kWorthHollowing.size() && !facts.is_unreadable &&
         share <= kWorthHollowing.at(facts.version) && (1 - share) * facts.size >= kLeastGain &&
         economy.pays(share, facts.size);
}

void note_examined(PackFacts& facts, uint32_t named, double share, const Economy& economy) {
  facts.pays = pays_to_hollow(facts, share, economy);
  facts.examined = named | (!facts.pays && pays_to_hollow(facts, share, Economy()) ? kTooDear : 0);
}

Candidates choose_candidates(PackTable& table, const CandidateRules& rules) {
  return Chooser(table, rules).run();
}

void forget_dead(PackTable& table, const ObjectSet& dead, const ObjectSet& examined) {
  ObjectSet bases = table.reached_by(dead);
  table.remove(dead);
  bases &= table.packs();
  bases -= examined;
  for (const uint64_t writer : bases.writers()) {
    for (const PackId pack : bases.of_writer(writer)) table.find(pack)->examined = kNotExamined;
  }
}

}  // namespace varve
