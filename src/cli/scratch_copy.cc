#include "cli/scratch_copy.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>

#include <boost/algorithm/string/trim.hpp>
#include <thread>

#include "base/util/units.h"

namespace varve::cli {

namespace fs = std::filesystem;

Task<std::string> run_tool(std::vector<std::string> words, const fs::path& scratch) {
  const fs::path output = scratch / "output";
  const int code = co_await Child(words, {.output = output}).wait();
  const std::string printed =
      boost::trim_copy(std::string(Descriptor(output, O_RDONLY).read(0, 64 * kKiB).text()));
  if (code != 0) throw Error(ErrorCode::kFailed, "{} exited with {}: {}", words.front(), code, printed);
  co_return printed;
}

Task<std::string> ask_tool(std::vector<std::string> words, const fs::path& scratch) {
  try {
    co_return co_await run_tool(std::move(words), scratch);
  } catch (const Error& error) {
    spdlog::debug("{}", error.what());
  }
  co_return "";
}

ScratchCopy::ScratchCopy(Moment& moment, Shapes volumes, size_t memory, const std::string& scratch)
    : group_(moment.source().group()),
      volumes_(std::move(volumes)),
      folder_(scratch),
      served_(moment, volumes_, memory, nbd::scratch_overlays(folder())),
      server_({.listen = "unix:" + socket().string()}, served_.exports()) {}

// With nbdfuse gone first, unmounting cannot wait for a request that this loop would have to serve.
ScratchCopy::~ScratchCopy() {
  while (!files_.empty()) {
    const fs::path file = files_.extract(files_.begin()).key();
    if (umount2(file.c_str(), MNT_DETACH) == 0) continue;  // Root may, and need not have fusermount3.
    try {
      Child unmount({"fusermount3", "-uzq", file});
      while (!unmount.poll()) std::this_thread::sleep_for(1ms);
    } catch (const Error& error) {
      spdlog::warn("{} may still be mounted: {}", file.string(), error.what());
    }
  }
}

Task<> ScratchCopy::show_as_files() {
  fs::create_directory(images());
  for (const auto& [id, volume] : volumes_) {
    const fs::path file = images() / (volume.name + ".img");
    const fs::path ready = folder() / (volume.name + ".pid");
    Descriptor(file, O_WRONLY | O_CREAT).sync();
    const std::string uri =
        fmt::format("nbd+unix:///{}/{}?socket={}", group_, volume.name, socket().string());
    Child& fuse =
        files_
            .try_emplace(file, std::vector<std::string>{"nbdfuse", "--connections=1", "-P", ready, file, uri})
            .first->second;
    while (!fs::exists(ready)) {
      if (fuse.poll()) throw Error(ErrorCode::kFailed, "nbdfuse could not show {} as a file", volume.name);
      co_await sleep_for(5ms);
    }
  }
}

void ScratchCopy::require_files_shown() {
  for (auto& [file, fuse] : files_) {
    if (fuse.poll())
      throw Error(ErrorCode::kFailed, "the nbdfuse that showed {} has ended", file.filename().string());
  }
}

void add_trial_options(CLI::App& command, TrialOptions& options) {
  command
      .add_option(
          "COMMAND", options.command,
          "After --. It finds writable copies at nbd+unix:///$VARVE_GROUP/VOLUME?socket=$VARVE_SOCKET, "
          "and the time in $VARVE_POINT")
      ->required();
  command.add_flag("--files", options.files,
                   "Show the copies as $VARVE_IMAGES/VOLUME.img too (needs nbdfuse)");
}

Task<int> run_trial(Moment& moment, const TrialOptions& options, const ReadingOptions& reading) {
  ScratchCopy copy(moment, moment.volumes(), reading.cache / 4, reading.scratch);
  ChildOptions child{{{"VARVE_GROUP", moment.source().group()},
                      {"VARVE_POINT", format_time(moment.mark().time)},
                      {"VARVE_SOCKET", copy.socket()}}};
  if (options.files) {
    co_await copy.show_as_files();
    child.environment["VARVE_IMAGES"] = copy.images();
  }
  const int code = co_await Child(options.command, child).wait();
  co_await moment.confirm_at_end();
  // A command that was refused a read or a write has said nothing about the moment.
  if (const auto& failure = copy.read_failure()) throw Error(*failure);
  copy.require_files_shown();
  co_return code;
}

}  // namespace varve::cli
