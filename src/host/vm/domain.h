// What libvirt's description of a domain says of its disks.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace varve::vm {

// One layer of a disk.
struct Image {
  std::string type;    // `file`, `block`, `network` and so on.
  std::string format;  // `raw`, `qcow2` and so on.
  std::string name;    // A path, or what its server calls it.
  std::string socket;  // Of an NBD server on this host.
  std::string index;   // QEMU's nodes for it are named after this, while the domain runs.
  bool reconnects = false;

  bool is_local() const { return type == "file" || type == "block"; }
  bool is_same(const Image& other) const { return name == other.name && socket == other.socket; }
};

struct BlockJob {
  Image destination;
  bool is_ready = false;   // To switch to it.
  bool is_ending = false;  // It has been told to switch, or to give up.
};

struct DomainDisk {
  std::string target;        // Such as `vda`.
  std::vector<Image> chain;  // The one that is written comes first.
  std::optional<BlockJob> job;
  bool discards = false;
  std::optional<uint64_t> write_limit;  // Set if it has any limit on I/O. Writes a second, or zero.
  std::string limit_group;
  std::string oddity;  // What keeps it from being moved, if anything does.

  const Image& top() const { return chain.front(); }
};

struct Domain {
  std::string name;
  std::string uuid;
  bool is_running = false;
  std::vector<DomainDisk> disks;     // Those that the guest can write.
  std::vector<std::string> targets;  // Of all, the others too.

  // Throws kNotFound.
  const DomainDisk& disk(const std::string& target) const;
  bool uses(const std::string& path) const;  // Under any name.
};

// Throws kFailed.
Domain parse_domain(const std::string& xml);

// For `virsh blockcopy --xml`.
std::string describe_destination(const std::vector<Image>& chain);

// For `virsh snapshot-create`: each target gets an overlay at its path, and the domain's other disks none.
std::string describe_overlays(const Domain& domain, const std::map<std::string, std::string>& paths);

// For as long as QEMU holds a guest's requests while it cannot reach a splitter.
constexpr int kReconnectSeconds = 86'400;

}  // namespace varve::vm
