#include "host/service/candidacy.h"

#include "base/io/installed_program.h"
#include "host/service/door.h"

namespace varve::service {
namespace {

constexpr const char* kDoorFile = "successor-door";
constexpr Duration kLookEvery = 250ms;

}  // namespace

Task<> Candidacy::displace_earlier(std::filesystem::path state) {
  try {
    knock(state, kDoorFile);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDenied) throw;  // Another user has the name, so that one has ended.
  }
  std::shared_ptr<Descriptor> door;
  try {
    door = co_await open_door_unlocked(state, kDoorFile);
  } catch (const Error& error) {
    throw Error(error.code(), "a later reload could not find this splitter: {}", error.what());
  }
  listening_.spawn(repeat("listening for a later reload", kLookEvery, [this, door]() -> Task<> {
    co_await LocalLink::accept(door);
    is_displaced_ = true;
  }));
}

void Candidacy::require_current() const {
  if (is_displaced_) throw Error(ErrorCode::kFailed, "a later reload stands by instead of this one");
  if (predecessor_.id() != 0 && predecessor_.has_ended())
    throw Error(ErrorCode::kFailed, "it has ended, so this one stands by no longer");
  if (!is_still_installed())
    throw Error(ErrorCode::kFailed, "the program that stood by is no longer installed");
}

Task<> Candidacy::watch() const {
  for (;; co_await sleep_for(kLookEvery)) require_current();
}

}  // namespace varve::service
