// Keeps the revocations in the bucket too, so that they outlast etcd's disks.
#pragma once

#include "clients/etcd/table.h"
#include "node/access/revocation_lists.h"

namespace varve {

// Those of the names that have had one revoked.
std::vector<Credential> of_revoked_names(std::vector<Credential> all);

// The same without the tokens, which end with etcd.
std::vector<Credential> worth_keeping(const Credentials& all);

// Merges them into etcd's list, and returns that.
Task<Credentials> give_to_etcd(Kv& kv, Credentials kept);

// Why people are shut out of a cluster that has been recovered. Empty if they are not.
Task<std::string> load_doubt_of_revocations(Kv& kv);

class RevocationArchive {
 public:
  // `authority` is the serial of the cluster's.
  RevocationArchive(Kv& kv, Mirror<Credential>& known, Bucket bucket, std::string authority,
                    std::function<Task<bool>()> has_adopted = {});

  // Gives etcd what only the bucket has, and the bucket what only etcd has. It also runs by itself.
  Task<> exchange();
  Task<> wait_until_read() const { return was_read_.get(); }

  // The cluster has adopted its history, but no node has yet been able to list and read the revocations.
  bool may_lack_some() const { return may_lack_some_; }

  // What the bucket has now. It needs no etcd.
  Task<Credentials> read_all();

 private:
  Task<> keep_exchanging();
  Task<> settle(std::string doubt);

  Kv& kv_;
  Mirror<Credential>& known_;
  RevocationLists lists_;
  std::function<Task<bool>()> has_adopted_;
  bool is_settled_ = false;  // Some node has given etcd all that the bucket had.
  bool may_lack_some_ = false;
  Promise<> was_read_;
  Semaphore turn_{1};
  Scope tasks_;
};

}  // namespace varve
