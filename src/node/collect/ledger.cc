#include "node/collect/ledger.h"

#include <set>

#include "clients/etcd/table.h"
#include "node/collect/ledger_store.h"
#include "node/collect/overtaken.h"

namespace varve {
namespace {

constexpr size_t kPartsAtOnce = 64;

}  // namespace

Task<> Ledger::load(uint32_t era) {
  const auto named = co_await varve::load<std::string>(kv_, std::string(kLedgerKey));
  era_ = era;
  revision_ = named.revision;
  batch_ = ledger_batch(era, revision_);
  root_key_ = named.value;
  if (root_key_.empty()) co_return;
  auto found = co_await get_ledger_object<Root>(bucket_, named.value);
  if (found) root = std::move(*found);
  loaded_sheets_ = encode(root.sheets);
  if (found && co_await load_table()) co_return;
  if ((co_await varve::load<std::string>(kv_, std::string(kLedgerKey))).revision != revision_)
    throw Overtaken();
  table = {};
  root.parts.clear();
}

Task<bool> Ledger::load_table() {
  bool is_whole = true;
  auto next = root.parts.begin();
  co_await parallel_for(root.parts.size(), kPartsAtOnce, [&](size_t) -> Task<> {
    const std::string& key = (next++)->second;
    auto part = co_await get_ledger_object<PackTable::Part>(bucket_, key);
    is_whole = is_whole && part;
    if (part) table.add_part(*std::move(part));
  });
  co_return is_whole;
}

Task<> Ledger::save() {
  if (auto key = co_await commit()) co_await delete_unnamed(*std::move(key));
}

Task<> Ledger::save_new_sheets() {
  if (encode(root.sheets) == loaded_sheets_) co_return co_await fence();
  if (!co_await commit()) throw Overtaken();
  batch_ = ledger_batch(era_, revision_);
}

Task<> Ledger::fence() {
  const auto saved = co_await replace(kv_, std::string(kLedgerKey), revision_, root_key_);
  if (!saved) throw Overtaken();
  revision_ = *saved;
  batch_ = ledger_batch(era_, revision_);
}

// Returns the root's key.
Task<std::optional<std::string>> Ledger::commit() {
  const auto before = std::exchange(root.parts, {});
  const std::vector<const PackTable::Part*> parts = table.parts();
  co_await parallel_for(parts.size(), kPartsAtOnce, [&](size_t index) -> Task<> {
    const uint64_t sum = co_await offload(Pool::kCompute, [&] { return checksum(encode(*parts[index])); });
    const auto same = before.find(sum);
    const std::string key = root.parts[sum] = same == before.end() ? new_ledger_key(batch_) : same->second;
    if (same == before.end()) co_await put_ledger_object(bucket_, key, *parts[index]);
  });
  const std::string key = new_ledger_key(batch_);
  co_await put_ledger_object(bucket_, key, root);
  const auto saved = co_await replace(kv_, std::string(kLedgerKey), revision_, key);
  if (!saved) co_return std::nullopt;
  revision_ = *saved;
  co_return root_key_ = key;
}

// Any other collection that began from this ledger or an earlier one can no longer save its own.
Task<> Ledger::delete_unnamed(std::string root_key) {
  std::set<std::string> named = {std::move(root_key)};
  for (const auto& [sum, key] : root.parts) named.insert(key);
  for (const auto& [group, sheets] : root.sheets) {
    for (const SheetRef& sheet : sheets) named.insert({sheet.key, sheet.cells_key()});
  }
  std::vector<std::string> unnamed;
  for (ListedObject& object : co_await bucket_.store.list(std::string(kLedgerPrefix))) {
    const std::string_view name = std::string_view(object.key).substr(kLedgerPrefix.size());
    const bool is_ours =
        name.size() > batch_.size() && name.find_first_not_of("0123456789abcdef") == batch_.size();
    if (is_ours && name.substr(0, batch_.size()) <= batch_ && !named.contains(object.key))
      unnamed.push_back(std::move(object.key));
  }
  if (!unnamed.empty()) co_await bucket_.store.remove(std::move(unnamed));
}

}  // namespace varve
