#include "node/collect/cluster_check.h"

#include <spdlog/spdlog.h>

#include "node/catalogue/condemned.h"
#include "node/collect/checker.h"
#include "node/collect/damage.h"
#include "node/collect/heal.h"
#include "node/collect/old_checkpoints.h"
#include "node/collect/rebuild.h"
#include "node/collect/roots.h"
#include "node/collect/salvaged_pack.h"
#include "node/collect/versions.h"

namespace varve {
namespace {

constexpr size_t kGroupsAtOnce = 32;  // Each is a few round trips.
constexpr int kMaxRounds = 10;        // A page hides segments, those hide packs, and packs hide their bases.
constexpr Duration kPatience = 15s;

void take_end(const Damage& earlier, SpoiledPoints& spoiled) {
  const auto same = std::ranges::find(earlier.spoils, spoiled.group, &SpoiledPoints::group);
  if (same == earlier.spoils.end()) return;
  spoiled.until = same->until;
  spoiled.whole_at = same->whole_at;
}

class ClusterCheck {
 public:
  // With `after_repair`, an object has just been made readable again.
  ClusterCheck(const Collector::Parts& parts, ClusterClient& cluster, bool after_repair, std::string& doing)
      : parts_(parts),
        cluster_(cluster),
        after_repair_(after_repair),
        condemned_(parts.kv),
        doing_(doing),
        helpers_(cluster, parts.directory.addresses()),
        checker_(parts.bucket, parts.options.read_memory, doing, helpers_) {}

  Task<CheckReport> run(std::string only, bool read_data, std::set<PackId> suspects) {
    doing_ = "reading catalogues";
    co_await enrol(parts_.kv, parts_.bucket, co_await confirm_ownership(parts_.kv, parts_.bucket), {});
    std::vector<std::string> groups = {only};
    if (only.empty()) {
      groups.clear();
      for (const GroupInfo& group : co_await load_all<GroupInfo>(parts_.kv, group_key("")))
        groups.push_back(group.name);
    }
    co_await condemned_.refresh();
    renewals_.spawn(
        repeat("renewing pins", kPinLifetime / 10, [this] { return for_each_pin<RenewPinRequest>(); }));
    co_await parallel_for(groups.size(), kCataloguesForHelper * helpers_.size(),
                          [&](size_t index) { return pin(groups[index], only.empty(), index); });
    std::ranges::sort(catalogues_, {}, [](const Catalogue& catalogue) { return catalogue.group.name; });

    const auto known = co_await load_damage(parts_.kv);
    for (const auto& [object, damage] : known) suspects.insert(object);
    co_await checker_.run(catalogues_, read_data, std::move(suspects),
                          co_await load_packs_with_kept_versions(parts_.kv));
    co_await act(known, only.empty());
    const auto recorded = co_await load_damage(parts_.kv);
    co_await parallel_for(catalogues_.size(), kGroupsAtOnce, [&](size_t index) -> Task<> {
      const Catalogue& catalogue = catalogues_[index];
      if (spoiled_by(recorded, catalogue.group.name).stretches != catalogue.spoiled)
        co_await publish_spoiled(cluster_, catalogue.group.name);
    });
    CheckReport report = checker_.report();
    report.damage.insert(report.damage.end(), damaged_catalogues_.begin(), damaged_catalogues_.end());
    co_return report;
  }

  // What it has made readable may name more that is damaged.
  bool has_uncovered_more() const { return has_uncovered_more_; }

  // Until a pack was condemned, commits that this check has not seen may have begun to lean on it.
  bool was_overtaken() const { return was_overtaken_; }

  Task<> unpin() {
    renewals_.cancel();
    co_await for_each_pin<ReleasePinRequest>();
  }

 private:
  template <class Request>
  Task<> for_each_pin() {
    co_await parallel_for(pins_.size(), kGroupsAtOnce, [&](size_t index) -> Task<> {
      co_await cluster_.call_any(Request{pins_[index]}, kPatience);
    });
  }

  // It also makes sure that a reader of the store alone finds the group.
  Task<> pin(std::string group, bool may_be_gone, size_t turn) {
    const PinId pin{runtime().random() | 1};
    Catalogue catalogue;
    try {
      catalogue = co_await cluster_.call_any(CatalogueRequest{group, pin}, kPatience);
    } catch (const Error& error) {
      if (error.code() == ErrorCode::kNotFound && may_be_gone) co_return;
      throw;
    }
    pins_.push_back(pin);
    catalogues_.push_back(catalogue);
    // The committed one may be on its way, so only what came before it can be said to be lost.
    const Series::Survey stored = co_await secure_catalogue(parts_.kv, parts_.bucket, group, helpers_, turn);
    const uint64_t readable = stored.readable ? stored.readable->sequence : 0;
    const bool has_predecessor = catalogue.sequence % kEraLength > 1;
    const bool lacks_copy = stored.readable && stored.readable->later == Series::Later::kPossible;
    if (readable < stored.highest || (has_predecessor && (lacks_copy || readable + 1 < catalogue.sequence))) {
      damaged_catalogues_.push_back(
          {.key = catalogue_series(parts_.bucket, group).folder(),
           .what = fmt::format("the newest catalogue of {} is damaged or missing", group),
           .cure = "It was stored again from etcd, so no point is spoiled."});
    }
  }

