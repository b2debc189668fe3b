#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace varve::lab {

// A process that outlives the command that starts it. It holds a lock on a file for as long as it lives,
// so neither a zombie nor a reused pid is ever taken for it.
class Daemon {
 public:
  Daemon(std::filesystem::path lock_file, std::filesystem::path log_file)
      : lock_file_(std::move(lock_file)), log_file_(std::move(log_file)) {}

  // Returns once the program is running. It gets our environment with `variables` added, and `inherited`.
  void start(const std::vector<std::string>& command, const std::map<std::string, std::string>& variables,
             const std::vector<int>& inherited) const;

  std::optional<pid_t> pid() const;
  void signal(int number) const;
  std::string log_tail() const;

 private:
  std::filesystem::path lock_file_;
  std::filesystem::path log_file_;
};

}  // namespace varve::lab
