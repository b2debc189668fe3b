#include "stored/pack/other_versions.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/runtime/scope.h"
#include "clients/s3/answers.h"
#include "stored/pack/read_parts.h"

namespace varve {
namespace {

constexpr size_t kPacksAtOnce = 32;

// The store, but a pack may show another version as its version 0, which readers take first.
class ChosenVersions : public ObjectStore {
 public:
  explicit ChosenVersions(FrameSource& usual) : usual_(usual), store_(usual.bucket().store) {}

  // Shows the highest version that has not been tried. False if there is none.
  Task<bool> choose_next(PackId pack) {
    const auto [found, is_new] = untried_.try_emplace(pack);
    std::set<uint32_t>& versions = found->second;
    if (is_new) versions = co_await without_usual(pack, co_await find_all(pack));
    if (versions.empty()) co_return false;
    chosen_[pack_key(pack)] = pack_key(pack, versions.extract(std::prev(versions.end())).value());
    co_return true;
  }

  // Shows the highest version. False if that is the usual one.
  Task<bool> choose_newest(PackId pack) {
    const std::set<uint32_t> versions = co_await find_all(pack);
    if (versions.size() < 2) co_return false;
    const uint32_t newest = *versions.rbegin();
    chosen_[pack_key(pack)] = pack_key(pack, newest);
    std::set<uint32_t>& others = untried_[pack];
    others = co_await without_usual(pack, versions);
    co_return others.erase(newest) > 0;
  }

  Task<std::optional<Bytes>> get(std::string key, Urgency urgency) override {
    return store_.get(shown_as(key), urgency);
  }
  Task<std::optional<Bytes>> get_range(std::string key, Range range, Urgency urgency) override {
    return store_.get_range(shown_as(key), range, urgency);
  }
  Task<std::optional<Bytes>> get_tail(std::string key, uint64_t length, Urgency urgency) override {
    return store_.get_tail(shown_as(key), length, urgency);
  }
  Task<> put(std::string /*key*/, Chain /*content*/, Urgency /*urgency*/) override { refuse(); }
  Task<> remove(std::vector<std::string> /*keys*/) override { refuse(); }
  Task<std::vector<ListedObject>> list(std::string /*prefix*/) override { refuse(); }

 private:
  [[noreturn]] static void refuse() {
    throw Error(ErrorCode::kDenied, "a reader of packs only gets objects");
  }

  std::string shown_as(const std::string& key) const { return chosen_.contains(key) ? chosen_.at(key) : key; }

  Task<std::set<uint32_t>> find_all(PackId pack) {
    std::set<uint32_t> versions;
    co_await parallel_for(kMaxPackVersion + 1, kMaxPackVersion + 1, [&](size_t index) -> Task<> {
      const auto version = static_cast<uint32_t>(index);
      if (co_await look_for(store_, pack_key(pack, version), usual_.urgency()) == Lookup::kSent)
        versions.insert(version);
    });
    co_return versions;
  }

  Task<std::set<uint32_t>> without_usual(PackId pack, std::set<uint32_t> versions) {
    if (versions.empty()) co_return versions;
    try {
      versions.erase((co_await usual_.tail(pack))->version);
    } catch (const PackError&) {
      if (versions.size() == 1) versions.clear();  // It is the one that does not open.
    }
    co_return versions;
  }

