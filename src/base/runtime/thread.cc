#include "base/runtime/thread.h"

#include <system_error>

#include "base/util/error.h"

namespace varve {

std::thread start_thread(std::function<void()> body) {
  try {
    return std::thread(std::move(body));
  } catch (const std::system_error& refusal) {
    throw Error(ErrorCode::kFailed,
                "cannot start a thread: {}. Raise this process's limit of tasks or of memory",
                refusal.code().message());
  }
}

}  // namespace varve
