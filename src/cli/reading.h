// What the commands that read history share: the way to it, and the options that choose the way.
#pragma once

#include "base/runtime/machine.h"
#include "cli/command.h"
#include "history/moment.h"
#include "history/point.h"

namespace varve::cli {

struct ReadingOptions {
  // With a kit it reads the store alone, and needs no cluster. Off, since it cannot see what is unshipped.
  // Use it when the cluster is lost, or to prove the kit. The gain is no figure: see
  // journal/bugs/store-restore-misses-a-gap.md for what it cannot know.
  std::string kit;
  std::string scratch;
  uint64_t cache = cache_that_fits(kGiB);
  // The first read matters more than finding out what the store holds: it uses the nodes' uploads, and sends
  // more spare requests. Off, since that downloads more and can hide a lost pack. It is for serve, mount and
  // bisect, where someone waits. journal/getting-data-back.md has the figures of each part.
  bool is_hurried = false;
  // It asks the nodes for what they have uploaded lately, as a hurried one does. A rollback of scattered
  // pages downloaded 0.03% of a full restore in place of 102%. Off, since it hides a pack that the store has
  // lost. It is for commands that prove nothing about the store. See journal/getting-data-back.md.
  bool uses_uploads = false;
  // As in Moment::open(). The nodes then read a backlog 1.08 times, and not twice. Off, since it takes
  // scratch space for all that is unshipped. It is for drills and restores of a whole group. See
  // journal/linear-recovery.md.
  bool reads_all = false;
  std::optional<Begun> begun;  // Of the work that the command goes on with, if its point names that.
  // Hosts whose word is not waited for, so that moments after their silence restore. Off, since those may
  // lack saved writes. Name a host that is gone for good. The gain is no figure: see journal/doubt.md.
  std::vector<std::string> given_up;
  // Gives a doubtful moment, and marks it. Off, since it may lack acknowledged writes, be torn, or be of
  // another time. Use it when the nearest exact point loses too much. See journal/exact-or-refused.md.
  bool accepts_unproven = false;
  std::vector<std::string> volumes;  // The only ones that will be read, if any.
};

void add_reading_options(CLI::App& command, ReadingOptions& options);
CLI::Option* add_unproven_option(CLI::App& command, bool& accepts_unproven);

// The help for a GROUP@POINT.
extern const std::string kPointHelp;

// From the store alone, `use` gets no cluster.
Task<> with_archive(Invocation& invocation, const ReadingOptions& options,
                    std::function<Task<>(Archive&, ClusterClient*)> use);

// Runs `use` on a group's history, which a cluster keeps from being collected meanwhile.
Task<> with_history(Invocation& invocation, const ReadingOptions& options, std::string group,
                    std::function<Task<>(Source&)> use);

// How every command opens a moment: it is judged, its warnings are logged, and it is held. Call
// Moment::confirm_at_end() before the command succeeds.
Task<std::unique_ptr<Moment>> open_moment(Source& source, Point point, const ReadingOptions& options);

// As with_history(), for one moment of it.
Task<> with_moment(Invocation& invocation, const ReadingOptions& options, std::string group_at_point,
                   std::function<Task<>(Moment&)> use);

// Adds `unproven` and `warnings` to the result of a command that opened `moment` as `group_at_point`.
Json with_caveats(Json result, const Moment& moment, std::string_view group_at_point);

using VolumePaths = std::map<std::string, std::filesystem::path>;

// From the VOLUME=PATH arguments of `option`.
VolumePaths parse_volume_paths(const std::vector<std::string>& arguments, std::string_view option);
std::vector<std::string> names_in(const VolumePaths& paths);

// As confirm(). The moment stays held while it asks, and is judged again after the answer.
Task<> confirm_holding(Moment& moment, std::string consequence, bool yes);

// Names the moment, which was opened as `group_at_point`, and each of its warnings before it asks.
Task<> confirm_overwriting(const VolumePaths& paths, Moment& moment, std::string group_at_point, bool yes);

CLI::Option* add_volume_option(CLI::App& command, std::vector<std::string>& names);

// Those that are named, or all if none is. Throws kNotFound.
Shapes choose_volumes(const Moment& moment, const std::vector<std::string>& names);

}  // namespace varve::cli
