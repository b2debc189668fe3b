// How a host gets its certificate without the cluster file. Any node answers, and signs with its own key.
#pragma once

#include "protocol/access_messages.h"

namespace varve {

constexpr Duration kLongestInvitation = std::chrono::days(30);

struct Invited {
  Credential listed;
  std::string token;  // See config/invitation.h.
};

// For an administrator who may manage all of those groups. A repeat makes another invitation.
struct InviteRequest {
  static constexpr std::string_view kMethod = "access.invite";
  using Reply = Invited;
  std::string host;
  std::vector<std::string> groups;  // With none, those that the caller may manage.
  Duration lifetime = 1h;
  std::vector<Address> nodes;  // As the host will reach them. With none, as the cluster lists them.
};

struct Joined {
  std::string authority;
  std::string certificate;  // The host's, and then the node's.
};

// From whoever holds an invitation. It may be repeated with the same key. Throws kFailed if the invitation is
// used, expired or revoked. One that the node does not know is refused at the handshake.
struct JoinRequest {
  static constexpr std::string_view kMethod = "access.join";
  using Reply = Joined;
  std::string public_key;  // PEM.
};

// From a host that has joined. Gives nothing while its certificate has over half of its time left, and the
// node that signed it is not revoked.
struct RenewHostRequest {
  static constexpr std::string_view kMethod = "access.renew_host";
  using Reply = std::optional<Joined>;
  std::string public_key;
  bool is_forced = false;
};

}  // namespace varve
