// Keeps a request that was held up, in a paused node or on a cut link, from being carried out after its
// command has ended.
//
// A command takes a warrant, which is the revision of a key of etcd, and its requests change etcd only while
// that key stays as it is. Taking another ends it: the command does that last, and so does any later one on
// that subject.
#pragma once

#include "clients/etcd/kv.h"
#include "protocol/cluster_client.h"

namespace varve {

struct Warrant {
  uint16_t slot = 0;  // Subjects share a fixed number of keys.
  Revision revision;  // Zero for a request that is harmless however late it comes.
};

// Operators may take the warrants of these two. They have keys of their own, so that no operator can hold up
// a revocation.
inline std::string bookmark_subject(const std::string& group, const std::string& name) {
  return group + "@" + name;
}
inline std::string drill_subject(const std::string& group) { return group + "@"; }
inline bool is_open_to_operators(std::string_view subject) { return subject.find('@') != std::string::npos; }

// The warrant of one subject serves for all that share its slot.
uint16_t warrant_slot(std::string subject);

struct TakeWarrantRequest {
  static constexpr std::string_view kMethod = "admin.take_warrant";
  using Reply = Warrant;
  std::string subject;  // One of those, or the name of a group, a node or a credential.
};

// For a command. Calls `send`, again if another command ends its warrant. After it has returned, no copy
// of what `send` has sent can change anything.
Task<> with_warrant(ClusterClient& cluster, std::string subject, Duration patience,
                    std::function<Task<>(Warrant)> send);

// The rest is for nodes.
Task<Warrant> take_warrant(Kv& kv, std::string subject);

// Makes `transaction` fail once the warrant is over.
void expect_warrant(KvTransaction& transaction, Warrant warrant);

// Throws kFenced if it is over.
Task<> require_warrant(Kv& kv, Warrant warrant);

// Returns whether it was applied. Throws kFenced if the warrant is over.
Task<bool> commit_under(Kv& kv, Warrant warrant, KvTransaction transaction);

}  // namespace varve
