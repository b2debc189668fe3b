// One run of a command: its settings, its connections and its output. Each part is made at first use, so a
// command that reads only a recovery kit needs no config.
#pragma once

#include <filesystem>
#include <memory>

#include "base/runtime/event_loop.h"
#include "cli/output.h"
#include "config/config.h"
#include "protocol/cluster_client.h"
#include "stored/format/bucket.h"

namespace varve::cli {

// How long a command tries to reach the cluster before it exits with 3.
constexpr Duration kPatience = 15s;

struct GlobalOptions {
  std::filesystem::path config_file;
  Overrides settings;
  // Reads a kit's bucket as it was then, past later deletes and overwrites. Off, since it hides all newer
  // history, and costs a listing for each key. Use it after an attack on a bucket that keeps versions. See
  // journal/object-lock.md, where it restored exactly at eight of eight times.
  std::optional<Timestamp> as_of;
  bool json = false;
  std::string summary;  // The command's name and first argument, such as "restore shop@-15m".
};

class Invocation {
 public:
  Invocation(EventLoop& loop, GlobalOptions options) : loop_(loop), options_(std::move(options)) {}

  EventLoop& loop() { return loop_; }
  const Config& config();
  const GlobalOptions& options() const { return options_; }

  // Who the config's certificate says that we are.
  Identity identity() { return network().identity(); }
  TlsNetwork& network();  // It follows the certificates.
  // From now on config() takes up each renewed certificate within seconds of its file changing.
  void follow_certificates();
  Signal& renewed() { return renewed_; }
  ClusterClient& cluster();

  // The store that a recovery kit names, or the config. Each lasts as long as the invocation, and takes up
  // new keys within seconds of its file changing.
  S3Store& configured_store();
  Bucket open_kit(const std::filesystem::path& kit);

  // With these keys for good.
  Bucket open_store(const StoreConfig& store);

  // SIGINT or SIGTERM cancels the command's task, and it fails. A server calls this once it is up: from then
  // on the first signal only ends this wait, so that it can stop cleanly and succeed. It also tells systemd
  // that it is ready.
  Task<> wait_for_stop();

  // For a command that a crash does not harm: its process then ends even if a call to a disk hangs.
  void allow_exit_past_hung_calls() { may_exit_past_hung_calls_ = true; }
  bool may_exit_past_hung_calls() const { return may_exit_past_hung_calls_; }

  bool json() const { return options_.json; }

  // Prints `result` under --json, and otherwise `text` and a newline, unless `text` is empty.
  void print(const Json& result, std::string_view text);
  bool has_printed() const { return has_printed_; }

 private:
  Task<> take_up_renewals();
  S3Store& open_following(const StoreConfig& store, const std::filesystem::path& file);

  EventLoop& loop_;
  GlobalOptions options_;
  bool has_printed_ = false;
  bool may_exit_past_hung_calls_ = false;
  bool follows_certificates_ = false;
  Signal renewed_;
  std::optional<Config> config_;
  std::optional<TlsNetwork> network_;
  std::optional<RpcClient> rpc_;
  std::optional<ClusterClient> cluster_;
  std::list<S3Store> stores_;
  std::vector<std::unique_ptr<ObjectStore>> views_;  // Of those.
  Scope tasks_;
};

}  // namespace varve::cli
