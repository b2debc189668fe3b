#include "base/runtime/environment.h"

#include <unistd.h>

#include <algorithm>
#include <array>

namespace varve {
namespace {

// The beginnings of names.
constexpr auto kPrivate = std::to_array<std::string_view>(
    {"NOTIFY_SOCKET", "MAINPID", "WATCHDOG_PID", "WATCHDOG_USEC", "LISTEN_PID", "LISTEN_FD", "INVOCATION_ID",
     "SYSTEMD_EXEC_PID", "STATE_DIRECTORY", "RUNTIME_DIRECTORY", "MEMORY_PRESSURE_", "VARVE_STORE_ACCESS_KEY",
     "VARVE_STORE_SECRET_KEY", "VARVE_STORE_SESSION_TOKEN", "VARVE_STORE_ENCRYPTION_KEY",
     "VARVE_STORE_SIGNING_KEY", "VARVE_AUTHORITY_"});

std::vector<std::string> entries_of(const Environment& variables) {
  std::vector<std::string> entries;
  for (const auto& [name, value] : variables) entries.emplace_back(name).append("=").append(value);
  return entries;
}

}  // namespace

Environment own_environment() {
  Environment variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    if (const size_t equals = text.find('='); equals != std::string_view::npos)
      variables.emplace(text.substr(0, equals), text.substr(equals + 1));
  }
  return variables;
}

Environment environment_for_others() {
  Environment variables = own_environment();
  std::erase_if(variables, [](const auto& variable) {
    return std::ranges::any_of(kPrivate, [&](auto start) { return variable.first.starts_with(start); });
  });
  return variables;
}

ExecList::ExecList(std::vector<std::string> words) : words_(std::move(words)), pointers_(words_.size() + 1) {
  std::ranges::transform(words_, pointers_.begin(), [](std::string& word) { return word.data(); });
}

ExecList::ExecList(const Environment& variables) : ExecList(entries_of(variables)) {}

}  // namespace varve
