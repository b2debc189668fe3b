#include "bench/reducer/stream.h"

#include <unistd.h>

#include <boost/endian/conversion.hpp>
#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>
#include <numeric>

namespace varve::bench {
namespace {

namespace ipc = boost::interprocess;

constexpr size_t kSector = 512;
constexpr uint64_t kDiscard = 4;

Bytes map_whole(const ipc::file_mapping& file, int flags) {
  const auto region = std::make_shared<ipc::mapped_region>(file, ipc::read_only, 0, 0, nullptr, flags);
  return {region, {static_cast<const uint8_t*>(region->get_address()), region->get_size()}};
}

void add_base(const std::string& path, VolumeId volume, std::vector<HostWrite>& writes) {
  const ipc::file_mapping file(path.c_str(), ipc::read_only);
  const Bytes image = map_whole(file, 0);
  const int descriptor = file.get_mapping_handle().handle;
  for (off_t hole = 0, data = 0; (data = lseek(descriptor, hole, SEEK_DATA)) >= 0;) {
    hole = lseek(descriptor, data, SEEK_HOLE);
    writes.push_back({{1}, volume, static_cast<uint64_t>(data), image.slice(data, hole - data)});
  }
}

void add_log(const std::string& path, VolumeId volume, std::vector<HostWrite>& writes) {
  const Bytes log = map_whole({path.c_str(), ipc::read_only}, MAP_POPULATE);
  for (size_t at = kSector; at + kSector <= log.size();) {
    const auto field = [&](size_t index) {
      return boost::endian::load_little_u64(log.data() + at + 8 * index);
    };
    const size_t size = (field(2) & kDiscard) != 0 ? 0 : field(1) * kSector;
    if (size > 0) writes.push_back({{1}, volume, field(0) * kSector, log.slice(at + kSector, size)});
    at += kSector + size;
  }
}

// Both end together.
std::vector<HostWrite> interleave(const std::vector<HostWrite>& first, std::vector<HostWrite> second) {
  const auto size_of_all = [](const std::vector<HostWrite>& writes) {
    return std::accumulate(writes.begin(), writes.end(), 0.0, [](double sum, const HostWrite& write) {
      return sum + static_cast<double>(write.content.size());
    });
  };
  const double pace = size_of_all(second) / size_of_all(first);
  std::vector<HostWrite> both;
  double owed = 0;
  auto next = second.begin();
  for (HostWrite& write : second) ++write.group;
  for (const HostWrite& write : first) {
    owed += pace * static_cast<double>(both.emplace_back(write).content.size());
    while (owed > 0 && next != second.end())
      owed -= static_cast<double>(both.emplace_back(*next++).content.size());
  }
  both.insert(both.end(), next, second.end());
  return both;
}

}  // namespace

Stream load_stream(const std::filesystem::path& folder, const std::string& name) {
  if (const size_t plus = name.find('+'); plus != std::string::npos) {
    const Stream first = load_stream(folder, name.substr(0, plus));
    const Stream rest = load_stream(folder, name.substr(plus + 1));
    return {interleave(first.base, rest.base), interleave(first.writes, rest.writes)};
  }
  const bool is_one = exists(folder / (name + ".log"));
  Stream stream;
  VolumeId volume;
  for (const std::string& each : is_one ? std::vector{name} : std::vector{name + "1", name + "2"}) {
    add_base(folder / (each + ".base"), ++volume, stream.base);
    add_log(folder / (each + ".log"), volume, stream.writes);
  }
  stream.base = split(stream.base, kMiB);
  return stream;
}

std::vector<HostWrite> split(const std::vector<HostWrite>& writes, size_t size) {
  std::vector<HostWrite> parts;
  for (const HostWrite& write : writes) {
    for (size_t at = 0; at < write.content.size(); at += size) {
      const Bytes part = write.content.slice(at, std::min(size, write.content.size() - at));
      parts.push_back({write.group, write.volume, write.offset + at, part});
    }
  }
  return parts;
}

std::vector<HostWrite> side_by_side(const std::vector<HostWrite>& writes, size_t parts) {
  const size_t length = (writes.size() + parts - 1) / parts;
  std::vector<HostWrite> mixed;
  for (size_t step = 0; step < length; ++step) {
    for (size_t i = step; i < writes.size(); i += length)
      mixed.emplace_back(writes[i]).group = {(writes[i].group.value * parts) + (i / length)};
  }
  return mixed;
}

}  // namespace varve::bench
