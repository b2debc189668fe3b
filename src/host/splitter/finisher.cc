// The splitter's side.
#include "host/splitter/finisher.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include "base/runtime/child.h"
#include "base/util/codec.h"
#include "host/splitter/finisher_link.h"

namespace varve::splitter {
namespace {

constexpr Duration kBetweenLooks = 1s;

// A copy into fresh memory is dear, so the few desks that are used most keep theirs.
constexpr size_t kBusyDesks = 8;
constexpr uint64_t kKeptByBusyDesk = 4 * kMiB;
constexpr uint64_t kKeptByOtherDesk = 64 * kKiB;

std::shared_ptr<Descriptor> made(int number) {
  if (number < 0) throw_errno("cannot make a file");
  return Descriptor::adopt(number, "a file of the finisher");
}

struct SocketPair {
  SocketPair() {
    std::array<int, 2> ends{};
    if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
      throw_errno("cannot make a socket");
    ours = made(ends[0]);
    theirs = made(ends[1]);
  }

  std::shared_ptr<Descriptor> ours;
  std::shared_ptr<Descriptor> theirs;
};

struct FinisherProcess {
  explicit FinisherProcess(const std::vector<std::string>& command)
      : child(command, {.input = link.theirs->number()}) {
    link.theirs.reset();
  }
  FinisherProcess(const FinisherProcess&) = delete;
  FinisherProcess& operator=(const FinisherProcess&) = delete;
  ~FinisherProcess() { child.leave_running(); }

  SocketPair link;
  Child child;
  size_t desks = 0;
};

}  // namespace

struct Deposit::Desk {
  explicit Desk(std::shared_ptr<FinisherProcess> of)
      : process(std::move(of)), kept(process->desks < kBusyDesks ? kKeptByBusyDesk : kKeptByOtherDesk) {
    send_packet(process->link.ours->number(), as_view("desk"),
                {ends.theirs->number(), memory->number(), bell->number()});
    ++process->desks;
  }

  void put(const Descriptor& file, std::optional<uint32_t> sector_size, std::span<const Edit> edits) {
    FinishOrder order{file.path(), sector_size};
    for (const auto& [record, keep_allocated] : edits) {
      order.steps.push_back({static_cast<uint8_t>(record.kind),
                             {record.offset, record.length},
                             keep_allocated,
                             record.payload});
    }
    const Chain encoded = encode_chain(order);
    length = size_of(encoded);
    memory->write(0, encoded);
    send_packet(ends.ours->number(), encode(length), {file.number()});
  }

  // The kernel drops the file of a packet that is read with no room for it.
  void clear() const {
    ::recv(ends.theirs->number(), nullptr, 0, MSG_DONTWAIT);
    if (length > kept) std::ignore = ::ftruncate(memory->number(), static_cast<off_t>(kept));
  }

  std::shared_ptr<FinisherProcess> process;
  uint64_t kept;
  SocketPair ends;
  std::shared_ptr<Descriptor> memory = made(::memfd_create("varve-edits", MFD_CLOEXEC));
  std::shared_ptr<Descriptor> bell = made(::eventfd(0, EFD_CLOEXEC));
  uint64_t length = 0;
};

namespace {

class Desks {
 public:
  // Threads that hang on a disk may outlive the process's static objects.
  static Desks& of_process() {
    static Desks& desks = *new Desks;
    return desks;
  }

  void use(std::vector<std::string> command) { command_ = std::move(command); }

  // Null if there is no finisher, or the order cannot be put there.
  std::unique_ptr<Deposit::Desk> take_with(const Descriptor& file, std::optional<uint32_t> sector_size,
                                           std::span<const Edit> edits) {
    std::unique_ptr<Deposit::Desk> desk = take();
    try {
      if (desk) desk->put(file, sector_size, edits);
    } catch (const Error& error) {
      complain(error);
      give_back(std::exchange(desk, nullptr));
    }
    return desk;
  }

  std::unique_ptr<Deposit::Desk> take() {
    if (command_.empty()) return nullptr;
    const std::lock_guard lock(mutex_);
    try {
      keep_running();
      if (idle_.empty()) return process_ ? std::make_unique<Deposit::Desk>(process_) : nullptr;
    } catch (const Error& error) {
      complain(error);
      return nullptr;
    }
    std::unique_ptr<Deposit::Desk> desk = std::move(idle_.back());
    idle_.pop_back();
    return desk;
  }

  void give_back(std::unique_ptr<Deposit::Desk> desk) {
    if (!desk) return;
    desk->clear();
    const std::lock_guard lock(mutex_);
    if (desk->process != process_) return;
    const auto place = std::ranges::upper_bound(idle_, desk->kept, {}, &Deposit::Desk::kept);
    idle_.insert(place, std::move(desk));
  }

 private:
  void keep_running() {
    const Instant time = Instant::clock::now();
    if (looked_at_ && time < *looked_at_ + kBetweenLooks) return;
    looked_at_ = time;
    if (process_ && !process_->child.poll()) return;
    if (process_)
      spdlog::warn("the process that finishes a killed splitter's writes has ended: it is started again");
    idle_.clear();
    process_.reset();
    process_ = std::make_shared<FinisherProcess>(command_);
  }

  void complain(const Error& error) {
    if (!has_complained_.exchange(true))
      spdlog::warn("a kill could now leave a part of an unacknowledged write: {}", error.what());
  }

  std::vector<std::string> command_;
  std::atomic<bool> has_complained_ = false;
  std::mutex mutex_;  // Guards all below.
  std::shared_ptr<FinisherProcess> process_;
  std::optional<Instant> looked_at_;
  std::vector<std::unique_ptr<Deposit::Desk>> idle_;  // Those that keep most are last.
};

}  // namespace

void use_finisher(std::vector<std::string> command) { Desks::of_process().use(std::move(command)); }

void start_finisher() { Desks::of_process().give_back(Desks::of_process().take()); }

Deposit::Deposit(const Descriptor& file, std::span<const Edit> edits)
    : desk_(Desks::of_process().take_with(file, std::nullopt, edits)) {}

Deposit::~Deposit() { Desks::of_process().give_back(std::move(desk_)); }

bool hand_over(const Descriptor& file, std::optional<uint32_t> sector_size, const Edit& edit,
               const WriteAlarm* alarm) {
  std::unique_ptr<Deposit::Desk> desk = Desks::of_process().take_with(file, sector_size, {&edit, 1});
  if (!desk) return false;
  const WriteAlarm::HelpersWrite helpers(alarm, desk->process->child.id());
  ::eventfd_write(desk->bell->number(), 1);
  // The second tells only of the finisher's end.
  std::array<pollfd, 2> news{{{desk->ends.ours->number(), POLLIN}, {desk->process->link.ours->number()}}};
  while (::poll(news.data(), news.size(), -1) <= 0) {
  }
  const std::optional<Packet> answer = take_packet(desk->ends.ours->number());
  Desks::of_process().give_back(std::move(desk));
  if (!answer) return false;
  const auto outcome = decode<FinishOutcome>(answer->content);
  if (outcome.failure) throw Error(*outcome.failure, "{}", outcome.why);
  return true;
}

}  // namespace varve::splitter
