// Who may do what to which group. Every such decision is made here.
//
// A role has a fixed set of rights. An identity that is not limited has them in every group. A limited one
// has grants, each written PATTERN or PATTERN:RIGHT,RIGHT..., and has a right only where a grant gives it. A
// pattern is a group's name, in which * stands for any text. A grant never gives more than the role has.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "clients/net/network.h"

namespace varve {

enum class Right : uint8_t {
  kSee,       // Status, bookmark lists, activity and metrics. Any other right brings it.
  kRead,      // The bytes of history: restore, serve, mount, diff, files and images.
  kClone,     // For a person, to give a host a point. For a host, to fill a disk from one that it was given.
  kBookmark,  // To create and pin bookmarks.
  kRollBack,  // To change live volumes: rollback and repair. It brings kBookmark, for the way back.
  kManage,    // To create, change and delete the group, and to invite hosts to it. It brings those above.
  kProtect,   // For a host, to serve volumes of the group.
  kAdminister,  // Nodes, credentials, collection and the audit log. No limited identity has it.
};

std::string_view right_name(Right right);

// An empty `group` stands for the whole cluster, on which a limited identity has no right.
bool has_right(const Identity& who, Right right, std::string_view group = {});

// Throws kDenied, in words that are the same whether or not the group exists.
void require_right(const Identity& who, Right right, std::string_view group = {});

// Throws kUsage unless each is well formed, and names only rights that `role` has.
void check_grants(Role role, const std::vector<std::string>& grants);

// Whether `maker` has every right that `made` has, in every group that could ever exist.
bool has_all_rights_of(const Identity& maker, const Identity& made);

// Those of a limited identity that give it this right.
std::vector<std::string> patterns_with(const Identity& who, Right right);

// Whether `who` has `right` in every group that one of `grants` could match. No grants match all groups.
bool has_right_throughout(const Identity& who, Right right, const std::vector<std::string>& grants);

}  // namespace varve
