// A connection to an export that has finished NBD's handshake, and is ready to be given to the kernel.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

struct nbd_handle;

namespace varve::device {

class ExportSocket {
 public:
  // Blocks for a few seconds at most. Throws kUnavailable if nothing answers, and kNotFound if the server
  // refuses the export.
  ExportSocket(const std::string& socket_path, const std::string& name);

  // What the export is. A live volume is "varve/GROUP/VOLUME". A served moment is "varve-past/GROUP/VOLUME@"
  // and a hash of its description. udev's rules make it the device's name under /dev.
  const std::string& label() const { return label_; }
  static bool is_label_of(std::string_view label, const std::string& name);

  int descriptor() const;
  uint64_t size() const;

  // The export's minimum, and at least 512.
  uint64_t block_size() const;

  // For a new device: that, unless the volume's partition table needs more. It waits for a read.
  uint64_t choose_sector_size() const;

  // NBD's transmission flags.
  uint64_t flags() const;

 private:
  std::shared_ptr<nbd_handle> handle_;
  std::string label_;
};

}  // namespace varve::device
