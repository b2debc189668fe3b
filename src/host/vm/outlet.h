// How a guest reaches a volume.
//
// Under the package's units that is the host's device, /dev/varve/GROUP/VOLUME. libvirt can give a confined
// QEMU that one disk, where the splitter's socket would give it all. Otherwise QEMU uses the socket itself.
#pragma once

#include "host/vm/libvirt.h"

namespace varve::vm {

// As the package's units have it.
constexpr const char* kPackagedState = "/var/lib/varve/splitter";

// The GROUP/VOLUME that `image` would be, or nothing if it is no export and no device of ours.
std::string volume_behind(const Image& image);

class Outlet {
 public:
  // `listen` is the splitter's. Throws kUsage unless that is a Unix socket.
  static Task<Outlet> choose(std::filesystem::path state, std::string listen);

  // From now on and after a reboot. Each may be done twice.
  Task<Image> open(std::string volume) const;
  Task<> close(std::string volume) const;

  bool is_socket() const { return !has_units_; }

 private:
  Outlet(std::string socket, bool has_units) : socket_(std::move(socket)), has_units_(has_units) {}

  Task<> switch_unit(std::string verb, std::string volume) const;

  std::string socket_;
  bool has_units_;
};

}  // namespace varve::vm
