#include "lab/store/dials.h"

#include <CLI/CLI.hpp>
#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/util/error.h"
#include "base/util/units.h"

namespace varve::lab {
namespace {

auto parse_latency(const std::string& text) {
  const size_t dash = text.find('-');
  const auto least = parse_duration(text.substr(0, dash));
  const auto most = dash == std::string::npos ? least : parse_duration(text.substr(dash + 1));
  if (most < least) throw Error(ErrorCode::kUsage, "the latency '{}' must go from low to high", text);
  return std::pair(least, most);
}

uint64_t parse_bandwidth(const std::string& text) {
  const uint64_t rate = parse_rate(text);
  if (rate == 0) throw Error(ErrorCode::kUsage, "the bandwidth cannot be 0; --store-errors 1 is an outage");
  return rate;
}

template <typename Value, typename Parser>
void add_parsed(CLI::App& command, const char* name, std::optional<Value>& value, Parser parse,
                const char* help) {
  command.add_option_function<std::string>(
      name, [&value, parse](const std::string& text) { value = parse(text); }, help);
}

}  // namespace

std::shared_ptr<StoreDials> map_store_dials(const std::filesystem::path& file) {
  namespace ipc = boost::interprocess;
  const bool fresh = !std::filesystem::exists(file);
  if (fresh) std::ofstream(file) << std::string(sizeof(StoreDials), '\0');
  auto region =
      std::make_shared<ipc::mapped_region>(ipc::file_mapping(file.c_str(), ipc::read_write), ipc::read_write);
  if (region->get_size() != sizeof(StoreDials)) {
    throw Error(ErrorCode::kUsage, "{} does not hold a store's dials", file.string());
  }
  auto* dials = static_cast<StoreDials*>(region->get_address());
  return {region, fresh ? std::construct_at(dials) : dials};
}

nlohmann::json describe_store_options(const StoreDials& dials) {
  return {{"latency", format_duration(dials.least_latency) + "-" + format_duration(dials.most_latency)},
          {"bandwidth", format_rate(static_cast<double>(dials.bandwidth))},
          {"errors", dials.errors.load()},
          {"quirks", dials.quirks.load()},
          {"list_delay", format_duration(dials.list_delay)},
          {"forbid_list", dials.forbid_list.load()},
          {"part_copies", dials.part_copies.load()}};
}

void StoreOptions::add_to(CLI::App& command) {
  add_parsed(command, "--store-latency", latency_, parse_latency, "Delay of each request [50ms-300ms]");
  add_parsed(command, "--store-bandwidth", bandwidth_, parse_bandwidth, "Each way, shared by all [400MB/s]");
  add_parsed(command, "--store-list-delay", list_delay_, parse_duration, "How stale listings are [30s]");
  command
      .add_option("--store-errors", errors_, "Share of requests throttled or failed; 1 is an outage [0.01]")
      ->check(CLI::Range(0.0, 1.0));
  command
      .add_option("--store-quirks", quirks_,
                  "Share of requests that meet what stock clients don't expect: short bodies and pages, "
                  "errors inside a 200, lost replies, PUTs and DELETEs that land late [0]")
      ->check(CLI::Range(0.0, 1.0));
  command.add_option("--store-forbid-list", forbid_list_,
                     "Refuse listings, and answer 403 for missing keys [false]");
  command.add_option("--store-part-copies", part_copies_,
                     "Have UploadPartCopy, which some stores lack [true]");
}

void StoreOptions::apply_to(StoreDials& dials) const {
  if (latency_) {
    dials.least_latency = latency_->first;
    dials.most_latency = latency_->second;
  }
  if (bandwidth_) dials.bandwidth = *bandwidth_;
  if (errors_) dials.errors = *errors_;
  if (quirks_) dials.quirks = *quirks_;
  if (list_delay_) dials.list_delay = *list_delay_;
  if (forbid_list_) dials.forbid_list = *forbid_list_;
  if (part_copies_) dials.part_copies = *part_copies_;
}

}  // namespace varve::lab
