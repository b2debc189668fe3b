#include "host/splitter/announcer.h"

#include <spdlog/spdlog.h>

namespace varve::splitter {
namespace {

constexpr Duration kRepeatEvery = 5min;
constexpr Duration kLeastPause = 1s;
constexpr Duration kPatience = 10s;
constexpr Duration kLastPatience = 1s;

}  // namespace

void Announcer::name_volumes(const std::vector<std::string>& volumes) {
  auto failures = std::exchange(announcement_.volumes, {});
  for (const std::string& volume : volumes) {
    if (announcement_.volumes.size() < kMostAnnouncedVolumes)
      announcement_.volumes[volume] = failures[volume];
  }
  ++changes_;
  changed_.notify();
}

void Announcer::begin() {
  has_begun_ = true;
  tasks_.spawn(keep_announcing());
}

void Announcer::note_failure(const std::string& volume, std::string_view reason) {
  delayed_.erase(volume);
  const auto entry = announcement_.volumes.find(volume);
  if (entry == announcement_.volumes.end() || entry->second == reason) return;
  entry->second = reason.substr(0, kLongestAnnouncedText);
  ++changes_;
  changed_.notify();
}

void Announcer::note_delay(const std::string& volume, std::string_view reason) {
  note_failure(volume, reason);
  delayed_.insert(volume);
}

bool Announcer::has_failed(const std::string& volume) const {
  const auto entry = announcement_.volumes.find(volume);
  return entry != announcement_.volumes.end() && !entry->second.empty() && !delayed_.contains(volume);
}

void Announcer::note_certificate(std::string id) {
  certificate_ = std::move(id);
  ++changes_;
  changed_.notify();
}

Task<> Announcer::announce(Duration patience) {
  const uint64_t changes = changes_;
  try {
    for (const Instant deadline = now() + patience; now() < deadline;) {
      const AnnounceHostRequest request{announcement_, certificate_, revision_};
      const AnnounceHostReply reply = co_await cluster_.call_any(request, deadline - now());
      revision_ = reply.revision;
      if (!reply.is_recorded) continue;
      delivered_ = changes;
      co_return;
    }
  } catch (const Error& error) {
    spdlog::debug("announcing this host: {}", error.what());
  }
}

Task<> Announcer::keep_announcing() {
  while (true) {
    co_await announce(kPatience);
    co_await sleep_for(kLeastPause);
    if (delivered_ == changes_) co_await changed_.wait_for(kRepeatEvery);
  }
}

Task<> Announcer::flush() {
  tasks_.cancel();
  if (has_begun_ && delivered_ != changes_) co_await announce(kLastPatience);
}

}  // namespace varve::splitter
