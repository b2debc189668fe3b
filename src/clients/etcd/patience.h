// How long to wait for etcd where there is a way on without it.
#pragma once

#include "clients/etcd/table.h"

namespace varve {

// An outage is waited out once, and not again by each step of a command. `watching` is any small mirror,
// which tries etcd all the time. The short try is for an etcd that has just returned.
template <class T>
Duration patience_with_etcd(const Mirror<T>& watching) {
  constexpr Duration kUsual = 2s;  // It outlasts an election.
  return !watching.is_following() && watching.state_age() > kUsual ? Duration(100ms) : kUsual;
}

}  // namespace varve
