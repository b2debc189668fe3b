// Keeps a kernel device connected to its export, and as large as it.
//
// It remembers nothing about the connection. Every second it opens the export anew and offers that socket to
// the kernel, so it does the right thing after its own restart too.
#pragma once

#include <string>

#include "base/runtime/task.h"
#include "host/device/kernel_device.h"

namespace varve::device {

// Memory that the kernel frees by writing to an NBD device waits for this process, so this process must not
// wait for it. Returns false without CAP_SYS_RESOURCE.
bool declare_needed_for_writeback();

// Only the server can say which device is its export's. So if it does not answer, this waits while the volume
// has a device that may be, and otherwise throws.
Task<KernelDevice> find_or_create(std::string socket_path, std::string name);

// Ends only by throwing, when somebody else has disconnected the device.
Task<> keep_connected(KernelDevice device, std::string socket_path, std::string name);

}  // namespace varve::device
