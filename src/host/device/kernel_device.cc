#include "host/device/kernel_device.h"

#include <fcntl.h>
#include <linux/nbd-netlink.h>
#include <linux/nbd.h>
#include <netlink/genl/ctrl.h>
#include <netlink/genl/genl.h>

#include <fstream>
#include <memory>

#include "base/io/descriptor.h"
#include "base/util/error.h"

namespace varve::device {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kBlockDevices = "/sys/block";
constexpr uint64_t kSector = 512;

// How long new requests wait for a socket: ten years.
constexpr uint64_t kDeadSocketSeconds = 10ULL * 365 * 24 * 3600;

// NBD's own timeout is zero, with which the kernel never gives up a live socket. With any other it would send
// a stalled write again on a new one, and the first copy could then land over a newer write. The block
// layer's timer still runs, and is when a request that went out on a dead socket is sent again.
constexpr std::string_view kResendAfterMs = "3000";

std::string read_word(const fs::path& file) {
  std::string word;
  std::ifstream(file) >> word;
  return word;
}

void write_word(const fs::path& file, std::string_view word) {
  Descriptor(file, O_WRONLY).write(0, {Bytes(std::string(word))});
}

class Request {
 public:
  Request(uint8_t command, const std::string& label) {
    check(socket_ && message_ ? genl_connect(socket_.get()) : -NLE_NOMEM);
    const int family = genl_ctrl_resolve(socket_.get(), NBD_GENL_FAMILY_NAME);
    if (family < 0) throw Error(ErrorCode::kFailed, "this kernel has no NBD client: run `modprobe nbd`");
    genlmsg_put(message_.get(), NL_AUTO_PORT, NL_AUTO_SEQ, family, 0, 0, command, NBD_GENL_VERSION);
    check(nla_put_string(message_.get(), NBD_ATTR_BACKEND_IDENTIFIER, label.c_str()));
  }

  Request& on(uint32_t index) { return check(nla_put_u32(message_.get(), NBD_ATTR_INDEX, index)); }

  Request& with(int attribute, uint64_t value) {
    return check(nla_put_u64(message_.get(), attribute, value));
  }

  Request& with(const ExportSocket& socket) {
    nlattr* list = nla_nest_start(message_.get(), NBD_ATTR_SOCKETS);
    nlattr* item = nla_nest_start(message_.get(), NBD_SOCK_ITEM);
    check(nla_put_u32(message_.get(), NBD_SOCK_FD, socket.descriptor()));
    nla_nest_end(message_.get(), item);
    return check(nla_nest_end(message_.get(), list));
  }

  // Returns the index that the kernel's reply names, if it sends one.
  uint32_t send() {
    uint32_t index = 0;
    const auto take_index = [](nl_msg* reply, void* found) -> int {
      if (const nlattr* attribute = nlmsg_find_attr(nlmsg_hdr(reply), GENL_HDRLEN, NBD_ATTR_INDEX))
        *static_cast<uint32_t*>(found) = nla_get_u32(attribute);
      return NL_OK;
    };
    check(nl_socket_modify_cb(socket_.get(), NL_CB_VALID, NL_CB_CUSTOM, take_index, &index));
    check(nl_send_sync(socket_.get(), message_.release()));
    return index;
  }

 private:
  Request& check(int result) {
    if (result < 0) throw Error(ErrorCode::kFailed, "the kernel's NBD client says: {}", nl_geterror(result));
    return *this;
  }

  std::unique_ptr<nl_sock, decltype(&nl_socket_free)> socket_{nl_socket_alloc(), nl_socket_free};
  std::unique_ptr<nl_msg, decltype(&nlmsg_free)> message_{nlmsg_alloc(), nlmsg_free};
};

}  // namespace

std::optional<KernelDevice> KernelDevice::search(const std::function<bool(std::string_view)>& is_wanted) {
  for (const auto& entry : fs::directory_iterator(kBlockDevices)) {
    const std::string device = entry.path().filename();
    if (!device.starts_with("nbd")) continue;
    if (const std::string label = read_word(entry.path() / "backend"); is_wanted(label))
      return KernelDevice(std::stoul(device.substr(3)), label);
  }
  return std::nullopt;
}

std::optional<KernelDevice> KernelDevice::find(const ExportSocket& socket) {
  return search([&](std::string_view label) { return label == socket.label(); });
}

bool KernelDevice::is_any_of(const std::string& name) {
  return search([&](std::string_view label) { return ExportSocket::is_label_of(label, name); }).has_value();
}

KernelDevice KernelDevice::create(const ExportSocket& socket) {
  const uint32_t index = Request(NBD_CMD_CONNECT, socket.label())
                             .with(NBD_ATTR_SIZE_BYTES, socket.size())
                             .with(NBD_ATTR_BLOCK_SIZE_BYTES, socket.choose_sector_size())
                             .with(NBD_ATTR_SERVER_FLAGS, socket.flags())
                             .with(NBD_ATTR_TIMEOUT, 0)
                             .with(NBD_ATTR_DEAD_CONN_TIMEOUT, kDeadSocketSeconds)
                             .with(socket)
                             .send();
  KernelDevice device(index, socket.label());
  write_word(device.attribute("queue/io_timeout"), kResendAfterMs);
  write_word(device.attribute("uevent"), "change");  // The kernel's own event comes before the label is set.
  return device;
}

fs::path KernelDevice::path() const { return fmt::format("/dev/nbd{}", index_); }

fs::path KernelDevice::attribute(std::string_view name) const {
  return fs::path(kBlockDevices) / path().filename() / name;
}

uint64_t KernelDevice::size() const { return std::stoull(read_word(attribute("size"))) * kSector; }

bool KernelDevice::exists() const { return read_word(attribute("backend")) == label_; }

void KernelDevice::offer(const ExportSocket& socket) const {
  if (socket.label() != label_)
    throw Error(ErrorCode::kFailed, "the device is {}, but that socket now serves {}", label_,
                socket.label());
  Request(NBD_CMD_RECONFIGURE, label_).on(index_).with(NBD_ATTR_CLIENT_FLAGS, 0).with(socket).send();
}

void KernelDevice::grow(uint64_t size) const {
  Request(NBD_CMD_RECONFIGURE, label_).on(index_).with(NBD_ATTR_SIZE_BYTES, size).send();
}

void KernelDevice::release() const {
  const Descriptor user(path(), O_RDONLY);  // Closing it may be the last close.
  Request(NBD_CMD_RECONFIGURE, label_)
      .on(index_)
      .with(NBD_ATTR_CLIENT_FLAGS, NBD_CFLAG_DISCONNECT_ON_CLOSE)
      .send();
}

}  // namespace varve::device
