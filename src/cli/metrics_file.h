// Figures for the text file collector of Prometheus's node exporter.
#pragma once

#include <filesystem>

#include "base/runtime/task.h"

namespace varve::cli {

// Replaces the file whole.
Task<> write_metrics_file(std::filesystem::path file, std::string text);

}  // namespace varve::cli
