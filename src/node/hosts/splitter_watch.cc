#include "node/hosts/splitter_watch.h"

#include "node/log/each_log.h"
#include "protocol/host_messages.h"

namespace varve {
namespace {

constexpr Duration kLookAgain = 20ms;

}  // namespace

SplitterWatch::SplitterWatch(LedLogs& logs, IsRevoked is_revoked, RpcServer& server)
    : logs_(logs), is_revoked_(std::move(is_revoked)) {
  handle_for_each_log<SplitterNewsRequest>(
      server, logs, kViewersAndUp,
      [this](const Identity&, SplitterNewsRequest request) { return news(request.group); });
}

SplitterWatch::Term& SplitterWatch::term_of(const std::shared_ptr<GroupLog>& log) {
  const GroupId group = log->group().id;
  if (const auto known = terms_.find(group); known != terms_.end() && known->second.log.lock() == log)
    return known->second;
  std::erase_if(terms_, [](const auto& entry) { return entry.second.log.expired(); });
  return terms_[group] = {.log = log};
}

void SplitterWatch::hear(GroupId group, VolumeId volume, std::string_view trouble) {
  const std::shared_ptr<GroupLog> log = logs_.find(group);
  term_of(log).contacts[volume] = {log->committed().volumes.at(volume).session, now() + kSplitterSilence,
                                   logs_.cluster_time(),
                                   std::string(trouble.substr(0, kLongestAnnouncedText))};
}

// Also gives each volume, and no other, a contact for its present session.
bool SplitterWatch::awaits_first_call(const std::shared_ptr<GroupLog>& log) {
  const auto& volumes = log->committed().volumes;
  auto& contacts = term_of(log).contacts;
  std::erase_if(contacts, [&](const auto& entry) { return !volumes.contains(entry.first); });
  bool awaits = false;
  for (const auto& [id, volume] : volumes) {
    Contact& contact = contacts[id];
    if (contact.session != volume.session) contact = {volume.session, now() + kSplitterFindsLeader};
    awaits = awaits || (volume.attached && !contact.heard && now() < contact.live_until);
  }
  return awaits;
}

Task<std::vector<SplitterNews>> SplitterWatch::news(GroupId group) {
  const Instant deadline = now() + kSplitterFindsLeader;
  while (awaits_first_call(logs_.find(group)) && now() < deadline) co_await sleep_for(kLookAgain);

  const std::shared_ptr<GroupLog> log = logs_.find(group);
  std::vector<SplitterNews> all;
  for (const auto& [id, volume] : log->committed().volumes) {
    const Contact& contact = term_of(log).contacts.at(id);
    if (volume.attached && contact.heard && now() < contact.live_until) {
      if (!contact.trouble.empty())
        all.push_back({volume.name, volume.host, Presence::kLive, contact.heard, contact.trouble});
      continue;
    }
    const bool has_detached = !volume.attached && volume.session != Session{};
    const Presence presence = is_revoked_(volume.host) ? Presence::kRevoked
                              : has_detached           ? Presence::kStopped
                                                       : Presence::kSilent;
    all.push_back({volume.name, volume.host, presence, contact.heard});
  }
  co_return all;
}

}  // namespace varve
