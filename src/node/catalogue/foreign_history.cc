#include "node/catalogue/foreign_history.h"

#include <regex>

#include "stored/catalogue/layout.h"
#include "stored/catalogue/writer_id.h"

namespace varve {

Task<std::optional<uint32_t>> find_last_listed_era(Bucket bucket) {
  static const std::regex kCatalogue("catalogues/[0-9a-f]{24}/([0-9a-f]{16})(-copy)?");
  std::optional<uint32_t> last;
  for (const ListedObject& object : co_await bucket.store.list(std::string(kCataloguesFolder))) {
    std::smatch parts;
    if (!std::regex_match(object.key, parts, kCatalogue)) continue;
    last = std::max(last.value_or(0), static_cast<uint32_t>(std::stoull(parts[1], nullptr, 16) / kEraLength));
  }
  co_return last;
}

Task<bool> holds_history(Bucket bucket) {
  static const std::regex kObject("[a-z]+/([0-9a-f]{16})-[0-9a-f]{8}(\\.[0-9])?");
  if (co_await find_last_listed_era(bucket)) co_return true;
  for (const char* folder : {"timelines/", "packs/"}) {
    for (const ListedObject& object : co_await bucket.store.list(folder)) {
      std::smatch parts;
      if (std::regex_match(object.key, parts, kObject) &&
          is_our_writer(bucket.key, std::stoull(parts[1], nullptr, 16)))
        co_return true;
    }
  }
  co_return false;
}

}  // namespace varve
