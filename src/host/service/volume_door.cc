#include "host/service/volume_door.h"

#include "base/runtime/scope.h"
#include "base/util/codec.h"
#include "host/service/bypass_door.h"
#include "host/service/door.h"

namespace varve::service {
namespace {

constexpr Duration kTimeToSpeak = 30s;
constexpr Duration kTimeToStart = 60s;

Task<> answer_order(std::unique_ptr<LocalLink> link, CarryOut carry_out) {
  const auto order = peek<VolumeOrder>((co_await with_timeout(kTimeToSpeak, "", link->receive())).message);
  VolumeAnswer reply;
  try {
    reply = co_await carry_out(order);
  } catch (const Error& error) {
    reply = {error.code(), error.what()};
  }
  co_await link->send({encode(reply)});
}

// The door for bypasses opens first.
Task<std::unique_ptr<LocalLink>> wait_at_door(std::filesystem::path state) {
  for (const Instant deadline = now() + kTimeToStart; now() < deadline; co_await sleep_for(20ms)) {
    if (std::unique_ptr<LocalLink> link = knock(state, kVolumeDoor)) co_return link;
    require_splitter(state);
  }
  throw Error(ErrorCode::kUnavailable, "the splitter on {} is still starting, or is of an earlier release",
              state.string());
}

}  // namespace

Task<> answer_volume_orders(std::shared_ptr<Descriptor> door, CarryOut carry_out) {
  Scope answering;
  co_await repeat("listening for `varve volume add`", 1s, [&]() -> Task<> {
    while (true) {
      std::unique_ptr<LocalLink> link = co_await LocalLink::accept(door);
      answering.spawn(deliver(answer_order(std::move(link), carry_out), Promise<>()));
    }
  });
}

Task<VolumeAnswer> give_volume_order(std::filesystem::path state, VolumeOrder order) {
  for (bool was_cut_off = false;; was_cut_off = true) {
    std::optional<VolumeAnswer> reply;
    try {
      const std::unique_ptr<LocalLink> link = co_await wait_at_door(state);
      const auto exchange = [&]() -> Task<> {
        co_await link->send({encode(order)});
        reply = peek<VolumeAnswer>((co_await link->receive()).message);
      };
      co_await deliver(exchange(), Promise<>());
    } catch (const Error& error) {
      if (!was_cut_off || error.code() != ErrorCode::kNotFound) throw;
      throw Error(ErrorCode::kFailed, "the splitter on {} has ended: once it runs, give this command again",
                  state.string());
    }
    if (reply && reply->error) throw Error(*reply->error, "{}", reply->message);
    if (reply) co_return *reply;
    co_await sleep_for(100ms);
  }
}

}  // namespace varve::service
