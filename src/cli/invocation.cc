#include "cli/invocation.h"

#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include <iostream>

#include "base/runtime/offload.h"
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
    // A pipe can be read only once.
    if (is_regular_file(options_.config_file))
      tasks_.spawn(repeat("reloading the credentials", 0s, [this] { return follow_credentials(); }));
  }
  return *network_;
}

Task<> Invocation::follow_credentials() {
  co_await sleep_for(kReloadEvery);
  const TlsCredentials fresh = co_await offload(
      Pool::kBlocking, [this] { return load_config(options_.config_file, options_.settings).credentials; });
  if (fresh.certificate == config_->credentials.certificate) co_return;
  // A file that now names someone else is no renewal.
  const Subject holder = inspect_certificate(fresh.certificate).subject;
  const Subject former = inspect_certificate(config_->credentials.certificate).subject;
  if (holder.name != former.name || holder.role != former.role || holder.addresses != former.addresses)
    co_return;
  network_->renew(fresh);
  config_->credentials = fresh;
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
