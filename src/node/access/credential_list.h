// The certificates and tokens that have been issued, in etcd. Checks are from memory, so they go on while
// etcd is down. A node that cannot reach etcd learns of revocations from other nodes, and from the bucket.
#pragma once

#include "node/access/kept_revocations.h"
#include "protocol/directory.h"

namespace varve {

inline std::string credential_key(std::string_view id) { return fmt::format("credentials/{}", id); }

// When each holder's certificate expires: the one that is in service, or else the last that is not revoked.
// A renewal that has not reached its splitter or node thus ends no warning.
std::map<std::pair<std::string, Role>, Timestamp> certificate_expiries(
    const std::vector<Credential>& credentials);

// Marks that certificate, and no other of its holder, as in service. Does nothing unless it is `holder`'s.
Task<> put_in_service(Kv& kv, Identity holder, std::string id);

// The serials of the certificates for etcd whose nodes are revoked.
std::vector<std::string> revoked_for_etcd(const Credentials& all);

class CredentialList {
 public:
  // Credentials expire by `cluster_time`, so that one node's wrong clock neither ends nor extends any.
  // None is deleted unless `is_time_agreed`.
  CredentialList(Kv& kv, RpcServer& server, RpcClient& rpc, Directory& directory,
                 std::function<Timestamp()> cluster_time, std::function<bool()> is_time_agreed);

  // Until then it does not know what is revoked.
  Task<> wait_until_loaded();

  // From now on revocations are kept there too. `authority` is the cluster's, in PEM.
  void keep_in(Bucket bucket, const std::string& authority);
  void keep_on(Disk& disk, const std::string& authority);
  Task<> wait_for_archive();  // Until etcd has all that is kept there.

  // A person is also shut out once their certificate has expired.
  bool is_shut_out(const Identity& peer) const;
  bool is_revoked(const Identity& holder) const;

  // Whether the host has had certificates, and all are revoked.
  bool is_host_revoked(const std::string& host) const;

  // Whether the certificate that made this token or invitation, or a renewal of it, is still good.
  bool has_live_maker(const Credential& made) const;

  // Whether the node that signed this host's certificate has been revoked since.
  bool has_revoked_signer(const Identity& host) const;

  // As this node last heard from etcd.
  Mirror<Credential>& known() { return known_; }

  // Asks etcd. The epoch if that name has never been revoked.
  Task<Timestamp> last_revocation_of(std::string name);

  // Asks etcd. Throws kDenied if that certificate, or a renewal of it, is revoked.
  Task<> require_not_revoked(Identity holder);

  // Keeps this node's certificates on the list. Ends by throwing kDenied, once it is revoked.
  Task<> stay_listed(std::string pem, std::string for_etcd = {});

  // Whether the cluster has adopted its history, as after the loss of etcd. Set it before keep_in().
  std::function<Task<bool>()> has_adopted;

 private:
  const Credential* find(std::string_view id) const;
  Task<> hear_from_peers();
  Task<> hear_from_bucket();
  bool is_revoked(const Credential& listed) const;
  Task<> record_certificate(RecordCertificateRequest request, bool is_own);
  Task<> record(Credential credential);
  Task<Credential> record_token(Identity caller, RecordTokenRequest request);
  Task<std::vector<Credential>> list();
  Task<Revoked> revoke(std::string holder_or_id, Warrant warrant);
  Task<Identity> check_token(std::string id);
  Task<> drop_expired_tokens();

  Kv& kv_;
  RpcClient& rpc_;
  Directory& directory_;
  std::function<Timestamp()> cluster_time_;
  std::function<bool()> is_time_agreed_;
  Mirror<Credential> known_;
  Credentials heard_;  // While that could not follow etcd.
  std::optional<RevocationArchive> archive_;
  Scope tasks_;
};

}  // namespace varve