  Task<> act(const std::map<PackId, Damage>& known, bool covers_all) {
    doing_ = "healing";
    ObjectSet unusable;
    for (const PackId pack : checker_.unreadable_packs()) unusable.add(pack);
    for (const auto& [pack, damage] : checker_.damaged_packs()) {
      unusable.add(pack);
      was_overtaken_ = was_overtaken_ || !condemned_.objects().contains(pack);
    }
    co_await condemned_.add(std::move(unusable));
    for (const auto& [object, damage] : known) after_repair_ = after_repair_ || is_back(object);
    const std::vector<std::string> checked = checker_.report().groups;
    const auto save = [&](PackId object, Damage damage) {
      damage.is_checked = covers_all && !was_overtaken_;
      return save_damage(parts_.kv, object, std::move(damage), checked);
    };
    std::map<std::string, SpoiledPoints> mended;
    for (auto& [object, damage] : checker_.lost_timeline_objects()) {
      spdlog::error("{}", damage.what);
      if (co_await cure(object, damage, known)) continue;
      SpoiledPoints& spoiled = damage.spoils.front();
      if (!spoiled.until) {
        const auto [outcome, is_first] = mended.try_emplace(spoiled.group, spoiled);
        if (is_first) co_await heal_timeline(cluster_, outcome->second);
        has_uncovered_more_ = has_uncovered_more_ || !outcome->second.is_unhealed;
        outcome->second.from = spoiled.from;
        spoiled = outcome->second;
      }
      co_await save(object, damage);
    }
    std::set<PackId> cured;
    for (auto& [pack, damage] : checker_.damaged_packs()) {
      spdlog::error("{}", damage.what);
      if (co_await cure(pack, damage, known)) cured.insert(pack);
    }
    co_await replacements_.wait();
    for (const PackId pack : cured) {
      if (replacements_.has_begun(pack)) co_await clear_damage(parts_.kv, pack);
    }
    for (auto& [pack, damage] : checker_.damaged_packs()) {
      if (cured.contains(pack)) continue;
      for (SpoiledPoints& spoiled : damage.spoils) {
        // An end that was found earlier holds, unless what was lost then hid more that needs this pack.
        if (known.contains(pack) && !after_repair_) take_end(known.at(pack), spoiled);
        co_await heal_pack(cluster_, checker_, pack, spoiled);
        co_await except_stand_ins(pack, spoiled, known);
      }
      co_await save(pack, damage);
    }
    for (const auto& [object, damage] : known) {
      if (is_back(object) || (object == kLostPack && covers_all && is_sound(object))) {
        co_await clear_damage(parts_.kv, object);
      } else if (is_sound(object)) {
        co_await save(object, {damage.key, damage.what});
      }
    }
  }

  // So that they are listed as restorable.
  Task<> except_stand_ins(PackId pack, SpoiledPoints& spoiled, const std::map<PackId, Damage>& known) {
    const auto name_of = [](const Catalogue& catalogue) { return catalogue.group.name; };
    const Timeline& timeline = std::ranges::find(catalogues_, spoiled.group, name_of)->timeline;
    for (const auto& [object, damage] : known) {
      for (const auto& [group, moment] : damage.stand_ins) {
        if (group == spoiled.group && !co_await checker_.may_need(timeline, moment, pack))
          spoiled.except.insert(moment);
      }
    }
  }

  bool is_sound(PackId object) {
    return !checker_.damaged_packs().contains(object) && !checker_.unreadable_packs().contains(object) &&
           !checker_.lost_timeline_objects().contains(object);
  }
  bool is_back(PackId object) { return is_sound(object) && checker_.needed().contains(object); }

