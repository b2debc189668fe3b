#include "host/splitter/finisher.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include "host/splitter/durable_editor.h"
#include "host/splitter/finisher_link.h"

namespace varve::splitter {
namespace {

// The end of a splitter's socket that its finisher has, once `send` has used the other and that has closed.
std::shared_ptr<Descriptor> left_by_dead_splitter(const std::function<void(int)>& send) {
  std::array<int, 2> ends{};
  EXPECT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data()), 0);
  send(ends[0]);
  ::close(ends[0]);
  return Descriptor::adopt(ends[1], "a socket");
}

TEST(Finisher, MakesADeadSplittersEditOnlyWhereNoOtherHostCanHaveTheDisk) {
  for (const bool is_device : {false, true}) {
    const auto disk = Descriptor::adopt(::memfd_create("disk", 0), "a disk");
    disk->truncate(8 * kKiB);
    const Bytes content(std::string(8 * kKiB, 'x'));
    const FinishOrder order{
        "a disk",
        is_device ? std::optional<uint32_t>(512) : std::nullopt,
        {{static_cast<uint8_t>(RecordKind::kWrite), {0, content.size()}, false, content}}};
    const auto memory = Descriptor::adopt(::memfd_create("order", 0), "an order");
    memory->write(0, encode_chain(order));
    const auto bell = Descriptor::adopt(::eventfd(0, 0), "a bell");
    const auto desk =
        left_by_dead_splitter([&](int end) { send_packet(end, encode(memory->size()), {disk->number()}); });
    const auto link = left_by_dead_splitter([&](int end) {
      send_packet(end, as_view("desk"), {desk->number(), memory->number(), bell->number()});
    });
    const pid_t finisher = ::fork();
    if (finisher == 0) {
      ::dup2(link->number(), STDIN_FILENO);
      run_finisher();
      ::_exit(0);
    }
    int status = -1;
    ::waitpid(finisher, &status, 0);
    EXPECT_EQ(status, 0);
    ::fcntl(disk->number(), F_SETFL, 0);
    EXPECT_EQ(disk->read(0, content.size()) == content, !is_device);
  }
}

}  // namespace
}  // namespace varve::splitter
