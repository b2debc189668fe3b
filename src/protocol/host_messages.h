// What a splitter says about its host, for `varve host list`. Nothing that is restored depends on it.
#pragma once

#include <map>

#include "clients/etcd/kv.h"
#include "clients/net/rpc.h"

namespace varve {

constexpr size_t kMostAnnouncedVolumes = 2048;
constexpr size_t kLongestAnnouncedText = 300;

struct HostAnnouncement {
  std::string version;
  // Each GROUP/VOLUME that it was asked to protect, with the reason if it has failed.
  std::map<std::string, std::string> volumes;
};

struct AnnounceHostReply {
  bool is_recorded = false;
  Revision revision;  // Of the host's entry.
};

struct AnnounceHostRequest {
  static constexpr std::string_view kMethod = "hosts.announce";
  using Reply = AnnounceHostReply;
  HostAnnouncement announcement;
  std::string certificate;  // The id of the one that its next connections use.
  Revision replaces;  // It is recorded only over this entry, so one that was held up undoes no later one.
};

}  // namespace varve
