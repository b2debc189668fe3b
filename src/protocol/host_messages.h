// What a splitter says about its host, for `varve host list`. Nothing that is restored depends on it.
#pragma once

#include <map>

#include "clients/net/rpc.h"

namespace varve {

constexpr size_t kMostAnnouncedVolumes = 2048;
constexpr size_t kLongestAnnouncedText = 300;

struct HostAnnouncement {
  std::string version;
  // Each GROUP/VOLUME that it was asked to protect, with the reason if it has failed.
  std::map<std::string, std::string> volumes;
};

struct AnnounceHostRequest {
  static constexpr std::string_view kMethod = "hosts.announce";
  using Reply = Done;
  HostAnnouncement announcement;
  std::string certificate;  // The id of the one that its next connections use.
};

}  // namespace varve
