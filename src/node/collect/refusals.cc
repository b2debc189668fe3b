#include "node/collect/refusals.h"

#include "clients/s3/object_refused.h"
#include "node/collect/ledger_store.h"
#include "stored/pack/pack_file.h"

namespace varve {

Task<std::optional<Bytes>> RefusalsAsDamage::read(std::string key, Task<std::optional<Bytes>> get) {
  try {
    co_return co_await get;
  } catch (const ObjectRefused& refusal) {
    if (key.starts_with(kLedgerPrefix)) co_return std::nullopt;  // What it held is worked out again.
    if (key.starts_with("timelines/"))
      throw Error(ErrorCode::kDamaged, "{} cannot be read: {}", key, refusal.what());
    if (const auto pack = parse_pack_key(key.substr(0, key.find('.'))))
      throw PackRefused(*pack, fmt::format("it cannot be read: {}", refusal.what()));
    throw;
  }
}

}  // namespace varve
