#include "base/runtime/event_loop.h"

#include <openssl/rand.h>
#include <sys/resource.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>
#include <map>
#include <mutex>

#include "base/runtime/loop_core.h"
#include "base/runtime/machine.h"
#include "base/runtime/poller.h"
#include "base/runtime/scope.h"
#include "base/runtime/spare_time.h"
#include "base/runtime/thread_pool.h"
#include "base/util/defer.h"

namespace varve {
namespace {

namespace asio = boost::asio;

constexpr size_t kBlockingThreads = 64;
constexpr size_t kUrgentThreads = 4;
constexpr int kComputeNiceness = 10;

// Tasks that keep waking each other get this many rounds before sockets and timers have their turn.
constexpr int kRoundsInTurn = 16;
constexpr int kRoundsAfterClosing = 2;

constexpr Duration kLongTimer = 150ms;
constexpr int kSlackShare = 32;
constexpr Duration kMostSlack = 20ms;

thread_local EventLoop* this_threads_loop = nullptr;

bool is_ignored(int signal) {
  struct sigaction action{};
  return ::sigaction(signal, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

void prepare_process() {
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

// Most timers are timeouts that never ring, so setting and cancelling one makes no system call.
// Thousands of groups and volumes each look at something a few times a second. So a long timer may ring a
// little late, with its neighbours, and they wake the process once. Timers still ring in order.
class TimerQueue {
 public:
  explicit TimerQueue(asio::io_context& context) : alarm_(context) {}

  std::unique_ptr<Runtime::Timer> add(Instant when, Runtime::Callback callback) {
    const Key key{when, ++added_};
    const Instant latest = latest_for(when);
    waiting_.emplace(key, Waiting{latest, std::move(callback)});
    arm(latest);
    return std::make_unique<Entry>(*this, key);
  }

 private:
  using Key = std::pair<Instant, uint64_t>;

  struct Waiting {
    Instant latest;
    Runtime::Callback callback;
  };

  struct Entry : Runtime::Timer {
    Entry(TimerQueue& in, Key at) : queue(in), key(std::move(at)) {}
    ~Entry() override { queue.waiting_.erase(key); }
    TimerQueue& queue;
    Key key;
  };

  static Instant latest_for(Instant when) {
    const Instant now = Instant::clock::now();
    if (when < now + kLongTimer || when > Instant::max() - kMostSlack) return when;
    return when + std::min<Duration>((when - now) / kSlackShare, kMostSlack);
  }

  void arm(Instant when) {
    if (when >= armed_) return;
    armed_ = when;
    alarm_.expires_at(when);
    alarm_.async_wait([this](boost::system::error_code cancelled) {
      if (!cancelled) ring();
    });
  }

  void ring() {
    const Instant now = Instant::clock::now();
    while (!waiting_.empty() && waiting_.begin()->first.first <= now) {
      waiting_.extract(waiting_.begin()).mapped().callback();
    }
    armed_ = Instant::max();
    Instant next = Instant::max();
    for (auto each = waiting_.begin(); each != waiting_.end() && each->first.first < next; ++each)
      next = std::min(next, each->second.latest);
    arm(next);
  }

  asio::steady_timer alarm_;
  Instant armed_ = Instant::max();
  uint64_t added_ = 0;
  std::map<Key, Waiting> waiting_;
};

}  // namespace

struct EventLoop::State {
  void schedule_turn() {
    if (!std::exchange(turn_scheduled, true)) asio::post(context, [this] { turn(); });
  }

  void turn() {
    for (int round = 0; round < kRoundsInTurn && !ready.empty(); ++round) run_all(ready);
    run_all(closing);
    for (int round = 0; round < kRoundsAfterClosing && !ready.empty(); ++round) run_all(ready);
    turn_scheduled = false;
    if (own_core) own_core->note_turn(Instant::clock::now());
    if (!ready.empty() || !closing.empty()) schedule_turn();
  }

  void run_all(std::vector<Callback>& callbacks) {
    running.swap(callbacks);
    for (Callback& callback : running) std::exchange(callback, nullptr)();
    running.clear();
  }

  void watch(asio::signal_set& signals) {
    signals.async_wait([this, &signals](boost::system::error_code cancelled, int /*number*/) {
      if (cancelled || !in_run) return;
      if (stop_waiters == 0 || std::exchange(stopping, true)) return context.stop();
      stop.notify();
      watch(signals);
    });
  }

  // So that no pool is left without a thread when another has taken all that the process may have. It is done
  // at the first job, since threads inherit what the process has set by then.
  void start_pools() {
    try {
      for (auto* pool : {&compute, &brief, &deferrable, &urgent, &blocking}) pool->value().ensure_a_thread();
    } catch (const Error& refusal) {
      fmt::print(stderr, "varve: {}\n", refusal.what());
      std::_Exit(1);
    }
  }

  asio::io_context context{1};
  TimerQueue timers{context};
  std::vector<Callback> ready;
  std::vector<Callback> closing;
  std::vector<Callback> running;
  bool turn_scheduled = false;

  bool in_run = false;
  bool stopping = false;
  size_t stop_waiters = 0;
  Signal stop;

  std::optional<SpareTime> spare_time;
  std::optional<LoopCore> own_core;
  std::once_flag pools_started;
  size_t cores = usable_cores();
  std::optional<ThreadPool> compute{std::in_place, "varve-compute", cores, kComputeNiceness};
  std::optional<ThreadPool> brief{std::in_place, "varve-brief", cores, kComputeNiceness};
  std::optional<ThreadPool> deferrable{std::in_place, "varve-deferrable", std::max<size_t>(1, cores / 4),
                                       kComputeNiceness};
  std::optional<ThreadPool> urgent{std::in_place, "varve-urgent", kUrgentThreads, 0};
  std::optional<ThreadPool> blocking{std::in_place, "varve-blocking", kBlockingThreads, 0,
                                     ThreadPool::Jobs::kMayStall};
};

EventLoop::EventLoop() : state_(std::make_unique<State>()), outer_(enter_runtime(this)) {
  invariant(this_threads_loop == nullptr, "a thread has one event loop");
  this_threads_loop = this;
  prepare_process();
}

EventLoop::~EventLoop() {
  state_->compute.reset();
  state_->brief.reset();
  state_->deferrable.reset();
  state_->urgent.reset();
  state_->blocking.reset();
  this_threads_loop = nullptr;
  enter_runtime(outer_);
}

EventLoop& EventLoop::current() {
  invariant(this_threads_loop != nullptr, "this thread runs a real event loop");
  return *this_threads_loop;
}

void EventLoop::run(const std::function<Task<>()>& main) {
  State& state = *state_;
  state.context.restart();
  state.in_run = true;
  const Defer leave([&] { state.in_run = false; });
  asio::signal_set signals(state.context, SIGINT, SIGTERM);
  if (!is_ignored(SIGHUP)) signals.add(SIGHUP);  // nohup ignores it.
  state.watch(signals);

  auto failure = std::make_exception_ptr(Error(ErrorCode::kFailed, "interrupted"));
  Scope scope;
  scope.spawn([&]() -> Task<> {
    try {
      co_await main();
      failure = nullptr;
    } catch (...) {
      failure = std::current_exception();
    }
    state.context.stop();
  });
  for (Poller poller; state.context.run_one() > 0;) {
    while (poller.wants_polling(now()) && !state.context.stopped() &&
           (state.context.poll() > 0 || poller.pause())) {
    }
  }
  if (failure) std::rethrow_exception(failure);
}

Task<> EventLoop::stop_requested() {
  ++state_->stop_waiters;
  const Defer leave([this] { --state_->stop_waiters; });
  while (!state_->stopping) co_await state_->stop.wait();
}

asio::io_context& EventLoop::context() { return state_->context; }

void EventLoop::at_end_of_turn(Callback callback) {
  state_->closing.push_back(std::move(callback));
  state_->schedule_turn();
}

bool EventLoop::finish_blocking_jobs(Duration limit) {
  for (const Instant end = now() + limit; !state_->blocking->is_idle(); std::this_thread::sleep_for(1ms)) {
    if (now() > end) return false;
  }
  return true;
}

Instant EventLoop::now() { return Instant::clock::now(); }
Timestamp EventLoop::wall_time() { return Timestamp::clock::now(); }

uint64_t EventLoop::random() {
  uint64_t value = 0;
  invariant(RAND_bytes(reinterpret_cast<uint8_t*>(&value), sizeof value) == 1, "there is randomness");
  return value;
}

void EventLoop::post(Callback callback) {
  if (this_threads_loop != this) return asio::post(state_->context, std::move(callback));
  state_->ready.push_back(std::move(callback));
  state_->schedule_turn();
}

std::unique_ptr<Runtime::Timer> EventLoop::at(Instant when, Callback callback) {
  return state_->timers.add(when, std::move(callback));
}

void EventLoop::compute_in_spare_time() {
  if (state_->spare_time) return;
  state_->spare_time.emplace();
  state_->own_core.emplace();
}

void EventLoop::submit(Pool pool, Callback job) {
  std::call_once(state_->pools_started, [this] { state_->start_pools(); });
  if (pool == Pool::kUrgent) return state_->urgent->submit(std::move(job));
  if (state_->spare_time)
    job = [&spare_time = *state_->spare_time, work = std::move(job), pool] {
      LoopCore::keep_off();
      if (pool == Pool::kBlocking) return work();
      spare_time.run(work, pool == Pool::kDeferrable ? SpareTime::kEagerOffers : SpareTime::kUsualOffers);
    };
  if (pool == Pool::kBlocking) return state_->blocking->submit(std::move(job));
  if (pool == Pool::kDeferrable) return state_->deferrable->submit(std::move(job));
  (pool == Pool::kCompute ? state_->compute : state_->brief)->submit(std::move(job));
}

}  // namespace varve
