#include <fcntl.h>
#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include "base/io/descriptor.h"
#include "base/runtime/child.h"
#include "base/util/defer.h"
#include "base/util/units.h"
#include "cli/recovery_checks.h"
#include "cli/recovery_plan.h"
#include "cli/scratch.h"
#include "config/text.h"
#include "history/standby/local_folder.h"
#include "host/nbd/served.h"

namespace varve::cli {
namespace {

namespace fs = std::filesystem;

constexpr size_t kGroupsAtOnce = 64;
constexpr Duration kPause = 200ms;
constexpr Duration kCatchUpPatience = 30s;
constexpr Duration kCatchUpPause = 1s;
constexpr Duration kSplitterPatience = 10min;

struct Options {
  std::string plan;
  std::string report;
  std::string resume;
  bool test = false;
  ReadingOptions reading{.cache = 2 * kGiB};
};

struct Member {
  const PlannedGroup* planned = nullptr;
  std::unique_ptr<Source> source;
  std::unique_ptr<Moment> moment;
  std::unique_ptr<nbd::Served> served;  // In a test.
  std::optional<standby::Held> held;
  std::string from;                  // The point for `protect --from`,
  std::vector<std::string> claimed;  // of this GROUP or each GROUP/VOLUME. Other disks go on as they are.
  bool holds_its_point = false;      // By the cluster's word, as its application started.
  std::string result = "not started";
  std::optional<Duration> started;  // These count from the command's start.
  std::optional<Duration> healthy;
  std::optional<Duration> checked;
};

bool accepts_connections(const fs::path& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.native().copy(address.sun_path, sizeof address.sun_path) == sizeof address.sun_path)
    throw Error(ErrorCode::kUsage, "{} is too long for a socket", path.string());
  const int probe = ::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  const Defer closing([probe] { ::close(probe); });
  return ::connect(probe, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

// It only chooses the splitter's options. That judges the disk, and reports one that cannot be opened.
bool begins_with_data(const fs::path& path) {
  constexpr uint64_t kMostLookedAt = 256 * kMiB;
  try {
    const Descriptor disk(path, O_RDONLY | O_NONBLOCK);
    const auto start = static_cast<uint64_t>(std::max<off_t>(::lseek(disk.number(), 0, SEEK_DATA), 0));
    const uint64_t end = std::min(disk.size(), start + kMostLookedAt);
    for (uint64_t at = start; at < end; at += kMiB) {
      if (!is_all_zero(disk.read(at, std::min(kMiB, end - at)))) return true;
    }
    return false;
  } catch (const Error&) {
    return false;
  }
}

class Recovery {
 public:
  Recovery(Invocation& invocation, const Options& options, const RecoveryPlan& plan, Archive& archive,
           fs::path report)
      : invocation_(invocation),
        options_(options),
        plan_(plan),
        archive_(archive),
        report_(std::move(report)) {
    for (const PlannedGroup& group : plan.groups) members_.push_back({&group});
  }

  Task<> run() {
    const auto interrupted = [this]() -> Task<> {
      co_await invocation_.loop().stop_requested();
      throw Error(ErrorCode::kFailed, "it was interrupted");
    };
    co_await note_failure(race(bring_up(), interrupted()));
    for (size_t left = options_.test ? members_.size() : 0; left > 0; --left)
      co_await note_failure(take_down(members_[left - 1]));
    if (failure_ && !options_.test) tell_of_released(*failure_);
    write_report();
    if (failure_) throw Error(*failure_);
  }

 private:
  Task<> note_failure(Task<> work) {
    try {
      co_await work;
    } catch (const Error& error) {
      if (failure_) spdlog::error("{}", error.what());
      if (!failure_) failure_ = error;
    }
  }

  void tell_of_released(Error& failure) const {
    std::vector<std::string> groups;
    for (const Member& member : members_) {
      if (is_released(member)) groups.push_back(member.planned->name);
    }
    if (groups.empty()) return;
    failure =
        Error(failure.code(),
              "{}\nThe disks of {} are released, so no standby keeps them current. Mend the cause and run "
              "the plan again, or give the recovery up and run the standby with --take-back --once",
              failure.what(), fmt::join(groups, ", "));
  }

  Task<> for_each_member(Task<> (Recovery::*step)(Member&)) {
    return parallel_for(members_.size(), kGroupsAtOnce,
                        [this, step](size_t i) { return (this->*step)(members_[i]); });
  }

  Task<> bring_up() {
    if (options_.test) {
      co_await serve_copies();
    } else if (options_.resume.empty()) {
      co_await for_each_member(&Recovery::check_ready);  // Of all of them, before the first is released.
      if (!plan_.standby.empty()) co_await for_each_member(&Recovery::release);
      co_await start_splitter();
    } else {
      co_await for_each_member(&Recovery::open_named_point);
    }
    serving_ = now() - began_;
    for (Member& member : members_) co_await start(member);
    if (!options_.test) co_await for_each_member(&Recovery::await_verdict);
  }

  Task<> open_named_point(Member& member) {
    if (const std::optional<Point>& point = member.planned->point) co_await open(member, *point);
  }

  Task<> open(Member& member, Point point) {
    member.moment.reset();
    member.source = std::make_unique<Source>(archive_, member.planned->name);
    member.source->give_up(options_.reading.given_up);
    member.moment = co_await open_moment(*member.source, point, {});
    const Moment& moment = *member.moment;
    const Caveats caveats = caveats_of(*member.source, point, moment.mark().time);
    member.held = {.time = moment.mark().time,
                   .position = moment.position(),
                   .volumes = moment.volumes(),
                   .is_unproven = caveats.is_unproven,
                   .warnings = caveats.warnings};
    if (plan_.standby.empty() &&
        choose_volumes(moment, names_in(member.planned->disks)).size() < moment.volumes().size())
      throw Error(ErrorCode::kUsage, "the plan lacks a disk for some volume of {}", member.planned->name);
  }

  standby::Held held_by_standby(const Member& member) const {
    const standby::Finding found = inspect(member);
    if (!found.held) {
      throw Error(ErrorCode::kFailed, "the standby in {} holds no moment of {}: {}. Run it with --once",
                  plan_.standby.string(), member.planned->name, found.why_none);
    }
    return *found.held;
  }

  standby::Finding inspect(const Member& member) const {
    return standby::LocalFolder(plan_.standby / member.planned->name).inspect();
  }

  VolumePaths disks_of(const Member& member) const {
    const std::string& group = member.planned->name;
    VolumePaths disks = member.planned->disks;
    if (plan_.standby.empty()) return disks;
    for (const auto& [id, volume] : inspect(member).volumes) {
      if (!disks.emplace(volume.name, plan_.standby / group / standby::image_name(volume.name)).second)
        throw Error(ErrorCode::kUsage, "the standby has {}/{}: take it out of `disks`", group, volume.name);
    }
    return disks;
  }

  bool is_released(const Member& member) const {
    return !plan_.standby.empty() && standby::LocalFolder(plan_.standby / member.planned->name).is_released();
  }

  Task<> open_copy(Member& member) {
    const PlannedGroup& group = *member.planned;
    if (is_released(member))
      throw Error(ErrorCode::kFailed, "the standby's disks of {} are released, so it does not follow",
                  group.name);
    Point point = Latest{};
    if (!plan_.standby.empty()) point = Resolved{held_by_standby(member).time};
    co_await open(member, group.point.value_or(point));
    const fs::path folder = scratch_.path() / group.name;
    fs::create_directory(folder);
    member.served =
        std::make_unique<nbd::Served>(*member.moment, member.moment->volumes(),
                                      std::max(16 * kMiB, options_.reading.cache / 4 / members_.size()),
                                      nbd::scratch_overlays(folder), nbd::ServedOptions{.warms_up = true});
  }

  Task<> serve_copies() {
    co_await for_each_member(&Recovery::open_copy);
    nbd::Exports exports;
    for (const Member& member : members_)
      exports.insert(member.served->exports().begin(), member.served->exports().end());
    socket_ = sockets_.path() / "nbd";
    server_.emplace(nbd::ServerOptions{.listen = "unix:" + socket_.string()}, exports);
  }

  // With no --from, a splitter takes only the volume's present disk, or one that it finds to hold `latest`.
  std::vector<std::string> names_to_claim(const Member& member) const {
    const PlannedGroup& group = *member.planned;
    std::vector<std::string> names;
    if (plan_.standby.empty()) {
      for (const auto& [volume, disk] : group.disks) {
        if (!begins_with_data(disk)) names.push_back(fmt::format("{}/{}", group.name, volume));
      }
    } else if (const standby::Finding found = inspect(member);
               found.held || found.volumes.empty() || !is_released(member)) {
      names.push_back(group.name);
    }
    return names;
  }

  // A moment becomes a group's present only if the plan names it, or the cluster says that it is `latest`.
  Task<> check_ready(Member& member) {
    const PlannedGroup& group = *member.planned;
    try {
      co_await invocation_.cluster().locate(group.name, kPatience);
    } catch (const Error& error) {
      throw Error(error.code(),
                  "{}\nA recovery needs a cluster that has adopted the bucket. To rehearse, add --test",
                  error.what());
    }
    co_await require_all_and_idle(invocation_.cluster(), group.name, names_in(disks_of(member)));
    member.claimed = names_to_claim(member);
    if (member.claimed.empty()) co_return co_await open_named_point(member);
    const Instant deadline = now() + std::min(kCatchUpPatience, group.timeout);
    while (true) {
      const std::string lag = co_await choose_moment(member);
      if (lag.empty()) break;
      if (now() > deadline) throw Error(ErrorCode::kFailed, "{}", lag);
      co_await sleep_for(kCatchUpPause);
    }
  }

  // A state directory uses each --from once, so every run must give the same one. The splitter waits for it
  // to be shipped.
  static void fill_from_latest(Member& member, Mark latest) {
    member.from = "latest";
    standby::Held& held = member.held.value();
    if (std::exchange(held.position, latest.position) == latest.position) return;
    held.time = latest.time;
    held.warnings.push_back(fmt::format(
        "{0}@latest was not in the bucket yet, so see `varve group show {0}` for whether it is exact",
        member.planned->name));
  }

  // Returns what has yet to catch up, if anything.
  Task<std::string> choose_moment(Member& member) {
    const std::string& group = member.planned->name;
    const Point point = member.planned->point.value_or(Latest{});
    const auto lag = [&](std::string_view holder, const standby::Held& held, Position wanted) {
      return fmt::format(
          "the {0} holds {1}@position:{2}, of {3}, and not position:{4}. Let it catch up. To go on without "
          "the writes between them, give that group "
          "point = \"position:{2}\"",
          holder, group, held.position.value, format_time(held.time), wanted.value);
    };
    co_await open(member, point);
    const standby::Held stored = member.held.value();
    member.from = fmt::format("position:{}", stored.position.value);
    if (std::holds_alternative<Duration>(point)) {
      throw Error(ErrorCode::kUsage, "a while ago is another moment at each run: give {} point = {:?}", group,
                  member.from);
    }
    if (std::holds_alternative<Latest>(point)) {
      const Mark latest = co_await ask_for_latest(invocation_.cluster(), group, stored.volumes);
      if (plan_.standby.empty() && stored.position <= latest.position) {
        fill_from_latest(member, latest);
        co_return std::string();
      }
      const bool is_accepted = stored.position > latest.position && !options_.reading.given_up.empty();
      if (stored.position != latest.position && !is_accepted)
        co_return lag("bucket", stored, latest.position);
    }
    if (!plan_.standby.empty()) member.held = held_by_standby(member);
    const standby::Held& held = member.held.value();
    co_return held.position == stored.position ? std::string() : lag("standby", held, stored.position);
  }

  Task<> release(Member& member) {
    if (member.claimed.empty()) co_return;
    const Position checked = member.held.value().position;
    standby::LocalFolder folder(plan_.standby / member.planned->name);
    member.held = co_await folder.release();
    if (!member.held || member.held->position != checked)
      throw Error(ErrorCode::kFailed, "the disks of {} changed as they were released", member.planned->name);
  }

  // The command may be the splitter, or may start it and exit.
  Task<> start_splitter() {
    std::vector<std::string> options;
    std::vector<std::string> volumes;
    for (const Member& member : members_) {
      const std::string& group = member.planned->name;
      for (const std::string& name : member.claimed)
        options.insert(options.end(), {"--from", fmt::format("{}@{}", name, member.from)});
      for (const auto& [volume, disk] : disks_of(member))
        volumes.push_back(fmt::format("{}/{}={}", group, volume, disk.string()));
    }
    if (plan_.standby.empty() && !options.empty()) options.emplace_back("--fill");
    std::vector<std::string> words{"/bin/sh", "-ec", plan_.protect, "sh"};
    for (const auto& more : {options, volumes}) words.insert(words.end(), more.begin(), more.end());
    const std::string log = report_ / "protect.log";
    Child child(words, {{{"VARVE_SOCKET", socket_},
                         {"VARVE_CONFIG", config_},
                         {"VARVE_OPTIONS", fmt::to_string(fmt::join(options, " "))},
                         {"VARVE_VOLUMES", fmt::to_string(fmt::join(volumes, " "))}},
                        log});
    spdlog::info("starting the splitter");
    for (const Instant deadline = now() + kSplitterPatience; !accepts_connections(socket_);) {
      if (child.poll().value_or(0) != 0 || now() > deadline)
        throw Error(ErrorCode::kFailed, "no splitter serves {}: see {}", socket_.string(), log);
      co_await sleep_for(kPause);
    }
    child.leave_running();
  }

  std::string log_of(const Member& member, std::string_view what) const {
    return report_ / fmt::format("{}.{}.log", member.planned->name, what);
  }

  // With `repeats` it is run until it passes.
  Task<> require_pass(const Member& member, std::string_view what, std::string command, Instant deadline,
                      bool repeats = false) const {
    ChildOptions how{{{"VARVE_GROUP", member.planned->name},
                      {"VARVE_SOCKET", socket_},
                      {"VARVE_POINT", member.held ? format_time(member.held->time) : ""},
                      {"VARVE_TEST", options_.test ? "1" : ""}},
                     log_of(member, what)};
    const std::vector<std::string> words{"/bin/sh", "-ec", std::move(command)};
    std::string outcome = "timed out";
    do {
      Child child(words, how);
      while (!child.poll() && now() < deadline) co_await sleep_for(10ms);
      const std::optional<int> code = child.poll();
      if (code == 0) co_return;
      if (code) outcome = fmt::format("exited with {}", *code);
      if (repeats) co_await sleep_for(kPause);
    } while (repeats && now() + kPause < deadline);
    throw Error(ErrorCode::kFailed, "the {} command of {} {}: see {}", what, member.planned->name, outcome,
                how.output);
  }

  // From here on `held` is what the cluster says is served.
  Task<> learn_what_is_served(Member& member) const {
    const PlannedGroup& group = *member.planned;
    const std::optional<standby::Held> wanted = std::exchange(member.held, std::nullopt);
    const std::vector<VolumeView> served = co_await wait_until_served(
        invocation_.cluster(), group.name, names_in(disks_of(member)), group.timeout);
    member.holds_its_point = wanted && holds(served, *wanted);
    member.held = member.holds_its_point ? wanted : present_of(served);
    if (!group.point || member.holds_its_point) co_return;
    throw Error(
        ErrorCode::kFailed,
        "the disks of {0} do not hold the plan's point, and are served as they are. To go back to it, "
        "run `varve rollback {0}@position:{1}`. To keep what they hold, take its `point` out of the "
        "plan. Then give --resume {0}",
        group.name, wanted.value().position.value);
  }

  // One group's failure does not end the wait for the others.
  Task<> await_verdict(Member& member) {
    const auto check = [&]() -> Task<> {
      try {
        co_await wait_until_checked(invocation_.cluster(), member.planned->name, names_in(disks_of(member)),
                                    member.claimed.empty() || !member.holds_its_point,
                                    member.planned->timeout);
      } catch (const Error& error) {
        if (error.code() == ErrorCode::kInGap) {
          member.result = "failed";
          member.held.reset();
        }
        throw;
      }
      member.checked = now() - began_;
    };
    co_await note_failure(check());
  }

  Task<> start(Member& member) const {
    const PlannedGroup& group = *member.planned;
    spdlog::info("starting {}", group.name);
    member.result = "failed";
    if (!options_.test) co_await learn_what_is_served(member);
    const Instant deadline = now() + group.timeout;
    member.started = now() - began_;
    co_await require_pass(member, "start", group.start, deadline);
    co_await require_pass(member, "health", group.health, deadline, true);
    member.healthy = now() - began_;
    member.result = "up";
  }

  // An application that was refused a read has shown nothing about its moment.
  Task<> take_down(Member& member) const {
    if (!member.started) co_return;
    const std::string result = std::exchange(member.result, "failed");
    co_await require_pass(member, "stop", member.planned->stop, now() + member.planned->timeout);
    if (const auto& failure = member.served->read_failure()) throw Error(*failure);
    if (!failure_) co_await member.moment->confirm_at_end();
    member.result = result;
  }

  void write_report() {
    const auto seconds = [](std::optional<Duration> time) { return time ? Json(to_seconds(*time)) : Json(); };
    const auto rough = [](std::optional<Duration> time) { return time ? format_rough_duration(*time) : ""; };
    Json groups = Json::array();
    Table table{{"GROUP", "RESULT", "MOMENT", "ITS AGE", "STARTED AFTER", "UP AFTER", "CHECKED AFTER"}};
    std::string warnings;
    for (const auto& [planned, source, moment, served, held, from, claimed, holds_its_point, result, started,
                      healthy, checked] : members_) {
      Json entry{{"group", planned->name},
                 {"result", result},
                 {"started_seconds", seconds(started)},
                 {"up_seconds", seconds(healthy)},
                 {"checked_seconds", seconds(checked)}};
      std::optional<Duration> age;
      if (held) {
        age = std::max<Duration>(0s, began_at_ - held->time);
        entry.update({{"time", format_time(held->time)},
                      {"position", held->position.value},
                      {"age_seconds", seconds(age)},
                      {"unproven", held->is_unproven},
                      {"warnings", held->warnings}});
        for (const std::string& warning : held->warnings) warnings += warning + ".\n";
      }
      groups.push_back(std::move(entry));
      table.push_back({planned->name, result, held ? format_time(held->time) : "", rough(age), rough(started),
                       rough(healthy), rough(checked)});
    }
    Json report{{"test", options_.test},
                {"passed", !failure_},
                {"began", format_time(began_at_)},
                {"serving_seconds", seconds(serving_)},
                {"up_seconds", seconds(members_.back().healthy)},
                {"groups", groups},
                {"report", report_.string()}};
    if (failure_) report.update({{"error", failure_->what()}, {"exit_code", exit_code_of(failure_->code())}});
    const std::string text =
        fmt::format("{}\n{}The {} of {} has {}. Its report and logs are in {}", format_table(table), warnings,
                    options_.test ? "test" : "recovery", format_time(began_at_),
                    failure_ ? "failed" : "passed", report_.string());
    invocation_.print(report, text);
    write_private_file(report_ / "report.json",
                       report.dump(2, ' ', false, Json::error_handler_t::replace) + "\n");
    write_private_file(report_ / "report.txt", fmt::format("{}\n{}", text, failure_ ? failure_->what() : ""));
  }

  Invocation& invocation_;
  const Options& options_;
  const RecoveryPlan& plan_;
  Archive& archive_;
  fs::path report_;
  std::string config_ = invocation_.options().config_file;
  fs::path socket_ = plan_.socket;
  Instant began_ = now();
  Timestamp began_at_ = runtime().wall_time();
  std::optional<Duration> serving_;
  std::optional<Error> failure_;
  ScratchFolder scratch_{options_.reading.scratch};
  ScratchFolder sockets_{"/tmp"};  // A socket's path must be short.
  std::vector<Member> members_;
  std::optional<nbd::Server> server_;
};

Task<> run(Invocation& invocation, const Options& options) {
  RecoveryPlan plan = load_recovery_plan(options.plan);
  if (!options.resume.empty()) {
    plan.groups.erase(plan.groups.begin(),
                      std::ranges::find(plan.groups, options.resume, &PlannedGroup::name));
    if (plan.groups.empty()) throw Error(ErrorCode::kUsage, "the plan has no group {:?}", options.resume);
    if (!accepts_connections(plan.socket))
      throw Error(ErrorCode::kUsage, "--resume needs the splitter that serves {}", plan.socket.string());
  } else if (!options.test && accepts_connections(plan.socket)) {
    throw Error(ErrorCode::kUsage,
                "a splitter serves {} already. To go on with a recovery, give --resume GROUP. To rehearse, "
                "give --test",
                plan.socket.string());
  }
  const std::time_t began = runtime().wall_time().time_since_epoch() / 1s;
  const fs::path report = fs::absolute(
      options.report.empty() ? fmt::format("{}-{}-{:%Y%m%dT%H%M%SZ}", fs::path(options.plan).stem().string(),
                                           options.test ? "test" : "recovery", fmt::gmtime(began))
                             : options.report);
  if (std::error_code error;
      !fs::create_directories(report, error) && (error || !fs::is_empty(report, error))) {
    throw Error(ErrorCode::kUsage, "cannot keep the report in {}: {}. Give --report DIR", report.string(),
                error ? error.message() : "it is not empty");
  }
  ReadingOptions reading = options.reading;
  reading.kit = plan.kit;
  co_await with_archive(invocation, reading, [&](Archive& archive, ClusterClient*) -> Task<> {
    Recovery recovery(invocation, options, plan, archive, report);
    co_await recovery.run();
  });
}

const Registration kRecover([](CLI::App& varve) {
  auto [command, options] =
      add_command(varve, "recover", "Bring groups up on this host, in a plan's order", run);
  command.add_option("PLAN", options.plan, "A TOML file with the groups, their disks and their commands")
      ->required();
  auto* test = command.add_flag(
      "--test", options.test, "Rehearse on throwaway copies. It changes no disk, standby, cluster or bucket");
  command.add_option("--resume", options.resume, "The splitter runs: go on with this group's start")
      ->type_name("GROUP")
      ->excludes(test);
  command.add_option("--report", options.report, "A new folder for the report and the logs")
      ->type_name("DIR");
  command
      .add_option("--give-up", options.reading.given_up,
                  "Accept the moments that wait for this lost host, with a warning; may be repeated")
      ->type_name("HOST")
      ->allow_extra_args(false);
  add_size(command, "--cache", options.reading.cache, "Memory for what has been fetched");
  command.add_option("--scratch", options.reading.scratch, "For a test's copies, if not $TMPDIR or /var/tmp")
      ->type_name("DIR")
      ->check(CLI::ExistingDirectory);
  add_examples(command, {"varve recover site-b.toml --test",
                         "varve --config /etc/varve/host.toml recover site-b.toml"});
});

}  // namespace
}  // namespace varve::cli
