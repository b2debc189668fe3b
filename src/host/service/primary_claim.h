// What a splitter requires of a disk before it takes that as a primary.
#pragma once

#include "base/io/descriptor.h"
#include "base/io/in_use.h"

namespace varve::service {

struct PrimaryRequest {
  std::string volume;
  std::filesystem::path path;
  std::filesystem::path state;
  bool is_vouched_for = false;  // By `--from` or `--supersede`.
  bool is_of_machine = false;   // QEMU may then read it, below an overlay.
};

// As splitter::claim_primary(). It also throws kUsage for a new volume's file that is a qcow2 image.
std::shared_ptr<Descriptor> claim_primary(const PrimaryRequest& request, UseCheck& check);

}  // namespace varve::service
