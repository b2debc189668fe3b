// The newest change of one kind that a node has made or seen in etcd, kept in a file on its disk.
#pragma once

#include "base/io/disk.h"
#include "base/runtime/scope.h"
#include "clients/etcd/etcd.h"

namespace varve {

class NotedMark {
 public:
  NotedMark(Disk& disk, std::string file) : disk_(disk), file_(std::move(file)) {}

  // Call it first. A file that cannot be read counts as empty.
  Task<> load();

  const EtcdMark& value() const { return value_; }

  // Whether the file has that revision of that etcd, or a later one.
  bool covers(const EtcdMark& mark) const;

  // Takes `mark` if it is newer, or of another etcd.
  void raise(EtcdMark mark);

  // A node whose disk is slow or hung must still be able to give its logs away, so this waits only briefly.
  Task<> wait_until_it_covers(EtcdMark mark);

 private:
  Task<> keep_saved();

  Disk& disk_;
  std::string file_;
  EtcdMark value_;
  EtcdMark saved_;
  std::optional<Instant> saving_since_;
  Signal changed_;
  Scope tasks_;
};

}  // namespace varve
