// Fetches one volume's orders from its group's leader, carries them out, and reports back.
#pragma once

#include "host/splitter/freezer.h"
#include "host/splitter/volume.h"

namespace varve::splitter {

class OrderTaker {
 public:
  OrderTaker(ClusterClient& cluster, Volume& volume, Freezer& freezer,
             std::function<std::string()> trouble_of_host);

 private:
  struct Job {
    Order order;
    OrderStatus status;
    Instant asked;
    Scope task;
  };

  Task<> keep_polling();
  Task<> poll(Location at);
  Job& find_or_start(const Order& order);
  Task<> run(Job& job);
  void forget_old_jobs();

  ClusterClient& cluster_;
  Volume& volume_;
  Freezer& freezer_;
  std::function<std::string()> trouble_of_host_;
  Signal job_ended_;
  std::map<uint64_t, Job> jobs_;
  Scope polling_;
};

}  // namespace varve::splitter
