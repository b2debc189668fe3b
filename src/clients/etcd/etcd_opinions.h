// etcd keeps no checksums in its database, and a seal cannot cover a row that is missing. So no answer counts
// until two members have given it. A cluster of one has only its seals.
#pragma once

#include <deque>

#include "clients/etcd/etcd_gateway.h"

namespace varve {

// Puts one read to one member after another.
class Etcd::Gateway::Opinions {
 public:
  Opinions(Gateway& gateway, std::string path, Json request)
      : gateway_(gateway), path_(std::move(path)), request_(std::move(request)) {}

  // From the usual member. The usual second one is asked at the same time.
  Task<Answer> first();

  // From a member that has not answered yet, however long that takes. Nothing if etcd has only one. Throws
  // kUnavailable if all have answered.
  Task<std::optional<Answer>> next();

 private:
  std::optional<size_t> untried() const;
  Task<> ask(size_t member);
  Task<> list_members();

  Gateway& gateway_;
  std::string path_;
  Json request_;
  size_t first_ = 0;
  std::set<std::string> heard_;  // By id: one member may have two addresses.
  std::set<size_t> asking_;
  std::set<size_t> failed_;
  std::deque<Answer> arrived_;
  Instant asked_at_;
  bool is_listing_ = false;
  Signal changed_;
  Scope tasks_;
};

}  // namespace varve
