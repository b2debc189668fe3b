// The store's keys from a command, in the form that AWS's tools know as `credential_process`.
#pragma once

#include "base/runtime/scope.h"
#include "base/runtime/sync.h"

namespace varve {

struct StoreKeys {
  std::string access_key;
  std::string secret_key;
  std::string session_token;
  std::optional<Timestamp> expires;

  bool operator==(const StoreKeys&) const = default;
};

// Throws kDenied. No error quotes the text, which is secret.
StoreKeys parse_process_keys(std::string_view text);

class CredentialProcess {
 public:
  explicit CredentialProcess(std::string command) : command_(std::move(command)) {}

  // Waits for the command only if it has no keys: the store is the judge of old ones. Throws kDenied if it
  // never gave any.
  Task<StoreKeys> keys();

  // For keys that the store has refused. Returns whether keys() now has others.
  Task<bool> replace(StoreKeys refused);

  // Why the last run failed, or nothing.
  const std::string& failure() const { return failure_; }

 private:
  void begin_run();
  Task<> run();
  Task<> until_idle();

  std::string command_;
  std::optional<StoreKeys> keys_;
  std::string failure_;
  Instant rests_until_ = Instant::min();
  Instant due_at_ = Instant::min();
  bool is_running_ = false;
  Signal ended_;
  Scope running_;  // One run serves all callers, and outlasts any of them.
};

}  // namespace varve
