#include "host/splitter/bypass_file.h"

#include <spdlog/spdlog.h>

#include "base/util/sealed.h"

namespace varve::splitter {
namespace {

constexpr const char* kFile = "bypass";
constexpr SealedKind kKind{"varve bypass", 1};
constexpr size_t kMostUnaudited = 100;
constexpr Duration kPatience = 5s;

}  // namespace

Task<> BypassFile::open() {
  const auto turn = co_await turn_.acquire();
  if (is_open_) co_return;
  const std::optional<Bytes> sealed = co_await disk_.load(kFile);
  try {
    if (sealed) stored_ = decode<StoredBypasses>(kKind.open(*sealed));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    spdlog::warn("ignoring the damaged state file {}", kFile);
  }
  auditing_.spawn(keep_auditing());
  is_open_ = true;
  if (!sealed) co_await deliver(save(stored_), Promise<>());  // A full disk must not stop a start.
}

Task<> BypassFile::save(const StoredBypasses& content) {
  return disk_.save(kFile, kKind.seal(encode(content)));
}

std::optional<UnreportedBypass> BypassFile::unreported(const std::string& group) const {
  const auto found = stored_.unreported.find(group);
  return found == stored_.unreported.end() ? std::nullopt : std::optional(found->second);
}

Task<> BypassFile::note_reported(std::string group, uint64_t id) {
  const auto turn = co_await turn_.acquire();
  if (unreported(group).value_or(UnreportedBypass{}).id != id) co_return;
  // A start that found it again would open a gap over the writes that are saved from now on.
  StoredBypasses next = stored_;
  next.unreported.erase(group);
  co_await save(next);
  stored_ = std::move(next);
}

Task<> BypassFile::record(BypassAct act, std::map<std::string, Timestamp> log_times,
                          std::function<bool(const std::string&)> begin) {
  const auto turn = co_await turn_.acquire();
  StoredBypasses next = stored_;
  for (const auto& [group, time] : log_times) {
    UnreportedBypass& bypass = next.unreported[group];
    bypass = {std::min(bypass.at, time), runtime().random() | 1};
  }
  if (next.unaudited.size() < kMostUnaudited) next.unaudited.push_back(std::move(act));
  co_await save(next);
  bool is_saved = true;
  for (const auto& [group, time] : log_times) {
    if (begin(group)) continue;
    is_saved = false;
    next.unreported.erase(group);
    if (const auto earlier = unreported(group)) next.unreported[group] = *earlier;
  }
  stored_ = std::move(next);
  recorded_.notify();
  if (!is_saved) co_await deliver(save(stored_), Promise<>());
}

Task<> BypassFile::keep_auditing() {
  for (;; co_await sleep_for(1s)) {
    while (stored_.unaudited.empty()) co_await recorded_.wait();
    try {
      const AuditBypassRequest request{stored_.unaudited.front()};
      co_await cluster_.call_any(request, kPatience);
      const auto turn = co_await turn_.acquire();
      stored_.unaudited.erase(stored_.unaudited.begin());
      co_await save(stored_);
    } catch (const Error& error) {
      spdlog::debug("telling the audit log of a bypass: {}", error.what());
    }
  }
}

}  // namespace varve::splitter
