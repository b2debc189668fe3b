#include "base/runtime/scope.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/runtime/no_memory.h"

namespace varve {

// A coroutine that is on its scope's list for as long as its frame lives.
struct Scope::Root {
  struct promise_type {
    promise_type(Scope& owner, Task<>& /*task*/) : scope(owner) {}
    promise_type(const promise_type&) = delete;
    promise_type& operator=(const promise_type&) = delete;
    ~promise_type() {
      scope.tasks_.erase(place);
      if (scope.tasks_.empty()) scope.idle_.notify();
    }
    Root get_return_object() {
      place =
          scope.tasks_.insert(scope.tasks_.end(), std::coroutine_handle<promise_type>::from_promise(*this));
      return {};
    }
    static std::suspend_never initial_suspend() noexcept { return {}; }
    static std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    [[noreturn]] static void unhandled_exception() {
      try {
        throw;
      } catch (const std::bad_alloc&) {
        exit_for_want_of_memory();
      } catch (const std::exception& error) {
        panic(fmt::format("a background task failed: {}", error.what()));
      }
    }

    Scope& scope;
    std::list<std::coroutine_handle<>>::iterator place;
  };
};

Scope::Root Scope::run(Task<> task) {  // NOLINT(readability-convert-member-functions-to-static)
  Task<> local = std::move(task);      // So that it is gone before the scope counts as idle.
  co_await local;
}

void Scope::spawn(Task<> task) { run(std::move(task)); }

Task<> Scope::join() {
  while (!tasks_.empty()) co_await idle_.wait();
}

void Scope::cancel() {
  while (!tasks_.empty()) tasks_.back().destroy();
}

Task<> parallel_for(size_t count, size_t limit, std::function<Task<>(size_t)> body) {
  if (count == 0) co_return;
  const Promise<> done;
  size_t next = 0;
  size_t finished = 0;
  Scope workers;
  for (size_t worker = 0; worker < std::clamp<size_t>(limit, 1, count); ++worker) {
    workers.spawn([&]() -> Task<> {
      try {
        while (next < count && !done.settled()) {
          co_await body(next++);
          if (++finished == count) done.set();
        }
      } catch (...) {
        done.fail(std::current_exception());
      }
    });
  }
  co_await done.get();
}

Task<> repeat(std::string what, Duration pause, std::function<Task<>()> step) {
  std::string last_complaint;
  while (true) {
    try {
      co_await step();
      last_complaint.clear();
    } catch (const Error& error) {
      if (std::exchange(last_complaint, error.what()) != error.what())
        spdlog::warn("{}: {}", what, error.what());
    }
    co_await sleep_for(pause);
  }
}

}  // namespace varve
