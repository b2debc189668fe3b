#include "host/splitter/order_taker.h"

#include <spdlog/spdlog.h>

namespace varve::splitter {
namespace {

constexpr Duration kReportEvery = 500ms;
constexpr Duration kRetryPause = 250ms;
constexpr Duration kLocatePatience = 10s;

// Longer than a caller keeps asking, so that an order that it sends again is not carried out again.
constexpr Duration kJobRemembered = 1min;

}  // namespace

OrderTaker::OrderTaker(ClusterClient& cluster, Volume& volume, Freezer& freezer,
                       std::function<std::string()> trouble_of_host)
    : cluster_(cluster), volume_(volume), freezer_(freezer), trouble_of_host_(std::move(trouble_of_host)) {
  polling_.spawn(keep_polling());
}

Task<> OrderTaker::keep_polling() {
  const std::string& group = volume_.name().group;
  for (std::optional<Location> at = cluster_.last_location(group); !volume_.has_ended(); at.reset()) {
    try {
      if (!at) at = co_await cluster_.locate(group, kLocatePatience);
      co_await poll(*at);
    } catch (const Error& error) {
      spdlog::debug("{}: asking for orders: {}", volume_.name().text(), error.what());
    }
    co_await sleep_for(kRetryPause);
  }
}

Task<> OrderTaker::poll(Location at) {
  PollOrdersRequest request{.group = at.group.id, .volume = volume_.name().volume};
  while (true) {
    forget_old_jobs();
    request.session = volume_.session();
    request.trouble = volume_.trouble();
    if (request.trouble.empty()) request.trouble = trouble_of_host_();
    const std::vector<Order> orders = co_await cluster_.rpc().call(at.leader, request, kOrderPollLasts + 1s);
    bool all_done = true;
    for (const Order& order : orders) all_done = find_or_start(order).status.done && all_done;
    if (!all_done) co_await job_ended_.wait_for(kReportEvery);
    request.answers.clear();
    for (const Order& order : orders) request.answers[order.id] = jobs_.at(order.id).status;
  }
}

OrderTaker::Job& OrderTaker::find_or_start(const Order& order) {
  const auto [entry, is_new] = jobs_.try_emplace(order.id);
  Job& job = entry->second;
  job.asked = now();
  if (is_new) {
    job.order = order;
    job.task.spawn(run(job));
  }
  return job;
}

Task<> OrderTaker::run(Job& job) {
  try {
    if (job.order.kind == OrderKind::kFreeze) {
      job.status.bytes = co_await freezer_.freeze(job.order.token) ? 1 : 0;
    } else if (job.order.kind == OrderKind::kThaw) {
      co_await freezer_.thaw(job.order.token);
    } else if (job.order.kind == OrderKind::kVouch) {
      co_await volume_.promise_to_stay();
    } else {
      co_await volume_.carry_out(job.order, job.status);
    }
  } catch (const Error& error) {
    job.status.error = error.code();
    job.status.message = error.what();
  }
  job.status.done = true;
  job_ended_.notify();
}

// A comparison that nobody waits for is dropped. Whatever changes something runs to its end.
void OrderTaker::forget_old_jobs() {
  std::erase_if(jobs_, [](const auto& entry) {
    const Job& job = entry.second;
    const bool compares = job.order.kind == OrderKind::kVerify || job.order.kind == OrderKind::kSettle;
    return now() - job.asked > kJobRemembered && (job.status.done || compares);
  });
}

}  // namespace varve::splitter
