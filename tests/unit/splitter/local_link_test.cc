// A door that has been handed on, and one that other users knock on.
#include "host/service/local_link.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/runtime/event_loop.h"
#include "base/util/error.h"

namespace varve::service {
namespace {

// Returns the child once it has ended, and its id is free.
HeldProcess run_in_child(const std::function<bool()>& work) {
  const pid_t child = ::fork();
  if (child == 0) ::_exit(work() ? 0 : 1);
  HeldProcess held(child);
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  return held;
}

class Door : public testing::Test {
 protected:
  Door() { name_.copy(&address_.sun_path[1], name_.size()); }

  bool call(decltype(&::connect) with, int socket) {
    return with(socket, reinterpret_cast<sockaddr*>(&address_),
                offsetof(sockaddr_un, sun_path) + 1 + name_.size()) == 0;
  }

  std::string name_ = fmt::format("varve-test-door:{}", ::getpid());
  sockaddr_un address_{.sun_family = AF_UNIX};
};

TEST_F(Door, LeadsToTheProcessThatAnswersAndNotToTheOneThatFirstListened) {
  const auto door = Descriptor::adopt(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0), "a door");
  const HeldProcess first =
      run_in_child([&] { return call(::bind, door->number()) && ::listen(door->number(), 1) == 0; });
  EXPECT_FALSE(first.signal(0));
  EXPECT_THROW(first.open_program(), Error);
  EventLoop().run([&]() -> Task<> {
    const auto successor = LocalLink::connect(name_);
    const auto predecessor = co_await LocalLink::accept(door);
    co_await predecessor->send({});
    co_await successor->receive();
    EXPECT_EQ(successor->peer().id(), ::getpid());
    EXPECT_EQ(predecessor->peer().id(), ::getpid());
    EXPECT_NO_THROW(successor->peer().open_program());
  });
}

TEST_F(Door, PassesOverOtherUsers) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can be another user";
  const auto door = LocalLink::listen(name_);
  run_in_child([&] {
    return ::syscall(SYS_setuid, 65534) == 0 && call(::connect, ::socket(AF_UNIX, SOCK_SEQPACKET, 0));
  });
  EventLoop().run([&]() -> Task<> {
    const auto own = LocalLink::connect(name_);
    EXPECT_EQ((co_await LocalLink::accept(door))->peer().id(), ::getpid());
  });
}

}  // namespace
}  // namespace varve::service
