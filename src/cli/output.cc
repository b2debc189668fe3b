#include "cli/output.h"

#include <poll.h>
#include <unistd.h>

#include <boost/algorithm/string.hpp>
#include <iostream>

#include "base/runtime/sync.h"
#include "base/util/error.h"
#include "base/util/units.h"

namespace varve::cli {

constexpr std::string_view kClearLine = "\r\033[K";
constexpr Duration kLookForAnswerEvery = 50ms;

void sort_rows(Table& rows) { std::sort(rows.begin() + 1, rows.end()); }

std::string format_table(const Table& rows) {
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::vector<std::string> lines;
  for (const auto& row : rows) {
    std::string line;
    for (size_t i = 0; i < row.size(); ++i) line += fmt::format("{:{}}  ", row[i], widths[i]);
    lines.push_back(boost::trim_right_copy(line));
  }
  return boost::join(lines, "\n");
}

Progress::Progress(std::string what)
    : what_(std::move(what)),
      began_(std::chrono::steady_clock::now()),
      last_shown_(began_),
      on_terminal_(isatty(STDERR_FILENO) == 1) {}

Progress::~Progress() {
  if (on_terminal_ && last_shown_ != began_) std::cerr << kClearLine;
}

void Progress::update(uint64_t done, uint64_t total) {
  const Instant time = std::chrono::steady_clock::now();
  if (time - last_shown_ < (on_terminal_ ? 200ms : 10'000ms)) return;
  last_shown_ = time;
  const double rate = static_cast<double>(done) / to_seconds(time - began_);
  std::string line =
      fmt::format("{}: {} of {}, {}", what_, format_size(done), format_size(total), format_rate(rate));
  if (done > 0 && total > done) {
    const double seconds_left = std::min(1e9, std::ceil(static_cast<double>(total - done) / rate));
    line += fmt::format(", {} left", format_rough_duration(from_seconds(seconds_left)));
  }
  std::cerr << (on_terminal_ ? std::string(kClearLine) + line : line + "\n");
}

bool can_ask() { return isatty(STDIN_FILENO) == 1; }

namespace {

// Returns whether an answer is due.
bool ask(const std::string& consequence, bool yes) {
  if (!yes && !can_ask())
    throw Error(ErrorCode::kUsage, "{}\nNothing was changed. To go ahead, add --yes.", consequence);
  std::cerr << consequence << (yes ? "\n" : "\nGo ahead? [y/N] ");
  return !yes;
}

void require_consent() {
  std::string answer;
  std::getline(std::cin, answer);
  boost::trim(answer);
  if (!boost::iequals(answer, "y") && !boost::iequals(answer, "yes")) {
    throw Error(ErrorCode::kFailed, "nothing was changed");
  }
}

}  // namespace

void confirm(const std::string& consequence, bool yes) {
  if (ask(consequence, yes)) require_consent();
}

// A thread that read the answer could not be cancelled.
Task<> confirm_while_running(std::string consequence, bool yes) {
  if (!ask(consequence, yes)) co_return;
  pollfd terminal{.fd = STDIN_FILENO, .events = POLLIN};
  while (poll(&terminal, 1, 0) <= 0) co_await sleep_for(kLookForAnswerEvery);
  require_consent();
}

}  // namespace varve::cli
