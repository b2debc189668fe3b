#include "cli/recovery_application.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "base/runtime/child.h"
#include "base/util/units.h"
#include "config/text.h"

namespace varve::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPause = 200ms;

std::string this_boot() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

// A splitter that starts makes its socket anew. One that replaces another keeps it, and the clients too.
int64_t birth_of(const fs::path& socket) {
  std::error_code ignored;
  return fs::last_write_time(socket, ignored).time_since_epoch().count();
}

void throw_if(const std::optional<Error>& failure) {
  if (failure) throw Error(*failure);
}

}  // namespace

Application::Application(const PlannedGroup& group, fs::path socket, fs::path logs, bool is_test)
    : group_(group), socket_(std::move(socket)), logs_(std::move(logs)), is_test_(is_test) {
  if (std::error_code ignored; is_test_ || !fs::exists(note_path(), ignored)) return;
  try {
    const Json noted = Json::parse(read_text_file(note_path()));
    if (noted.at("boot") != this_boot()) return;
    earlier_ = {noted.at("socket") == birth_of(socket_), noted.at("started")};
    if (!noted.contains("time")) return;
    earlier_->held = {.time = parse_time(noted.at("time").get<std::string>()),
                      .position = Position{noted.at("position").get<uint64_t>()},
                      .is_unproven = noted.at("unproven"),
                      .warnings = noted.at("warnings")};
  } catch (const Json::exception&) {
    earlier_ = Earlier{};
  }
}

fs::path Application::note_path() const {
  return fmt::format("{}.{}.started", socket_.string(), group_.name);
}

void Application::note(bool has_started) const {
  if (is_test_) return;
  Json noted{{"boot", this_boot()}, {"socket", birth_of(socket_)}, {"started", has_started}};
  if (moment) {
    noted.update({{"time", format_time(moment->time)},
                  {"position", moment->position.value},
                  {"unproven", moment->is_unproven},
                  {"warnings", moment->warnings}});
  }
  write_private_file(note_path(), noted.dump(-1, ' ', false, Json::error_handler_t::replace));
}

Task<bool> Application::is_left_running(std::function<Task<bool>()> has_clients) {
  if (!earlier_ || group_.start.empty()) co_return false;
  const Earlier earlier = *earlier_;
  const bool is_connected = co_await has_clients();
  const bool may_be_up = group_.health.empty()
                             ? is_connected && earlier.has_started
                             : is_connected || (earlier.has_started && earlier.is_of_this_splitter);
  if (may_be_up && !co_await attempt("health", group_.health, now() + group_.timeout)) co_return true;
  if (group_.stop.empty() && is_connected && earlier.has_started) co_return true;

  std::string why = "the plan has no `stop` for it";
  if (!group_.stop.empty()) {
    spdlog::info("stopping what an earlier run has left of {}", group_.name);
    const std::optional<Error> failure = co_await attempt("stop", group_.stop, now() + group_.timeout);
    if (!failure) co_return false;
    why = failure->what();
  }
  if (!co_await has_clients()) co_return false;
  throw Error(
      ErrorCode::kFailed,
      "{0} is not started again, since its volumes are still in use after an earlier `start`, and {1}. "
      "Make it healthy, or stop it and disconnect its volumes. Then give --resume {0}",
      group_.name, why);
}

Task<> Application::start(Instant deadline) {
  note(false);
  throw_if(co_await attempt("start", group_.start, deadline));
  note(true);
}

Task<> Application::wait_until_healthy(Instant deadline) const {
  throw_if(co_await attempt("health", group_.health, deadline, true));
}

Task<> Application::stop() const { throw_if(co_await attempt("stop", group_.stop, now() + group_.timeout)); }

Task<std::optional<Error>> Application::attempt(std::string_view what, std::string command, Instant deadline,
                                                bool repeats) const {
  const ChildOptions how{{{"VARVE_GROUP", group_.name},
                          {"VARVE_SOCKET", socket_},
                          {"VARVE_POINT", moment ? format_time(moment->time) : ""},
                          {"VARVE_TEST", is_test_ ? "1" : ""}},
                         logs_ / fmt::format("{}.{}.log", group_.name, what)};
  const std::vector<std::string> words{"/bin/sh", "-ec", std::move(command)};
  std::string outcome = "timed out";
  do {
    Child child(words, how);
    while (!child.poll() && now() < deadline) co_await sleep_for(10ms);
    const std::optional<int> code = child.poll();
    if (code == 0) co_return std::nullopt;
    if (code) outcome = fmt::format("exited with {}", *code);
    if (repeats) co_await sleep_for(kPause);
  } while (repeats && now() + kPause < deadline);
  co_return Error(ErrorCode::kFailed, "the {} command of {} {}: see {}", what, group_.name, outcome,
                  how.output);
}

}  // namespace varve::cli
