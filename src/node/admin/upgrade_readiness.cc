#include "node/admin/upgrade_readiness.h"

#include "clients/net/protocol_version.h"
#include "node/admin/membership.h"

namespace varve {
namespace {

constexpr Duration kCheckEvery = 1s;
constexpr Duration kTimeToAnswer = 2s;

std::string note_key(const NodeName& node) { return upgrade_key("nodes/" + node); }

// No node has this name.
std::string question_key() { return note_key("?"); }

}  // namespace

std::string upgrade_key(std::string_view rest) {
  return fmt::format("upgrade/{}/{}", kProtocolVersion, rest);
}

Task<> witness_install(Kv& kv, NodeName node, std::string release, std::function<bool()> is_true) {
  const std::string key = note_key(node);
  const std::string own = fmt::format("{} {:016x}", release, runtime().random());
  co_await insist_on_etcd([&]() -> Task<bool> {
    if (is_true()) co_await kv.commit({.changes = {{key, encode(own)}}});
    co_return true;
  });
  bool is_asked = true;
  Mirror<std::string> question(kv, question_key());
  question.on_change([&](const std::string&) { is_asked = true; });
  for (bool stays = true; stays && is_true();) {
    if (!std::exchange(is_asked, false)) {
      co_await question.changed().wait_for(kCheckEvery);
      continue;
    }
    co_await insist_on_etcd([&]() -> Task<bool> {
      if (!is_true()) co_return true;  // etcd may never answer again.
      const auto note = co_await load<std::string>(kv, key);
      stays = note.value == own && is_true();
      if (!stays) co_return true;
      co_return (co_await replace(kv, key, note.revision, own)).has_value();
    });
  }
}

Task<std::string> last_witness(Kv& kv, NodeName node) {
  co_return (co_await load<std::string>(kv, note_key(node))).value;
}

Task<std::set<NodeName>> ask_witnesses(Kv& kv, std::string release, std::set<NodeName> nodes) {
  const Revision asked = (co_await kv.commit({.changes = {{question_key(), encode(release)}}})).value();
  const Instant deadline = now() + kTimeToAnswer;
  for (Duration pause = 5ms;; pause = std::min<Duration>(2 * pause, 100ms)) {
    co_await sleep_for(pause);
    std::set<NodeName> ready;
    bool may_hear_more = false;
    for (const KvEntry& note : (co_await kv.list(note_key(""))).entries) {
      const NodeName node = note.key.substr(note_key("").size());
      if (!nodes.contains(node) || !decode<std::string>(note.value).starts_with(release + " ")) continue;
      if (note.revision > asked) {
        ready.insert(node);
      } else {
        may_hear_more = true;
      }
    }
    if (!may_hear_more || now() >= deadline) co_return ready;
  }
}

Task<> dismiss_witnesses(Kv& kv) {
  const KvListing notes = co_await kv.list(note_key(""));
  if (notes.entries.empty()) co_return;
  for (const KvEntry& note : notes.entries) co_await kv.commit({.changes = {{note.key, std::nullopt}}});
  // Each looks for its note when it is asked.
  co_await kv.commit({.changes = {{question_key(), encode(std::string())}}});
  co_await kv.commit({.changes = {{question_key(), std::nullopt}}});
}

}  // namespace varve
