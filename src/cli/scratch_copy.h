// Writable, throwaway copies of a moment's volumes, for other programs to use at once.
#pragma once

#include "base/runtime/child.h"
#include "cli/command.h"
#include "cli/reading.h"
#include "cli/scratch.h"
#include "host/nbd/served.h"

namespace varve::cli {

// Returns what the program printed. Throws, with that, unless it exits with 0.
Task<std::string> run_tool(std::vector<std::string> words, const std::filesystem::path& scratch);

// The same, but it returns nothing if the program fails, as those do that find nothing.
Task<std::string> ask_tool(std::vector<std::string> words, const std::filesystem::path& scratch);

class ScratchCopy {
 public:
  ScratchCopy(Moment& moment, Shapes volumes, size_t memory, const std::string& scratch);
  ~ScratchCopy();

  const std::filesystem::path& folder() const { return folder_.path(); }
  std::filesystem::path socket() const { return sockets_.path() / "nbd"; }
  std::filesystem::path images() const { return folder() / "images"; }

  const std::optional<Error>& read_failure() const { return served_.read_failure(); }

  // Shows each volume as images()/VOLUME.img, through nbdfuse.
  Task<> show_as_files();

  // Throws if one of those has ended, so that its file has failed.
  void require_files_shown();

 private:
  std::string group_;
  Shapes volumes_;
  ScratchFolder folder_;
  ScratchFolder sockets_{"/tmp"};  // A socket's path must be short.
  nbd::Served served_;
  nbd::Server server_;
  std::map<std::filesystem::path, Child> files_;
};

struct TrialOptions {
  std::vector<std::string> command;
  // Lets a command that speaks no NBD open the copies as files. Off, since it needs nbdfuse, and a process
  // for each volume. Use it for such a command. Its speed was not measured: see
  // journal/bugs/files-stop-at-128-volumes.md.
  bool files = false;
};

void add_trial_options(CLI::App& command, TrialOptions& options);

// Runs the user's command on a new ScratchCopy, and returns its exit code.
Task<int> run_trial(Moment& moment, const TrialOptions& options, const ReadingOptions& reading);

}  // namespace varve::cli
