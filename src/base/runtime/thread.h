#pragma once

#include <functional>
#include <thread>

namespace varve {

// Throws kFailed if a limit of threads or of memory refuses it.
std::thread start_thread(std::function<void()> body);

}  // namespace varve
