// Follows the bucket's copy of the revocations, for a process that has no etcd. It never writes there.
#pragma once

#include "node/access/revocation_archive.h"

namespace varve {

// `authority` is the serial of the cluster's.
std::string revocations_folder(const std::string& authority);
std::string revocations_key(const std::string& authority, uint64_t number);

bool is_revoked_in(const Credentials& all, const Identity& holder);

class StoredRevocations {
 public:
  StoredRevocations(Bucket bucket, std::string authority);

  // Until then it does not know what is revoked.
  Task<> wait_until_read() const { return was_read_.get(); }

  bool is_revoked(const Identity& peer) const { return is_revoked_in(heard_, peer); }

 private:
  Task<> look();
  Task<bool> read(std::string key);

  Bucket bucket_;
  std::string authority_;
  Credentials heard_;
  uint64_t newest_ = 1;
  Instant lists_from_ = Instant::min();
  Promise<> was_read_;
  Scope tasks_;
};

}  // namespace varve
