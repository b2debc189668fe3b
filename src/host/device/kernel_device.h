// One of the kernel's /dev/nbd* devices, set up through netlink so that its I/O never fails for want of a
// server: requests wait through any stall, and a dead socket can be replaced. All calls block briefly.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "host/device/export_socket.h"

namespace varve::device {

class KernelDevice {
 public:
  // The device that an earlier process made for this export, if it is still there.
  static std::optional<KernelDevice> find(const ExportSocket& socket);

  // Whether that volume has a device, live or of any moment.
  static bool is_any_of(const std::string& name);

  // Takes a free device. The kernel keeps the socket, and the device outlives this process.
  static KernelDevice create(const ExportSocket& socket);

  std::filesystem::path path() const;
  uint64_t size() const;

  // False once anyone has disconnected it.
  bool exists() const;

  // The kernel takes the socket if its own is dead, and otherwise ignores it. Throws if the socket leads to
  // another disk than this device's.
  void offer(const ExportSocket& socket) const;

  void grow(uint64_t size) const;

  // Disconnects it now if nothing has it open, and otherwise when its last user closes it, unless a socket is
  // offered before then.
  void release() const;

 private:
  KernelDevice(uint32_t index, std::string label) : index_(index), label_(std::move(label)) {}

  static std::optional<KernelDevice> search(const std::function<bool(std::string_view label)>& is_wanted);
  std::filesystem::path attribute(std::string_view name) const;

  uint32_t index_;
  std::string label_;  // The kernel refuses a request whose label is not the device's.
};

}  // namespace varve::device
