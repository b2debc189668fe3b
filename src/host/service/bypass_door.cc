#include "host/service/bypass_door.h"

#include "host/service/door.h"
#include "host/service/station.h"

namespace varve::service {
namespace {

constexpr const char* kDoor = "bypass-door";
constexpr Duration kPatience = 30s;
constexpr size_t kLongestUser = 64;

// The two sides may be of different releases, so fields are only ever added.
struct BypassOrder {
  std::string user;
};

struct BypassAnswer {
  std::string failure;
  splitter::BypassOutcomes outcomes;
};

Task<> answer(splitter::Splitter& volumes, std::unique_ptr<LocalLink> link) {
  const auto order = peek<BypassOrder>((co_await with_timeout(kPatience, "", link->receive())).message);
  BypassAnswer reply;
  try {
    reply.outcomes = co_await volumes.bypass(order.user.substr(0, kLongestUser));
  } catch (const Error& error) {
    reply.failure = error.what();
  }
  co_await link->send({encode(reply)});
}

std::unique_ptr<LocalLink> reach(const std::filesystem::path& state) {
  std::unique_ptr<LocalLink> link = knock(state, kDoor);
  if (!link) {
    throw Error(ErrorCode::kNotFound,
                "no splitter runs on {}: give the --state of this host's `varve protect`", state.string());
  }
  return link;
}

}  // namespace

Task<> answer_bypasses(Station& station) {
  std::shared_ptr<Descriptor> door;
  Scope answering;
  co_await repeat("listening for `varve bypass`", 1s, [&]() -> Task<> {
    if (!door) door = co_await open_door(*station.state, station.options.state, kDoor);
    while (true) {
      std::unique_ptr<LocalLink> link = co_await LocalLink::accept(door);
      answering.spawn(deliver(answer(*station.volumes, std::move(link)), Promise<>()));
    }
  });
}

void require_splitter(const std::filesystem::path& state) { reach(state); }

Task<splitter::BypassOutcomes> order_bypass(std::filesystem::path state, std::string user) {
  const std::unique_ptr<LocalLink> link = reach(state);
  co_await link->send({encode(BypassOrder{std::move(user)})});
  const Parcel parcel = co_await with_timeout(kPatience, "the splitter's answer", link->receive());
  const auto reply = peek<BypassAnswer>(parcel.message);
  if (!reply.failure.empty()) {
    throw Error(ErrorCode::kFailed, "nothing was bypassed, since the state directory cannot record it: {}",
                reply.failure);
  }
  co_return reply.outcomes;
}

}  // namespace varve::service
