#include "host/service/volume_list.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/io/descriptor.h"
#include "base/util/codec.h"
#include "base/util/error.h"
#include "base/util/sealed.h"

namespace varve::service {
namespace {

constexpr const char* kListFile = "volumes";
constexpr SealedKind kListKind{"varve volumes", 1};

}  // namespace

bool VolumeList::yield_to(const PrimaryPaths& command_line) {
  const size_t named_no_longer = std::erase_if(removed, [&](const auto& entry) {
    return !command_line.contains(entry.first) || command_line.at(entry.first) != entry.second;
  });
  const size_t given_another_disk = std::erase_if(added, [&](const auto& entry) {
    const auto& [name, volume] = entry;
    return command_line.contains(name) && !removed.contains(name) &&
           std::filesystem::absolute(command_line.at(name)) != volume.path;
  });
  return named_no_longer + given_another_disk > 0;
}

PrimaryPaths VolumeList::applied_to(PrimaryPaths command_line) const {
  for (const auto& [name, path] : removed) command_line.erase(name);
  for (const auto& [name, volume] : added) command_line[name] = volume.path;
  return command_line;
}

VolumeList read_volume_list(const std::filesystem::path& state) {
  if (std::error_code ignored; !exists(state / kListFile, ignored)) return {};
  const Descriptor file(state / kListFile, O_RDONLY);
  const Bytes sealed = file.read(0, file.size());
  try {
    return decode<VolumeList>(kListKind.open(sealed));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    spdlog::error("{} is damaged, so give each `varve volume add` and `varve vm protect` again: {}",
                  file.path().string(), error.what());
    return {};
  }
}

Task<> save_volume_list(Disk& state, const VolumeList& list) {
  return state.save(kListFile, kListKind.seal(encode(list)));
}

}  // namespace varve::service
