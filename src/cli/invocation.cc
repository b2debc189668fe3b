#include "cli/invocation.h"

#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include <iostream>

#include "base/runtime/offload.h"
#include "config/renewal.h"
#include "stored/catalogue/hidden_history.h"

namespace varve::cli {
namespace {

constexpr Duration kReloadEvery = 5s;

}  // namespace

const Config& Invocation::config() {
  if (!config_) config_ = load_config(options_.config_file, options_.settings);
  return *config_;
}

TlsNetwork& Invocation::network() {
  if (!network_) {
    require_credentials(config());
    network_.emplace(config().credentials);
    follow_certificates();
  }
  return *network_;
}

void Invocation::follow_certificates() {
  // A pipe can be read only once.
  if (!std::exchange(follows_certificates_, true) && is_regular_file(options_.config_file))
    tasks_.spawn(repeat("reloading the credentials", 0s, [this] { return take_up_renewals(); }));
}

Task<> Invocation::take_up_renewals() {
  co_await sleep_for(kReloadEvery);
  const Config fresh = co_await offload(
      Pool::kBlocking, [this] { return load_config(options_.config_file, options_.settings); });
  const bool has_own = is_renewal(fresh.credentials, config_->credentials);
  // A config of the same name for another cluster would cut a node or a member off from this one's etcd.
  const bool has_for_etcd = fresh.etcd.credentials.authority == config_->etcd.credentials.authority &&
                            is_renewal(fresh.etcd.credentials, config_->etcd.credentials);
  const KeyPair& web = fresh.web.certificate;
  const bool has_for_web =
      web.certificate != config_->web.certificate.certificate && (web.key.empty() || is_pair(web));
  if (!has_own && !has_for_etcd && !has_for_web) co_return;
  if (has_own && network_) network_->renew(fresh.credentials);
  if (has_own) config_->credentials = fresh.credentials;
  if (has_for_etcd) config_->etcd.credentials = fresh.etcd.credentials;
  if (has_for_web) config_->web.certificate = web;
  renewed_.notify();
  spdlog::info("now using the renewed certificate");
}

ClusterClient& Invocation::cluster() {
  require_cluster(config());
  if (!cluster_) cluster_.emplace(rpc_.emplace(network()), config().nodes);
  return *cluster_;
}

S3Store& Invocation::open_following(const StoreConfig& store, const std::filesystem::path& file) {
  require_store(store);
  S3Store& opened = stores_.emplace_back(store.s3);
  if (!is_regular_file(file)) return opened;
  tasks_.spawn(repeat("reloading the store's keys", 0s, [this, &opened, file]() -> Task<> {
    co_await sleep_for(kReloadEvery);
    const S3Options fresh =
        co_await offload(Pool::kBlocking, [&] { return load_config(file, options_.settings).store.s3; });
    if (opened.take_keys(fresh)) spdlog::info("now using the store's new keys");
  }));
  return opened;
}

S3Store& Invocation::configured_store() { return open_following(config().store, options_.config_file); }

Bucket Invocation::open_kit(const std::filesystem::path& kit) {
  const StoreConfig store = load_recovery_kit(kit, options_.settings);
  S3Store& present = open_following(store, kit);
  const Key key = store.encryption_key.value();
  if (options_.as_of)
    return {*views_.emplace_back(std::make_unique<PastBucket>(present, key, *options_.as_of)), key};
  return {*views_.emplace_back(std::make_unique<WatchedBucket>(present, present, key)), key};
}

Bucket Invocation::open_store(const StoreConfig& store) {
  require_store(store);
  return {stores_.emplace_back(store.s3), store.encryption_key.value()};
}

Task<> Invocation::wait_for_stop() {
  sd_notify(0, "READY=1");
  return loop_.stop_requested();
}

void Invocation::print(const Json& result, std::string_view text) {
  has_printed_ = true;
  if (json()) {
    std::cout << result.dump(2, ' ', false, Json::error_handler_t::replace) << '\n';
  } else if (!text.empty()) {
    std::cout << text << '\n';
  }
  if (!std::cout.flush() || std::ferror(stdout) != 0)
    throw Error(ErrorCode::kFailed, "cannot write to standard output");
}

}  // namespace varve::cli
