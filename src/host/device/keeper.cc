#include "host/device/keeper.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <utility>

#include "base/runtime/sync.h"
#include "base/util/error.h"
#include "base/util/units.h"

namespace varve::device {
namespace {

constexpr Duration kBetweenOffers = 1s;
constexpr Duration kBetweenRetries = 100ms;

void refresh(const KernelDevice& device, const ExportSocket& socket) {
  const uint64_t size = socket.size() / socket.block_size() * socket.block_size();
  if (size < device.size()) {
    throw Error(ErrorCode::kFailed, "the export has {}, which is less than the device's {}",
                format_size(size), format_size(device.size()));
  }
  device.offer(socket);
  if (size == device.size()) return;
  device.grow(size);
  spdlog::info("{} has grown to {}", device.path().string(), format_size(size));
}

}  // namespace

bool declare_needed_for_writeback() { return ::prctl(PR_SET_IO_FLUSHER, 1, 0, 0, 0) == 0; }

Task<KernelDevice> find_or_create(std::string socket_path, std::string name) {
  for (bool has_warned = false;; co_await sleep_for(kBetweenRetries)) {
    std::optional<ExportSocket> socket;
    try {
      socket.emplace(socket_path, name);
    } catch (const Error& error) {
      if (!KernelDevice::is_any_of(name)) throw;
      if (!std::exchange(has_warned, true)) spdlog::warn("I/O on {} may be waiting: {}", name, error.what());
      continue;
    }
    const std::optional<KernelDevice> found = KernelDevice::find(*socket);
    co_return found ? *found : KernelDevice::create(*socket);
  }
}

Task<> keep_connected(KernelDevice device, std::string socket_path, std::string name) {
  for (std::string trouble; device.exists();) {
    try {
      refresh(device, ExportSocket(socket_path, name));
      if (!std::exchange(trouble, "").empty()) spdlog::info("{} is served again", device.path().string());
    } catch (const Error& error) {
      if (std::exchange(trouble, error.what()) != error.what())
        spdlog::warn("I/O on {} may be waiting: {}", device.path().string(), trouble);
    }
    co_await sleep_for(trouble.empty() ? kBetweenOffers : kBetweenRetries);
  }
  throw Error(ErrorCode::kFailed, "another program has disconnected {}", device.path().string());
}

}  // namespace varve::device
