#include "world/world.h"

#include "base/util/mistakes.h"

namespace varve::sim {

Instant Process::now() { return world_.now() - steady_lag_; }
Timestamp Process::wall_time() { return world_.true_time() + clock_error_; }
uint64_t Process::random() { return world_.random(); }

void Process::enter(const Callback& action) {
  Runtime* outer = enter_runtime(this);
  action();
  enter_runtime(outer);
}

void Process::run(const Scheduled& event) {
  if (event.callback) return enter(event.callback);
  if (const auto live = event.of_timer.lock()) enter(*live);
}

void Process::dispatch(Scheduled event) {
  if (!paused_ && held_.empty() && step_time_ == 0s) return run(event);
  held_.push_back(std::move(event));
  if (!paused_) work_off_held();
}

void Process::resume() {
  paused_ = false;
  work_off_held();
}

void Process::work_off_held() {
  if (std::exchange(is_working_off_, true)) return;
  const auto work_off = [this] {
    is_working_off_ = false;
    while (!paused_ && !held_.empty()) {
      const Scheduled event = std::move(held_.front());
      held_.pop_front();
      run(event);
      if (step_time_ > 0s && !held_.empty()) return work_off_held();
    }
  };
  world_.schedule(world_.now() + step_time_, {.callback = work_off});
}

void Process::post(Callback callback) {
  world_.schedule(world_.now(), {.process = this, .callback = std::move(callback)});
}

std::unique_ptr<Runtime::Timer> Process::at(Instant when, Callback callback) {
  struct SimTimer : Timer {
    explicit SimTimer(World& in) : world(in) {}
    ~SimTimer() override {
      if (auto entry = world.events_.extract(key)) world.take(std::move(entry));
    }
    World& world;
    World::EventKey key;
    std::shared_ptr<Callback> callback;
  };
  auto timer = std::make_unique<SimTimer>(world_);
  timer->callback = std::make_shared<Callback>(std::move(callback));
  timer->key = world_.schedule(when + steady_lag_, {.process = this, .of_timer = timer->callback});
  return timer;
}

void Process::submit(Pool /*pool*/, Callback job) {
  world_.schedule(world_.now() + world_.between(1us, 200us), {.callback = std::move(job)});
}

World::EventKey World::schedule(Instant when, Scheduled event) {
  const EventKey key{std::max(when, now_), ++scheduled_};
  if (spare_entries_.empty()) return events_.emplace(key, std::move(event)).first->first;
  Events::node_type& entry = spare_entries_.back();
  entry.key() = key;
  entry.mapped() = std::move(event);
  events_.insert(std::move(entry));
  spare_entries_.pop_back();
  return key;
}

Scheduled World::take(Events::node_type entry) {
  return std::move(spare_entries_.emplace_back(std::move(entry)).mapped());
}

void World::take_in(World& past) {
  past_ = &past;
  past_lag_ = now_ - past.now_;
  for (Process& process : past.processes_) process.pause();
}

void World::step() {
  const bool is_pasts_turn = past_ != nullptr && !past_->events_.empty() &&
                             past_->events_.begin()->first.first + past_lag_ < events_.begin()->first.first;
  auto& events = is_pasts_turn ? past_->events_ : events_;
  auto entry = events.extract(events.begin());
  now_ = entry.key().first + (is_pasts_turn ? past_lag_ : Duration{});
  if (past_ != nullptr) past_->now_ = now_ - past_lag_;
  Scheduled event = (is_pasts_turn ? *past_ : *this).take(std::move(entry));
  if (event.process == nullptr) return event.callback();
  event.process->dispatch(std::move(event));
}

void World::run(const std::function<Task<>()>& main, Duration limit) {
  const uint64_t mistakes = mistakes_reported();
  bool ended = false;
  std::exception_ptr failure;
  Scope scope;
  main_.enter([&] {
    scope.spawn([&]() -> Task<> {
      try {
        co_await with_timeout(limit, "the simulation", main());
      } catch (...) {
        failure = std::current_exception();
      }
      ended = true;
    });
  });
  while (!ended) step();
  if (failure) std::rethrow_exception(failure);
  // The product mends these, so they would otherwise hide from every test.
  if (mistakes_reported() != mistakes)
    throw Error(ErrorCode::kFailed, "all else went right, but the product caught mistakes of its own");
}

Timestamp World::true_time() const {
  constexpr Timestamp kOrigin = std::chrono::sys_days(std::chrono::year(2030) / 1 / 1);
  return kOrigin + now_.time_since_epoch();
}

bool World::chance(double probability) {
  return static_cast<double>(random_() >> 11) * 0x1p-53 < probability;
}

Duration World::between(Duration least, Duration most) {
  return least + Duration(below((most - least).count() + 1));
}

}  // namespace varve::sim
