// What a program that Varve starts is told.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace varve {

using Environment = std::map<std::string, std::string>;

// All of this process's. Only for another process of Varve, which does a part of this one's work.
Environment own_environment();

// For a tool, or a user's command. It lacks the store's keys and the authorities', and what the service
// manager meant for this process alone.
Environment environment_for_others();

// Strings in the form that execve(2) takes.
class ExecList {
 public:
  explicit ExecList(std::vector<std::string> words);
  explicit ExecList(const Environment& variables);
  ExecList(const ExecList&) = delete;
  ExecList& operator=(const ExecList&) = delete;

  char* const* get() const { return pointers_.data(); }

 private:
  std::vector<std::string> words_;
  std::vector<char*> pointers_;
};

}  // namespace varve
