#pragma once

#include "node/control/operations.h"

namespace varve::control {

struct Context;

// Returns what its maker must know. Throws if it is pinned, and a pin would keep nothing.
Task<std::vector<std::string>> check_new_bookmark(ClusterClient& cluster, std::string group, Bookmark made);

Task<Plan<CreateBookmark>> plan(Context& context, CreateBookmark op);
Task<Bookmark> act(Context& context, CreateBookmark op, CreateBookmark::Basis time);

Task<Plan<SetPin>> plan(Context& context, SetPin op);
Task<Bookmark> act(Context& context, SetPin op, SetPin::Basis time);

Task<Plan<DeleteBookmark>> plan(Context& context, DeleteBookmark op);
Task<Done> act(Context& context, DeleteBookmark op, Done);

}  // namespace varve::control
