// A node's answers to protocol/invitation_messages.h.
#pragma once

#include "clients/net/tls_network.h"
#include "node/access/audit_log.h"
#include "node/access/credential_list.h"
#include "protocol/invitation_messages.h"

namespace varve {

class Invitations {
 public:
  struct Parts {
    Kv& kv;
    Directory& directory;
    CredentialList& credentials;
    AuditLog& audit;
    TlsCredentials signer;  // This node's.
    std::function<Timestamp()> cluster_time;
  };

  Invitations(Parts parts, RpcServer& server);

  void sign_with(TlsCredentials signer) { parts_.signer = std::move(signer); }

  Task<Invited> invite(Identity caller, InviteRequest request);
  Task<Joined> join(Identity guest, JoinRequest request);
  Task<std::optional<Joined>> renew(Identity host, RenewHostRequest request);

 private:
  struct Signed {
    Joined reply;
    Credential entry;
  };

  void require_free_name(const Identity& caller, const std::string& host) const;
  Task<> require_usable(Credential invitation, std::string key);
  Signed sign(const Identity& host, const std::string& public_key) const;
  Task<> drop_old_invitations();

  Parts parts_;
};

}  // namespace varve
