// The store's options and counters. They live in a small mapped file, so that another process can turn
// and read them while the store runs, and so that they outlast it.
#pragma once

#include <CLI/App.hpp>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>

namespace varve::lab {

struct StoreDials {
  std::atomic<std::chrono::nanoseconds> least_latency{std::chrono::milliseconds(50)};
  std::atomic<std::chrono::nanoseconds> most_latency{std::chrono::milliseconds(300)};
  std::atomic<uint64_t> bandwidth{400'000'000};  // Bytes a second, each way.
  std::atomic<double> errors{0.01};
  std::atomic<double> quirks{0};
  std::atomic<std::chrono::nanoseconds> list_delay{std::chrono::seconds(30)};
  std::atomic<bool> forbid_list{false};
  std::atomic<bool> part_copies{true};

  // The bytes of bodies, those of failed requests included.
  std::atomic<uint64_t> uploaded_bytes{0};
  std::atomic<uint64_t> downloaded_bytes{0};
  std::atomic<uint64_t> requests{0};
  std::atomic<uint64_t> injected_faults{0};
};

// Maps `file`, which is first made with the defaults if it is missing.
std::shared_ptr<StoreDials> map_store_dials(const std::filesystem::path& file);

nlohmann::json describe_store_options(const StoreDials& dials);

// The --store-* options of a command line. Those left out leave their dials alone.
class StoreOptions {
 public:
  void add_to(CLI::App& command);
  void apply_to(StoreDials& dials) const;

 private:
  std::optional<std::pair<std::chrono::nanoseconds, std::chrono::nanoseconds>> latency_;
  std::optional<uint64_t> bandwidth_;
  std::optional<double> errors_;
  std::optional<double> quirks_;
  std::optional<std::chrono::nanoseconds> list_delay_;
  std::optional<bool> forbid_list_;
  std::optional<bool> part_copies_;
};

}  // namespace varve::lab
