#include "base/inbox.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>

namespace varve {

struct Inbox::Letter {
  std::function<void()> callback;
  Letter* older = nullptr;
};

Inbox::Inbox(boost::asio::io_context& context) : bell_(context, eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  listen();
}

Inbox::~Inbox() { take_all(); }

void Inbox::post(std::function<void()> callback) {
  auto* letter = new Letter{std::move(callback), newest_};  // NOLINT(cppcoreguidelines-owning-memory)
  while (!newest_.compare_exchange_weak(letter->older, letter)) {
  }
  eventfd_write(bell_.native_handle(), 1);
}

void Inbox::listen() {
  bell_.async_read_some(boost::asio::buffer(&rings_, sizeof rings_), [this](auto cancelled, size_t /*size*/) {
    if (cancelled) return;
    listen();
    for (auto& callback : take_all()) std::exchange(callback, nullptr)();
  });
}

std::vector<std::function<void()>> Inbox::take_all() {
  std::vector<std::function<void()>> callbacks;
  for (std::unique_ptr<Letter> letter(newest_.exchange(nullptr)); letter; letter.reset(letter->older))
    callbacks.push_back(std::move(letter->callback));
  std::ranges::reverse(callbacks);
  return callbacks;
}

}  // namespace varve
