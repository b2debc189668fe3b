#include "host/vm/domain.h"

#include <algorithm>
#include <filesystem>
#include <pugixml.hpp>
#include <sstream>

#include "base/util/error.h"

namespace varve::vm {
namespace {

using Element = pugi::xml_node;

std::string text_of(Element element, const char* attribute) { return element.attribute(attribute).value(); }

// A disk has its format in <driver>, and a backing store or a mirror in <format>.
Image read_image(Element layer) {
  const Element source = layer.child("source");
  Image image{text_of(layer, "type"),
              text_of(layer.child("driver"), "type") + text_of(layer.child("format"), "type")};
  for (const char* attribute : {"file", "dev", "name", "volume"}) image.name += text_of(source, attribute);
  if (text_of(source, "protocol") == "nbd") image.socket = text_of(source.child("host"), "socket");
  image.index = source.attribute("index").as_string(layer.attribute("index").value());
  image.reconnects = !source.child("reconnect").empty();
  return image;
}

std::string find_oddity(Element disk) {
  const Element source = disk.child("source");
  const std::string type = text_of(disk, "type");
  if (text_of(disk, "device") != "disk") return "is passed through as a LUN or a floppy";
  if (type == "volume") return "is named by its pool: name it by its path in `virsh edit`";
  if (type != "file" && type != "block" && type != "network") return "is of the type " + type;
  if (!disk.child("shareable").empty()) return "is shared with other guests";
  if (!disk.child("transient").empty()) return "is transient";
  if (!disk.select_node(".//encryption").node().empty())
    return "is encrypted by QEMU, and a copy would not be";
  if (!source.child("slices").empty()) return "is a slice of its file";
  return "";
}

DomainDisk read_disk(Element element) {
  DomainDisk disk{text_of(element.child("target"), "dev")};
  for (Element layer = element; !layer.child("source").empty(); layer = layer.child("backingStore"))
    disk.chain.push_back(read_image(layer));
  if (const Element mirror = element.child("mirror")) {
    const std::string stage = text_of(mirror, "ready");
    disk.job = {read_image(mirror), stage == "yes", stage == "pivot" || stage == "abort"};
  }
  disk.discards = text_of(element.child("driver"), "discard") == "unmap";
  if (const Element limits = element.child("iotune")) {
    disk.write_limit = limits.child("write_iops_sec").text().as_ullong();
    disk.limit_group = limits.child_value("group_name");
  }
  disk.oddity = find_oddity(element);
  return disk;
}

void set(Element element, const char* attribute, const std::string& value) {
  element.append_attribute(attribute).set_value(value.c_str());
}

void write_image(Element layer, const Image& image, const char* format_element) {
  set(layer, "type", image.type);
  set(layer.append_child(format_element), "type", image.format);
  Element source = layer.append_child("source");
  if (image.is_local()) return set(source, image.type == "file" ? "file" : "dev", image.name);
  set(source, "protocol", "nbd");
  set(source, "name", image.name);
  const Element host = source.append_child("host");
  set(host, "transport", "unix");
  set(host, "socket", image.socket);
  set(source.append_child("reconnect"), "delay", std::to_string(kReconnectSeconds));  // Ignored before 9.2.
}

std::string printed(const pugi::xml_document& document) {
  std::ostringstream text;
  document.print(text);
  return text.str();
}

}  // namespace

const DomainDisk& Domain::disk(const std::string& target) const {
  const auto found = std::ranges::find(disks, target, &DomainDisk::target);
  if (found == disks.end()) throw Error(ErrorCode::kNotFound, "{} has lost its disk {}", name, target);
  return *found;
}

bool Domain::uses(const std::string& path) const {
  const auto is_it = [&](const Image& image) {
    std::error_code ignored;
    return image.name == path || std::filesystem::equivalent(image.name, path, ignored);
  };
  return std::ranges::any_of(disks, [&](const DomainDisk& each) {
    return std::ranges::any_of(each.chain, is_it) || (each.job && is_it(each.job->destination));
  });
}

Domain parse_domain(const std::string& xml) {
  pugi::xml_document document;
  const size_t start = std::min(xml.find("<domain"), xml.size());  // Warnings may come first.
  if (!document.load_string(xml.c_str() + start) || document.child("domain").empty())
    throw Error(ErrorCode::kFailed, "libvirt's description of the domain cannot be read");
  const Element root = document.child("domain");
  Domain domain{root.child_value("name"), root.child_value("uuid"), !root.attribute("id").empty()};
  for (const Element element : root.child("devices").children("disk")) {
    DomainDisk disk = read_disk(element);
    domain.targets.push_back(disk.target);
    if (!disk.chain.empty() && element.child("readonly").empty()) domain.disks.push_back(std::move(disk));
  }
  return domain;
}

std::string describe_destination(const std::vector<Image>& chain) {
  pugi::xml_document document;
  Element layer = document.append_child("disk");
  for (const Image& image : chain) {
    write_image(layer, image, &image == &chain.front() ? "driver" : "format");
    layer = layer.append_child("backingStore");
  }
  return printed(document);
}

std::string describe_overlays(const Domain& domain, const std::map<std::string, std::string>& paths) {
  pugi::xml_document document;
  Element disks = document.append_child("domainsnapshot").append_child("disks");
  for (const std::string& target : domain.targets) {
    const Element disk = disks.append_child("disk");
    set(disk, "name", target);
    set(disk, "snapshot", paths.contains(target) ? "external" : "no");
    if (paths.contains(target)) write_image(disk, {"file", "qcow2", paths.at(target)}, "driver");
  }
  return printed(document);
}

}  // namespace varve::vm
