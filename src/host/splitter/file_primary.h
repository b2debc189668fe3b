// A primary that is a regular file or a block device.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "base/io/descriptor.h"
#include "base/io/in_use.h"
#include "base/runtime/sync.h"
#include "host/splitter/primary.h"

namespace varve::splitter {

class FilePrimary : public Primary {
 public:
  // Null unless it is open.
  virtual std::shared_ptr<Descriptor> file() const = 0;

  // Whether an apply() is still at work, perhaps one that was cancelled.
  virtual bool is_being_edited() const = 0;

  // Returns once those that are at work now have ended.
  virtual Task<> wait_for_present_edits() = 0;
};

// Opens it, locked until every share of that opening has been closed. Throws if it is in use, but for
// programs that only read it.
std::shared_ptr<Descriptor> claim_primary(const std::filesystem::path& path, UseCheck& check);

// Of a device, no more than the first `most` bytes are the volume.
std::unique_ptr<FilePrimary> open_primary(const std::shared_ptr<Descriptor>& file,
                                          uint64_t most = UINT64_MAX);

// Claims and opens it on another thread, since its disk may hang. It touches nothing before `leave` is set,
// if that is given.
std::unique_ptr<FilePrimary> begin_to_open_primary(std::function<std::shared_ptr<Descriptor>()> claim,
                                                   std::optional<Promise<>> leave = {});

// The same for one that is claimed already.
std::unique_ptr<FilePrimary> begin_to_open_primary(std::shared_ptr<Descriptor> file, Promise<> leave);

}  // namespace varve::splitter
