// What an operation works with on a node.
#pragma once

#include "node/access/audit_log.h"
#include "node/control/operations.h"
#include "node/history/service.h"

namespace varve {
class Source;
}

namespace varve::control {

class JobBoard;

constexpr Duration kStepPatience = 15s;

struct Workplace {
  ClusterClient& own;  // With the node's rights. It reads history, so the user needs no key.
  Bucket bucket;       // The store itself, and no cache of uploads.
  ScratchPlace scratch;
  AuditLog& audit;
  JobBoard& jobs;
  Semaphore long_reads{8};  // Each fills a cache.
};

struct Context {
  Workplace& node;
  Identity who;
  ClusterClient& cluster;  // With the user's rights, so each step is judged and audited as theirs.
  std::vector<std::string> warnings;
};

struct Reading {
  bool accepts_unproven = false;
  bool is_patient = false;  // It waits out an outage of the store.
  bool leaves_pin = false;  // What it holds stays so for some minutes.
};

// Runs `use` on a group's history, which is kept from being collected meanwhile.
Task<> with_history(Context& context, std::string group, Reading how, std::function<Task<>(Source&)> use);

}  // namespace varve::control
