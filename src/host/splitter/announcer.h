// Tells the cluster this host's version and volumes, those that could not start too.
#pragma once

#include "protocol/cluster_client.h"
#include "protocol/host_messages.h"

namespace varve::splitter {

class Announcer {
 public:
  Announcer(ClusterClient& cluster, std::string version, const std::vector<std::string>& volumes = {})
      : cluster_(cluster), announcement_{std::move(version)} {
    name_volumes(volumes);
  }

  // All that it is to protect now.
  void name_volumes(const std::vector<std::string>& volumes);

  // It is silent until then.
  void begin();

  void note_failure(const std::string& volume, std::string_view reason);
  void note_delay(const std::string& volume, std::string_view reason);
  void note_start(const std::string& volume) { note_failure(volume, ""); }
  bool has_failed(const std::string& volume) const;
  void note_certificate(std::string id);

  // Tries briefly to deliver what is new, before the process ends.
  Task<> flush();

 private:
  Task<> keep_announcing();
  Task<> announce(Duration patience);

  ClusterClient& cluster_;
  HostAnnouncement announcement_;
  std::set<std::string> delayed_;  // They are announced as failed ones are, but may yet start.
  std::string certificate_;
  Revision revision_;  // Of this host's entry, as last heard.
  bool has_begun_ = false;
  uint64_t changes_ = 1;
  uint64_t delivered_ = 0;
  Signal changed_;
  Scope tasks_;
};

}  // namespace varve::splitter
