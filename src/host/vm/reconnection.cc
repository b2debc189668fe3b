#include "host/vm/reconnection.h"

#include <nlohmann/json.hpp>

#include "base/util/error.h"

namespace varve::vm {
namespace {

using nlohmann::json;

constexpr std::string_view kOwnNode = "varve-";

std::map<std::string, json> by_node_name(const json& nodes) {
  std::map<std::string, json> named;
  for (const json& node : nodes) named[node.value("node-name", "")] = node;
  return named;
}

// A reopening sets back each option that it does not name.
Task<> swap_connection(LibvirtDomain& libvirt, const Image& image, bool discards, json format,
                       bool is_there) {
  const std::string own = std::string(kOwnNode) + image.index;
  const json cache{{"direct", format["cache"]["direct"]}, {"no-flush", format["cache"]["no-flush"]}};
  if (!is_there) {
    json node{{"driver", "nbd"},
              {"node-name", own},
              {"server", {{"type", "unix"}, {"path", image.socket}}},
              {"export", image.name},
              {"reconnect-delay", kReconnectSeconds},
              {"cache", cache},
              {"discard", "unmap"}};
    co_await libvirt.ask_qemu("blockdev-add", std::move(node));
  }
  const json options{{"driver", "raw"},
                     {"node-name", format["node-name"]},
                     {"file", own},
                     {"cache", cache},
                     {"read-only", format["ro"]},
                     {"discard", discards ? "unmap" : "ignore"},
                     {"detect-zeroes", format["detect_zeroes"]}};
  json arguments{{"options", json::array({options})}};
  co_await libvirt.ask_qemu("blockdev-reopen", std::move(arguments));
}

Task<> swap_connections(LibvirtDomain& libvirt, const Domain& domain, std::set<std::string> exports) {
  json flat{{"flat", true}};
  json of_nodes{{"query-nodes", true}};
  const auto nodes = by_node_name(co_await libvirt.ask_qemu("query-named-block-nodes", std::move(flat)));
  auto layers = by_node_name(co_await libvirt.ask_qemu("query-blockstats", std::move(of_nodes)));
  std::set<std::string> needed;
  for (const DomainDisk& disk : domain.disks) {
    std::vector<Image> images = disk.chain;
    if (disk.job) images.push_back(disk.job->destination);
    for (const Image& image : images) {
      if (image.socket.empty() || image.reconnects || !exports.contains(image.name)) continue;
      const std::string own = std::string(kOwnNode) + image.index;
      const std::string format = fmt::format("libvirt-{}-format", image.index);
      needed.insert(own);
      if (!nodes.contains(format))
        throw Error(ErrorCode::kFailed, "QEMU has no node {} for {}", format, disk.target);
      if (layers[format]["parent"]["node-name"] != own)
        co_await swap_connection(libvirt, image, disk.discards, nodes.at(format), nodes.contains(own));
    }
  }
  for (const auto& [name, node] : nodes) {
    if (!name.starts_with(kOwnNode) || needed.contains(name)) continue;
    json unused{{"node-name", name}};
    co_await libvirt.ask_qemu("blockdev-del", std::move(unused));
  }
}

}  // namespace

Task<> make_exports_reconnect(LibvirtDomain& libvirt, const Domain& domain, std::set<std::string> exports) {
  try {
    co_await swap_connections(libvirt, domain, std::move(exports));
  } catch (const json::exception& error) {
    throw Error(ErrorCode::kFailed, "QEMU's block nodes are not as expected: {}", error.what());
  }
}

}  // namespace varve::vm
