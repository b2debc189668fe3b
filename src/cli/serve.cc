#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "cli/listening.h"
#include "cli/protect_command.h"
#include "cli/reading.h"
#include "cli/scratch.h"
#include "history/filling.h"
#include "host/nbd/served.h"

namespace varve::cli {
namespace {

// For a client that takes no replies, or a read that waits for the store.
constexpr Duration kDrainLimit = 10s;

struct Options {
  std::string point;
  nbd::ServerOptions server;
  // Lets an application run on the moment, and warms up as ServedOptions says. Off, since its writes take
  // scratch and are dropped at the end. Use it to try a database on a past moment. See journal/cold-reads.md.
  bool writable = false;
  // Keeps the writes, and ends at a local disk's speed: after a minute pgbench ran 2,108 transactions a
  // second, against 13 on demand. Off, since it overwrites a target of the volume's size. Use it to go back
  // into service before a restore could end. See journal/cold-reads.md.
  std::vector<std::string> fill;
  std::string state;
  bool yes = false;
  ReadingOptions reading{.is_hurried = true};
};

// Clients may go on after a fill has failed: all that they read and write still works.
Task<> fill_in_background(Filling& filling, const ProtectCommand& protect, std::optional<Error>& unfinished) {
  try {
    std::optional<Progress> progress(std::in_place, "Filling");
    unfinished = co_await filling.run([&](uint64_t done, uint64_t total) { progress->update(done, total); });
    progress.reset();
    if (unfinished) spdlog::error("{}", unfinished->what());
    spdlog::info("filled: to hand over, stop the clients, stop this server, and protect the filled volumes");
    spdlog::info("{}", protect.advice());
  } catch (const Error& error) {
    spdlog::error("the fill has failed: {}", error.what());
    unfinished = error;
  }
}

// No flag answers this, since a service that is started again would carry it.
void confirm_same_target(const std::filesystem::path& path) {
  const std::string doubt =
      fmt::format("{} does not look like the target that was being filled", path.string());
  if (!can_ask()) {
    throw Error(
        ErrorCode::kExists,
        "{}, and stays as it is. Put that target at this path, or choose another folder to fill this one. "
        "If it is the same, run this at a terminal and say so",
        doubt);
  }
  confirm(doubt + ". If it is another, going on overwrites it, and loses what the clients wrote.", false);
}

Task<> serve(Invocation& invocation, const Options& options, Moment& moment, const VolumePaths& paths) {
  std::optional<Filling> filling;
  std::optional<Error> unfinished;
  ProtectCommand protect;
  if (!paths.empty()) {
    choose_volumes(moment, names_in(paths));
    const auto may_overwrite = [&](VolumePaths targets) -> Task<> {
      co_await confirm_overwriting(targets, moment, options.point, options.yes);
    };
    Filling::Questions ask{may_overwrite, confirm_same_target};
    co_await filling.emplace(moment, options.state, paths).open(std::move(ask));
    // Its clients' writes make a target differ from every point.
    Source& source = moment.source();
    protect.add_superseding(source.group(), std::max(runtime().wall_time(), source.newest_state().time),
                            paths);
    unfinished =
        Error(ErrorCode::kFailed, "the fill has not ended: serve {}@{} with the same options to go on",
              moment.source().group(), format_time(moment.mark().time));
  }
  std::optional<ScratchFolder> scratch;
  if (options.writable) scratch.emplace(options.reading.scratch);
  const nbd::Served served(moment, moment.volumes(), options.reading.cache / 4,
                           [&](const VolumeShape& volume) {
                             auto overlay = filling ? filling->make_overlay(volume) : nullptr;
                             return overlay || !scratch ? std::move(overlay)
                                                        : nbd::scratch_overlays(scratch->path())(volume);
                           },
                           {.warms_up = options.writable && !filling, .outlasts_outages = true});
  nbd::Server server(options.server, served.exports());
  std::vector<std::string> names;
  for (const auto& [name, volume] : served.exports()) names.push_back(name);
  const std::string time = format_time(moment.mark().time);
  invocation.print(with_caveats({{"group", moment.source().group()},
                                 {"time", time},
                                 {"listen", options.server.listen},
                                 {"exports", names},
                                 {"protect", protect.json()}},
                                moment, options.point),
                   "");
  spdlog::info("serving {} as of {} on {}", fmt::join(names, ", "), time, options.server.listen);

  Scope background;
  if (filling) background.spawn(fill_in_background(*filling, protect, unfinished));
  co_await invocation.wait_for_stop();
  background.cancel();
  co_await race(server.drain(), sleep_for(kDrainLimit));
  if (filling) co_await filling->flush();
  if (unfinished) throw Error(*unfinished);
}

Task<> run(Invocation& invocation, const Options& options) {
  nbd::Server::check(options.server);
  const VolumePaths paths = parse_volume_paths(options.fill, "--fill");
  ReadingOptions reading = options.reading;
  if (!paths.empty()) reading.begun = Filling::find_begun(options.state);
  co_await with_moment(invocation, reading, options.point,
                       [&](Moment& moment) { return serve(invocation, options, moment, paths); });
}

const Registration kServe([](CLI::App& varve) {
  auto [command, options] = add_command(varve, "serve", "Export a moment of a group over NBD, at once", run);
  command.add_option("GROUP@POINT", options.point, kPointHelp)->required();
  add_listening_options(command, options.server);
  command.add_flag("--writable", options.writable,
                   "Take writes into a scratch layer, which is dropped at the end");
  auto* fill = command.add_option(
      "--fill", options.fill,
      "Copy a volume to this file or device meanwhile, and keep its writes there; may be repeated");
  auto* state = command.add_option("--state", options.state, "A folder that lets a fill go on after a crash");
  fill->type_name("VOLUME=PATH")->allow_extra_args(false)->needs(state);
  state->type_name("DIR")->needs(fill);
  command.add_flag("--yes", options.yes, "Do not ask before a fill overwrites what exists");
  add_reading_options(command, options.reading);
  add_examples(command, {"varve serve shop@-15m --listen unix:/run/past.sock --writable",
                         "varve serve shop@latest --listen unix:/run/shop.sock --fill data=/dev/vg0/data "
                         "--state /var/lib/fill"});
});

}  // namespace
}  // namespace varve::cli
