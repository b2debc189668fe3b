// The steps by which a running domain's disk changes its place. libvirt makes each in the stored definition
// too, and the guest has all of its data before, during and after each.
#pragma once

#include <functional>

#include "host/vm/libvirt.h"

namespace varve::vm {

// A small qcow2 file of ours, which takes a disk's writes while the image below it changes hands.
bool is_overlay(const Image& image);

class DiskMover {
 public:
  // New files go into `folder`, or else beside each disk.
  DiskMover(LibvirtDomain& libvirt, Domain domain, std::filesystem::path folder)
      : libvirt_(libvirt), domain_(std::move(domain)), folder_(std::move(folder)) {}

  // As the last step has left it.
  const Domain& domain() const { return domain_; }

  std::filesystem::path folder_for(const Image& image) const;
  Task<uint64_t> size_of(std::string target);

  // Gives these disks overlays, all at one instant of the guest. Each names its primary.
  Task<> add_overlays(std::map<std::string, Image> disks);

  // Begins to copy a disk to `destination`, unless that is under way. If it has an overlay only that is
  // copied, so the destination must hold what the overlay lies on.
  Task<> begin_copy(std::string target, std::vector<Image> destination);

  // Begins to put the overlay on `image`, which holds what it lies on now.
  Task<> begin_rebase(std::string target, Image image);

  // Begins to write the overlay into what it lies on.
  Task<> begin_merge(std::string target);

  // Waits until the job has caught up, and switches to its destination.
  Task<> finish(std::string target);

  // The disk stays where it is.
  Task<> abort(std::string target);

  // Waits for the jobs that an earlier command has told to end, and takes its limits off.
  Task<> settle();

  // Deletes the overlays that a command which was cut short has left behind, of these primaries alone: the
  // guest has their writes. One of a disk that was detached may be the only copy of some, so it is only
  // named.
  Task<> sweep(std::vector<Image> primaries);

 private:
  Task<> refresh();
  Task<> set_brake(std::string target, uint64_t writes_a_second);
  Task<> release_brake(std::string target);
  Task<> catch_up(std::string target,
                  std::function<bool(const BlockJob&)> is_there);  // Or the job has ended.
  Task<> delete_if_unused(Image image);
  Task<> wait_until_job_has_ended(std::string target);
  std::string overlay_stem(const Image& primary) const;
  std::string free_overlay_path(const Image& primary, const std::filesystem::path& folder) const;

  LibvirtDomain& libvirt_;
  Domain domain_;
  std::filesystem::path folder_;
};

}  // namespace varve::vm
