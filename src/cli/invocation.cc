#include "cli/invocation.h"

#include <iostream>

namespace varve::cli {

const Config& Invocation::config() {
  if (!config_) config_ = load_config(options_.config_file, options_.settings);
  return *config_;
}

TlsNetwork& Invocation::network() {
  if (!network_) {
    require_cluster(config());
    network_.emplace(config().credentials);
  }
  return *network_;
}

ClusterClient& Invocation::cluster() {
  if (!cluster_) cluster_.emplace(rpc_.emplace(network()), config().nodes);
  return *cluster_;
}

Bucket Invocation::open_kit(const std::filesystem::path& kit) {
  return open_store(load_recovery_kit(kit, options_.settings));
}

Bucket Invocation::open_store(const StoreConfig& store) {
  require_store(store);
  return {stores_.emplace_back(store.s3), store.encryption_key.value()};
}

void Invocation::print(const Json& result, std::string_view text) {
  has_printed_ = true;
  if (json()) {
    std::cout << result.dump(2, ' ', false, Json::error_handler_t::replace) << '\n';
  } else if (!text.empty()) {
    std::cout << text << '\n';
  }
  if (!std::cout.flush()) throw Error(ErrorCode::kFailed, "cannot write to standard output");
}

}  // namespace varve::cli