  // Stores the object again, if the cluster still has what that takes. Each check tries, since a node that
  // has it may have been away.
  Task<bool> cure(PackId id, Damage& damage, const std::map<PackId, Damage>& known) {
    if (id == kLostPack) co_return co_await link(damage);
    const auto put_back = [&]() -> Task<bool> {
      co_return !checker_.has_wrong_piece(id) && co_await put_back_from_nodes(parts_, damage.key);
    };
    // A node has only a pack's first version, whose bases may be gone once there has been a later one.
    const bool has_later_versions = co_await last_version(parts_.kv, id) > 0;
    bool is_put_back = !has_later_versions && co_await put_back();
    const bool is_rebuilt = !is_put_back && damage.key == pack_key(id) && co_await rebuild(id, known);
    if (has_later_versions && !is_rebuilt) is_put_back = co_await put_back();
    if (!is_put_back && !is_rebuilt) co_return false;
    damage.cure = fmt::format("It was stored again from {}, so no point is spoiled.",
                              is_rebuilt ? "the journals" : "a node's copy");
    damage.spoils.clear();
    has_uncovered_more_ = true;
    if (!replacements_.has_begun(id)) co_await clear_damage(parts_.kv, id);
    co_return true;
  }

  // The next round says what is still lost.
  Task<bool> link(Damage& damage) {
    bool has_linked = false;
    for (const Catalogue& catalogue : catalogues_) {
      if (co_await link_old_checkpoints(parts_, cluster_, catalogue.group.name) == Linking::kFoundSome)
        has_linked = true;
    }
    if (!has_linked) co_return false;
    damage.cure = "They were found again in the history before, so no point is spoiled.";
    damage.spoils.clear();
    has_uncovered_more_ = true;
    co_return true;
  }

  Task<OtherLosses> survey_losses(const std::map<PackId, Damage>& known) {
    ObjectSet packs;
    for (const PackId pack : checker_.unreadable_packs()) packs.add(pack);
    for (const auto& [pack, damage] : checker_.damaged_packs()) packs.add(pack);
    const Roots roots = co_await load_roots(parts_.kv);
    OtherLosses losses;
    losses.salvageable = co_await find_salvageable(parts_, roots.catalogues, std::move(packs));
    for (const auto& [object, damage] : known) {
      if (damage.is_checked) losses.long_lost.add(object);
    }
    co_return losses;
  }

  Task<bool> rebuild(PackId pack, const std::map<PackId, Damage>& known) {
    if (!losses_) losses_ = co_await survey_losses(known);
    if (!rebuilt_.contains(pack) && losses_->salvageable.contains(pack)) {
      const ObjectSet stored = co_await rebuild_from_journals(parts_, pack, *losses_, replacements_);
      rebuilt_ += stored;
    }
    co_return rebuilt_.contains(pack);
  }

  const Collector::Parts& parts_;
  ClusterClient& cluster_;
  bool after_repair_;
  Condemned condemned_;
  std::string& doing_;
  Helpers helpers_;
  Checker checker_;
  std::vector<Catalogue> catalogues_;
  std::vector<Damage> damaged_catalogues_;
  std::optional<OtherLosses> losses_;
  ObjectSet rebuilt_;
  Replacements replacements_{parts_.bucket};
  bool has_uncovered_more_ = false;
  bool was_overtaken_ = false;
  std::vector<PinId> pins_;
  Scope renewals_;
};

// An earlier round's account of an object says what was done about it, so it stands unless it fell short.
void add_earlier(CheckReport& report, const std::vector<Damage>& earlier) {
  std::vector<Damage> all = earlier;
  for (Damage& damage : report.damage) {
    const auto same = std::ranges::find(all, damage.key, &Damage::key);
    if (same == all.end()) {
      all.push_back(std::move(damage));
    } else if (same->spoils.size() < damage.spoils.size() ||
               std::ranges::any_of(same->spoils, &SpoiledPoints::is_unhealed)) {
      *same = std::move(damage);
    }
  }
  report.damage = std::move(all);
}

}  // namespace

Task<CheckReport> check_and_heal(const Collector::Parts& parts, ClusterClient& cluster, std::string group,
                                 bool read_data, std::set<PackId> suspects, std::string& doing) {
  std::vector<Damage> earlier;
  uint64_t read_bytes = 0;
  bool after_repair = false;
  for (int round = 1;; ++round) {
    ClusterCheck check(parts, cluster, after_repair, doing);
    const Promise<CheckReport> outcome;
    co_await deliver(check.run(group, read_data && (round == 1 || after_repair), suspects), outcome);
    try {
      co_await check.unpin();
    } catch (const Error& error) {
      spdlog::warn("the pins of a check are left to expire: {}", error.what());
    }
    CheckReport report = co_await outcome.get();
    add_earlier(report, earlier);
    report.read_bytes = read_bytes = std::max(read_bytes, report.read_bytes);
    after_repair = check.has_uncovered_more();
    if ((!after_repair && !check.was_overtaken()) || round == kMaxRounds) co_return report;
    earlier = std::move(report.damage);
  }
}

}  // namespace varve