  FrameSource& usual_;
  ObjectStore& store_;
  std::map<PackId, std::set<uint32_t>> untried_;
  std::map<std::string, std::string> chosen_;
};

// For each pack that a read of `parts` may reach as a base, those that lean on it.
Task<std::map<PackId, std::set<PackId>>> find_leaners(FrameSource& frames, std::span<const PiecePart> parts,
                                                      PackId blamed) {
  std::map<PackId, std::set<PackId>> leaners;
  std::map<PackId, std::set<PackRange>> below;
  for (const auto& [piece, skip, length] : parts) {
    if (!piece.is_zeros()) below[piece.pack].insert({piece.pack, piece.offset, piece.length});
  }
  for (size_t depth = 0; depth < kMaxDepth; ++depth) {
    below.erase(blamed);
    const auto level = std::exchange(below, {});
    auto next = level.begin();
    co_await parallel_for(level.size(), kPacksAtOnce, [&](size_t) -> Task<> {
      const auto& [pack, ranges] = *next++;
      try {
        const auto tail = co_await frames.tail(pack);
        for (const PackRange& range : ranges) {
          for (const FrameEntry& frame : tail->directory.frames_of(range)) {
            for (const PackRange& base : frame.bases) {
              leaners[base.pack].insert(pack);
              below[base.pack].insert(base);
            }
          }
        }
      } catch (const PackError&) {  // NOLINT(bugprone-empty-catch): no read gets past it either.
      }
    });
  }
  co_return leaners;
}

// Changes the version of `first`, or else of the nearest packs by `links` that have another.
Task<bool> choose_nearest(ChosenVersions& store, PackId first, std::map<PackId, std::set<PackId>> links) {
  std::set<PackId> seen{first};
  bool has_changed = false;
  for (std::vector<PackId> level{first}; !level.empty() && !has_changed;) {
    co_await parallel_for(level.size(), kPacksAtOnce, [&](size_t index) -> Task<> {
      if (co_await store.choose_next(level[index])) has_changed = true;
    });
    for (const PackId tried : std::exchange(level, {})) {
      for (const PackId pack : links[tried]) {
        if (seen.insert(pack).second) level.push_back(pack);
      }
    }
  }
  co_return has_changed;
}

// The blamed pack and those that lean on it come first. But a wrong checksum blames the piece's own pack,
// though any base may have given the wrong bytes.
Task<bool> choose_others(ChosenVersions& store, FrameSource& failed, std::span<const PiecePart> parts,
                         Blame blame) {
  const PackId blamed = blame.pack;
  if (co_await choose_nearest(store, blamed, co_await find_leaners(failed, parts, blamed))) co_return true;
  if (!blame.may_be_a_base) co_return false;
  std::map<PackId, std::set<PackId>> bases;
  for (const auto& [base, leaners] : co_await find_leaners(failed, parts, kLostPack)) {
    for (const PackId pack : leaners) bases[pack].insert(base);
  }
  co_return co_await choose_nearest(store, blamed, std::move(bases));
}

// Going by blame also swaps sound packs for older versions, and never goes back. Collections keep all that
// the newest versions need, so those are tried together too.
Task<bool> choose_all_newest(ChosenVersions& store, FrameSource& failed, std::span<const PiecePart> parts) {
  std::set<PackId> reached;
  for (const auto& [base, leaners] : co_await find_leaners(failed, parts, kLostPack)) {
    reached.insert(base);
    reached.insert(leaners.begin(), leaners.end());
  }
  bool has_changed = false;
  auto next = reached.begin();
  co_await parallel_for(reached.size(), kPacksAtOnce, [&](size_t) -> Task<> {
    if (co_await store.choose_newest(*next++)) has_changed = true;
  });
  co_return has_changed;
}

// Begins with the versions that `store` shows, and goes on as the blame leads.
Task<std::optional<std::vector<Bytes>>> search(ChosenVersions& store, FrameSource& usual, size_t memory,
                                               std::span<const PiecePart> parts, Fetching how) {
  const auto turn = co_await usual.turn_for_other_versions();
  while (true) {
    FrameSource frames({store, usual.bucket().key}, memory, usual.urgency());
    Blame blame;
    try {
      co_return co_await read_parts(frames, parts, how);
    } catch (const PackError& error) {
      blame = Blame(error);
    }
    if (!co_await choose_others(store, frames, parts, blame)) co_return std::nullopt;
  }
}

}  // namespace

Task<std::optional<std::vector<Bytes>>> read_from_other_versions(FrameSource& usual, size_t memory,
                                                                 std::span<const PiecePart> parts,
                                                                 Fetching how, Blame blame) {
  if (blame.pack == kLostPack) co_return std::nullopt;
  try {
    if (ChosenVersions store(usual); co_await choose_others(store, usual, parts, blame)) {
      if (auto contents = co_await search(store, usual, memory, parts, how)) co_return contents;
    } else if (!blame.may_be_a_base) {
      co_return std::nullopt;  // The usual damage. Looking at every base would take a check minutes.
    }
    if (ChosenVersions store(usual); co_await choose_all_newest(store, usual, parts))
      co_return co_await search(store, usual, memory, parts, how);
  } catch (const Error& error) {
    // A store that fails now must not hide the damage that has been seen.
    spdlog::warn("could not try other versions for pack {}: {}", blame.pack, error.what());
  }
  co_return std::nullopt;
}

}  // namespace varve
