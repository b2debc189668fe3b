// libvirt before 9.2 cannot ask QEMU to wait for an NBD server that has gone, so a guest would get I/O errors
// from a splitter's restart. A second connection that does wait is then put in the place of libvirt's. It
// lasts as long as the QEMU process.
#pragma once

#include <set>

#include "host/vm/libvirt.h"

namespace varve::vm {

// For each image of `domain` that is one of these exports. It also closes the connections that are no longer
// needed. Doing it twice changes nothing.
Task<> make_exports_reconnect(LibvirtDomain& libvirt, const Domain& domain, std::set<std::string> exports);

}  // namespace varve::vm
