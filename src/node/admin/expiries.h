// When the certificates end that no list of credentials has: those of etcd's members, and a node's own for
// HTTPS. Whoever runs on one notes its end in etcd.
#pragma once

#include "clients/etcd/kv.h"
#include "protocol/directory.h"

namespace varve {

class CredentialList;

struct Expiry {
  std::string role;    // "node", "etcd" or "web".
  std::string holder;  // A node's name, or a member's endpoint.
  Timestamp at;
};

// Again and again, since etcd may have been down, or founded anew.
constexpr Duration kNoteExpiryEvery = 10s;

// An empty `certificate` says that the holder has none.
Task<> note_expiry(Kv& kv, std::string role, std::string holder, std::string certificate);

// Those, and the nodes' certificates that are in service. It leaves out holders that have left the cluster.
Task<std::vector<Expiry>> load_expiries(Kv& kv, Directory& directory, CredentialList& credentials);

}  // namespace varve
