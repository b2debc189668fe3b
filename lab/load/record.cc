#include "lab/load/record.h"

#include <fmt/format.h>

#include <chrono>
#include <nlohmann/json.hpp>
#include <stdexcept>

namespace varve::lab {

constexpr int kRecordVersion = 1;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RecordedVolume, name, size)

Nanos now() { return std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(1); }

RecordWriter::RecordWriter(const std::filesystem::path& path, std::span<const RecordedVolume> volumes)
    : file_(path, std::ios::binary) {
  if (!file_) throw std::runtime_error(fmt::format("cannot create the record {}", path.string()));
  file_.exceptions(std::ios::badbit | std::ios::failbit);
  file_ << nlohmann::json{{"version", kRecordVersion}, {"volumes", volumes}} << '\n' << std::flush;
}

void RecordWriter::append(std::span<const SentWrite> writes) {
  const std::scoped_lock lock(mutex_);
  file_.write(reinterpret_cast<const char*>(writes.data()),
              static_cast<std::streamsize>(writes.size_bytes()));
}

void RecordWriter::finish() {
  const SentWrite end{.outcome = Outcome::kEndOfRecord};
  append({&end, 1});
  file_.close();
}

Record read_record(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string line;
  std::getline(file, line);
  const auto header = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
  if (!header.is_object() || header.value("version", 0) != kRecordVersion) {
    throw std::runtime_error(fmt::format("{} is not a record of `varve-lab load`", path.string()));
  }
  Record record{.volumes = header.at("volumes")};
  for (SentWrite write{}; file.read(reinterpret_cast<char*>(&write), sizeof write);) {
    if (write.outcome == Outcome::kEndOfRecord) return record;
    if (write.volume >= record.volumes.size() || write.limit() > record.volumes[write.volume].size) {
      throw std::runtime_error(fmt::format("the record {} is damaged", path.string()));
    }
    record.writes.push_back(write);
  }
  throw std::runtime_error(
      fmt::format("the record {} is unfinished: its load is still running, or was killed", path.string()));
}

}  // namespace varve::lab
