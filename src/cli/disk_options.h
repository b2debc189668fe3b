// What `varve protect` and `varve volume add` are told of their disks.
#pragma once

#include "cli/command.h"
#include "host/service/volume_list.h"

namespace varve::cli {

struct DiskOptions {
  std::vector<std::string> volumes;
  std::vector<std::string> from;
  // Serves empty disks at once, however large the point. Off, since a read waits for the store until its
  // range has been filled. Use it to go back into service before a restore could end. See
  // journal/first-write.md.
  bool fill = false;
  bool accepts_unproven = false;  // As in ReadingOptions.
  // Serves disks that are no point of history. Off, since a stale disk would silently become `latest`. Use it
  // after a refusal if that disk is the one you want. The gain is no figure: see
  // journal/which-disk.md.
  std::string supersede;
};

// Returns the option for the volumes.
CLI::Option* add_disk_options(CLI::App& command, DiskOptions& options);

// Both throw kUsage.
service::PrimaryPaths parse_volumes(const std::vector<std::string>& arguments);
splitter::DiskTerms read_terms(const DiskOptions& options, const service::PrimaryPaths& paths);

// Makes the files that are to be filled, and takes a standby's disks from it. Returns those files.
Task<std::vector<std::filesystem::path>> prepare_disks(const DiskOptions& options, splitter::DiskTerms terms,
                                                       service::PrimaryPaths paths,
                                                       std::filesystem::path state);

}  // namespace varve::cli
