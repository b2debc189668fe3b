// One domain of a libvirt daemon on this host, reached through `virsh`, so that Varve needs libvirt only
// where there are guests.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

#include "base/io/descriptor.h"
#include "base/runtime/task.h"
#include "host/vm/domain.h"

namespace varve::vm {

using Words = std::vector<std::string>;

// Returns all that the program prints. Throws kFailed, with that, unless it succeeds. It holds `lock` too.
Task<std::string> run_tool(Words words, std::shared_ptr<Descriptor> lock = nullptr);

// The URI that `virsh` takes for `given`, which may be empty. Throws kUsage for another host's.
Task<std::string> resolve_libvirt(std::string given);

class LibvirtDomain {
 public:
  // `domain` is a name or a UUID.
  LibvirtDomain(std::string uri, std::string domain) : uri_(std::move(uri)), domain_(std::move(domain)) {}

  // Keeps others that call this away from the domain, until this object and each `virsh` of its have ended.
  // False if one of them has it. The domain must have been named by its UUID.
  Task<bool> try_to_lock(std::filesystem::path state);

  Task<Domain> describe();

  // What its next start will use. For a transient domain that is the same.
  Task<Domain> describe_stored();

  Task<bool> exists();

  // Runs `virsh VERB --domain DOMAIN WORDS...`.
  Task<std::string> virsh(std::string verb, Words words = {});

  // The same, and the last word names a file that holds `xml`.
  Task<> virsh_with_file(std::string verb, Words words, std::string xml);

  // A command of QEMU's machine protocol. libvirt then calls the domain tainted.
  Task<nlohmann::json> ask_qemu(std::string command, nlohmann::json arguments);

 private:
  std::string uri_;
  std::string domain_;
  std::shared_ptr<Descriptor> lock_;
};

}  // namespace varve::vm
