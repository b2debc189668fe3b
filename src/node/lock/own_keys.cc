#include "node/lock/own_keys.h"

#include "base/runtime/scope.h"
#include "stored/catalogue/layout.h"
#include "stored/catalogue/writer_id.h"
#include "stored/pack/pack_file.h"

namespace varve {
namespace {

using enum OwnKey::Kind;

constexpr size_t kListingsAtOnce = 16;

struct Part {
  std::string prefix;
  OwnKey::Kind kind;
};

std::vector<Part> all_parts() {
  std::vector<Part> parts = {{"owners/", kLabel},
                             {"stamps/", kLabel},
                             {"catalogues/roster/", kCatalogue},
                             {"hollowed/", kHollowNote},
                             {"ledger/", kHint},
                             {"doctor/", kHint},
                             {"etcd-marks/", kHint},
                             {"revocations/", kRevocations},
                             {"strays/", kStrays},
                             {"mirror/", kCatalogue}};
  for (int digit = 0; digit < 16; ++digit) {
    parts.push_back({fmt::format("{}{:x}", kCataloguesFolder, digit), kCatalogue});
    parts.push_back({fmt::format("{}{:x}", kPackPrefix, digit), kPack});
    parts.push_back({fmt::format("timelines/{:x}", digit), kTimeline});
  }
  return parts;
}

std::optional<OwnKey> parse(OwnKey::Kind kind, std::string_view key) {
  if (kind != kPack && kind != kTimeline && kind != kHollowNote) return OwnKey{kind};
  const std::string_view name = key.substr(key.find('/') + 1);
  const std::string_view stem = name.substr(0, name.find('.'));
  const auto id = parse_pack_key(fmt::format("{}{}", kPackPrefix, stem));
  if (!id) return std::nullopt;
  if (name == stem) return OwnKey{kind, *id};
  for (uint32_t version = 1; version <= kMaxPackVersion; ++version) {
    if (key == pack_key(*id, version)) return OwnKey{kind, *id, version};
  }
  return std::nullopt;
}

}  // namespace

Task<> list_own_versions(VersionedStore& store, Key key,
                         std::function<Task<>(std::vector<OwnHistory>)> take) {
  const std::vector<Part> parts = all_parts();
  co_await parallel_for(parts.size(), kListingsAtOnce, [&](size_t index) {
    return store.list_versions(parts[index].prefix, Urgency::kData, [&, index](std::vector<KeyHistory> page) {
      std::vector<OwnHistory> ours;
      for (KeyHistory& history : page) {
        const std::optional<OwnKey> own = parse(parts[index].kind, history.key);
        if (own && (own->id == PackId{} || is_our_writer(key, own->id.writer)))
          ours.push_back({*own, std::move(history)});
      }
      return take(std::move(ours));
    });
  });
}

}  // namespace varve
