// Follows the bucket's copy of the revocations, for a process that has no etcd. It never writes there.
#pragma once

#include "base/runtime/scope.h"
#include "node/access/revocation_lists.h"

namespace varve {

bool is_revoked_in(const Credentials& all, const Identity& holder);

// Throws kDenied if that certificate, or a renewal of it, is revoked.
void require_renewable(const Credentials& all, const Identity& holder);
Identity holder_in(const std::string& pem);  // Its name and serial.

// What the list gets for a certificate, and for the one for etcd beside it.
std::vector<Credential> entries_for(const RecordCertificateRequest& request, bool is_self_listed);

class StoredRevocations {
 public:
  StoredRevocations(Bucket bucket, std::string authority);

  // Until then it does not know what is revoked.
  Task<> wait_until_read() const { return was_read_.get(); }

  bool is_revoked(const Identity& peer) const { return is_revoked_in(heard_, peer); }

 private:
  Task<> look();

  RevocationLists lists_;
  Credentials heard_;
  Instant lists_from_ = Instant::min();
  Promise<> was_read_;
  Scope tasks_;
};

}  // namespace varve
