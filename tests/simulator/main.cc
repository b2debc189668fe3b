// Runs whole clusters under random faults, in simulated time. See docs/testing.md.
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <map>

#include "base/util/error.h"
#include "simulator/known_seeds.h"
#include "simulator/run.h"
#include "simulator/scenario.h"

namespace varve::sim {
namespace {

constexpr rlim_t kCpuSecondsForOneSeed = 300;

struct Options {
  uint64_t first = 1;
  uint64_t count = 1;
  size_t jobs = 1;
  uint64_t most_failures = 20;
  std::string only;
  int verbosity = 0;
};

// A seed in a process of its own, so that a crash is one more failure and no state carries over.
class Child {
 public:
  explicit Child(uint64_t seed) : seed_(seed) {
    (void)std::fflush(stdout);
    pid_ = fork();
    if (pid_ < 0) throw_errno("forking");
    if (pid_ != 0) return;
    const rlimit limit{kCpuSecondsForOneSeed, kCpuSecondsForOneSeed + 1};
    setrlimit(RLIMIT_CPU, &limit);
    if (!spdlog::should_log(spdlog::level::info)) dup2(output_, STDERR_FILENO);
    const Tally tally = run_seed(seed);
    std::_Exit(pwrite(output_, &tally, sizeof tally, 0) == sizeof tally ? 0 : 1);
  }
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child() { close(output_); }

  pid_t pid() const { return pid_; }

  // Adds a success to `total`, or prints a failure. Returns whether the run may still pass.
  bool report(int status, Tally& total) const {
    std::string output(8192, '\0');
    output.resize(std::max<ssize_t>(pread(output_, output.data(), output.size(), 0), 0));
    for (const KnownSeed& known : kKnownSeeds) {
      if (known.seed != seed_ || status == 0 || WIFSIGNALED(status)) continue;
      if (output.find(known.complaint) == std::string::npos) continue;
      fmt::print("seed {} fails as expected, of the open bug {}: {}", seed_, known.bug, output);
      return true;
    }
    if (status != 0) {
      fmt::print("seed {} FAILED: {}{}", seed_, output,
                 WIFSIGNALED(status) ? fmt::format("(signal {})\n", WTERMSIG(status))
                 : output.empty()    ? "\n"
                                     : "");
      return false;
    }
    Tally tally;
    std::memcpy(&tally, output.data(), sizeof tally);
    for (const auto field : {&Tally::faults, &Tally::writes, &Tally::restores, &Tally::refusals, &Tally::gaps,
                             &Tally::collections, &Tally::seconds, &Tally::trace}) {
      total.*field += tally.*field;
    }
    return true;
  }

 private:
  uint64_t seed_;
  int output_ = memfd_create("output", 0);
  pid_t pid_;
};

bool run_all(const Options& options) {
  Tally total;
  uint64_t drawn = 0;
  uint64_t started = 0;
  uint64_t failures = 0;
  std::map<pid_t, std::unique_ptr<Child>> running;
  while (true) {
    while (running.size() < options.jobs && drawn < options.count && failures < options.most_failures) {
      const uint64_t seed = options.first + drawn++;
      if (World world(seed); Scenario::draw(world, seed).describe().find(options.only) == std::string::npos)
        continue;
      ++started;
      auto child = std::make_unique<Child>(seed);
      running[child->pid()] = std::move(child);
    }
    if (running.empty()) break;
    int status = 0;
    const auto ended = running.extract(wait(&status));
    if (ended && !ended.mapped()->report(status, total)) ++failures;
  }
  fmt::print(
      "{} seeds, {} failed: {} simulated seconds, {} faults, {} saved writes, {} exact restores, {} "
      "refusals, "
      "{} gaps, {} collections; trace {:016x}\n",
      started, failures, total.seconds, total.faults, total.writes, total.restores, total.refusals,
      total.gaps, total.collections, total.trace);
  return failures == 0;
}

}  // namespace
}  // namespace varve::sim

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  varve::sim::Options options;
  CLI::App app(
      "Runs whole clusters under random faults, in simulated time. A seed always runs the same way.");
  app.add_option("--seed", options.first, "The first seed")->capture_default_str();
  app.add_option("--count", options.count, "How many seeds")->capture_default_str();
  app.add_option("-j,--jobs", options.jobs, "How many at once")->check(CLI::PositiveNumber);
  app.add_option("--most-failures", options.most_failures, "Stop after this many")->capture_default_str();
  app.add_option("--only", options.only, "Skip the seeds whose first line under -v lacks this text");
  app.add_flag("-v", options.verbosity, "Show faults, restores and logs; twice, each write and object too");
  CLI11_PARSE(app, argc, argv);
  constexpr std::array kLevels{spdlog::level::off, spdlog::level::info, spdlog::level::debug};
  spdlog::set_level(kLevels.at(std::min(options.verbosity, 2)));
  return varve::sim::run_all(options) ? 0 : 1;
}
