// The package's systemd units for a host, and the paths that they name.
#pragma once

#include "host/service/volume_list.h"

namespace varve::cli {

inline constexpr const char* kHostConfig = "/etc/varve/host.toml";
inline constexpr const char* kSplitterState = "/var/lib/varve/splitter";
inline constexpr const char* kSplitterUnit = "varve-protect.service";

// `volume` is GROUP/VOLUME.
std::string attach_unit(const std::string& volume);
std::vector<std::string> enabled_attach_units();

// Throws kFailed unless it exits with 0.
Task<> systemctl(std::vector<std::string> words);

// A splitter leaves out a primary that is missing at its start, so it must start after a device that may come
// late. This replaces the list of those.
Task<> start_splitter_after(service::AddedVolumes volumes);

}  // namespace varve::cli
