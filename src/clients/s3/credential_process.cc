#include "clients/s3/credential_process.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <nlohmann/json.hpp>

#include "base/io/descriptor.h"
#include "base/runtime/child.h"
#include "base/util/error.h"
#include "base/util/units.h"

namespace varve {
namespace {

constexpr Duration kLongestRun = 30s;
constexpr uint64_t kLongestOutput = 64 * kKiB;
constexpr Duration kBetweenRuns = 1s;

// For keys that seem to have expired already. Our clock may be the wrong one, so the store is the judge.
constexpr Duration kAssumedLife = 1min;

Task<Bytes> output_of(std::string command) {
  const int number = ::memfd_create("keys", MFD_CLOEXEC);
  if (number < 0) throw_errno("cannot make room for its output");
  const auto output = Descriptor::adopt(number, "its output");
  // A child gets only one descriptor of ours, as its input. The shell makes that its output.
  const std::vector<std::string> words{"/bin/sh", "-c", "exec >&0 </dev/null\n" + command};
  Child child(words, {.input = number});
  for (const Instant deadline = now() + kLongestRun;; co_await sleep_for(5ms)) {
    const std::optional<int> code = child.poll();
    if (output->size() > kLongestOutput)
      throw Error(ErrorCode::kDenied, "it printed over {}", format_size(kLongestOutput));
    if (code == 0) co_return output->read(0, output->size());
    if (code) throw Error(ErrorCode::kDenied, "it exited with {}", *code);
    if (now() > deadline) throw Error(ErrorCode::kDenied, "it took over {}", format_duration(kLongestRun));
  }
}

}  // namespace

StoreKeys parse_process_keys(std::string_view text) {
  const auto document = nlohmann::json::parse(text, nullptr, false);
  if (!document.contains("Version") || document.at("Version") != 1)
    throw Error(ErrorCode::kDenied, "it printed no JSON object with a Version of 1");
  // These go into headers.
  const auto field = [&](const char* name) {
    if (!document.contains(name) || document.at(name).is_null()) return std::string();
    const auto* value = document.at(name).get_ptr<const std::string*>();
    if (value == nullptr || std::ranges::any_of(*value, [](unsigned char letter) { return letter < ' '; }))
      throw Error(ErrorCode::kDenied, "its {} is not one line of text", name);
    return *value;
  };
  StoreKeys keys{field("AccessKeyId"), field("SecretAccessKey"), field("SessionToken")};
  if (keys.access_key.empty() || keys.secret_key.empty())
    throw Error(ErrorCode::kDenied, "it printed no AccessKeyId, or no SecretAccessKey");
  const std::string expiration = field("Expiration");
  try {
    if (!expiration.empty()) keys.expires = parse_time(expiration);
  } catch (const Error&) {
    throw Error(ErrorCode::kDenied, "its Expiration is not an RFC 3339 time");
  }
  return keys;
}

Task<StoreKeys> CredentialProcess::keys() {
  if (now() >= due_at_) begin_run();
  if (!keys_) co_await until_idle();
  if (!keys_) throw Error(ErrorCode::kDenied, "{}", failure_);
  co_return *keys_;
}

Task<bool> CredentialProcess::replace(StoreKeys refused) {
  if (keys_ != refused) co_return true;
  begin_run();
  co_await until_idle();
  co_return keys_ != refused;
}

void CredentialProcess::begin_run() {
  if (!std::exchange(is_running_, true)) running_.spawn(run());
}

Task<> CredentialProcess::until_idle() {
  if (is_running_) co_await ended_.wait();
}

Task<> CredentialProcess::run() {
  if (now() < rests_until_) co_await sleep_for(rests_until_ - now());
  try {
    const Bytes output = co_await output_of(command_);
    const StoreKeys& keys = keys_.emplace(parse_process_keys(output.text()));
    failure_.clear();
    due_at_ = Instant::max();
    if (keys.expires) {
      const Timestamp time = runtime().wall_time();
      const Duration life = *keys.expires > time ? *keys.expires - time : kAssumedLife;
      due_at_ = now() + life / 2;
    }
  } catch (const Error& error) {
    const std::string text = fmt::format("store.credential_process gave no keys: {}", error.what());
    if (std::exchange(failure_, text) != text && keys_) spdlog::warn("{}; keeping the last ones", text);
  }
  rests_until_ = now() + kBetweenRuns;
  is_running_ = false;
  ended_.notify();
}

}  // namespace varve
