#include "host/device/export_socket.h"

#include <libnbd.h>
#include <linux/nbd.h>
#include <xxhash.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "base/util/error.h"
#include "host/device/large_sectors.h"
#include "host/nbd/protocol.h"

namespace varve::device {
namespace {

constexpr int kStepPatienceMs = 5000;
constexpr int64_t kSector = 512;

std::string live_label(const std::string& name) { return "varve/" + name; }
std::string past_prefix(const std::string& name) { return "varve-past/" + name + "@"; }

}  // namespace

ExportSocket::ExportSocket(const std::string& socket_path, const std::string& name)
    : handle_(nbd_create(), nbd_close) {
  nbd_handle* nbd = handle_.get();
  const auto check = [&](int result) {
    if (result >= 0) return;
    const bool is_refused = nbd != nullptr && nbd_get_protocol(nbd) != nullptr && nbd_get_errno() == ENOENT;
    throw Error(is_refused ? ErrorCode::kNotFound : ErrorCode::kUnavailable, "cannot open {} at {}: {}", name,
                socket_path, nbd_get_error());
  };
  check(nbd == nullptr ? -1 : 0);
  check(nbd_set_request_structured_replies(nbd, false));  // The kernel reads only simple ones.
  check(nbd_set_full_info(nbd, true));
  check(nbd_set_export_name(nbd, name.c_str()));
  check(nbd_aio_connect_unix(nbd, socket_path.c_str()));
  while (nbd_aio_is_connecting(nbd) == 1) {
    const int events = nbd_poll(nbd, kStepPatienceMs);
    check(events);
    if (events == 0) throw Error(ErrorCode::kUnavailable, "the server at {} does not answer", socket_path);
  }
  if (nbd_aio_is_ready(nbd) != 1)
    throw Error(ErrorCode::kUnavailable, "the server at {} hung up", socket_path);
  const std::unique_ptr<char, decltype(&std::free)> past(nbd_get_export_description(nbd), std::free);
  label_ = past
               ? fmt::format("{}{:016x}", past_prefix(name), XXH3_64bits(past.get(), std::strlen(past.get())))
               : live_label(name);
}

bool ExportSocket::is_label_of(std::string_view label, const std::string& name) {
  return label == live_label(name) || label.starts_with(past_prefix(name));
}

int ExportSocket::descriptor() const { return nbd_aio_get_fd(handle_.get()); }

uint64_t ExportSocket::size() const { return nbd_get_size(handle_.get()); }

uint64_t ExportSocket::block_size() const {
  return std::max(kSector, nbd_get_block_size(handle_.get(), LIBNBD_SIZE_MINIMUM));
}

uint64_t ExportSocket::choose_sector_size() const {
  std::string start(2 * kLargeSector, 0);
  if (block_size() >= kLargeSector || size() < start.size() || size() % kLargeSector != 0)
    return block_size();
  const bool is_read = nbd_pread(handle_.get(), start.data(), start.size(), 0, 0) == 0;
  if (nbd_aio_is_ready(handle_.get()) != 1) throw Error(ErrorCode::kUnavailable, "the server hung up");
  return is_read && has_table_of_large_sectors(start) ? kLargeSector : block_size();
}

uint64_t ExportSocket::flags() const {
  const auto flag = [&](int (*has)(nbd_handle*), uint64_t bit) { return has(handle_.get()) == 1 ? bit : 0; };
  return NBD_FLAG_HAS_FLAGS | flag(nbd_is_read_only, NBD_FLAG_READ_ONLY) |
         flag(nbd_can_flush, NBD_FLAG_SEND_FLUSH) | flag(nbd_can_fua, NBD_FLAG_SEND_FUA) |
         flag(nbd_can_trim, NBD_FLAG_SEND_TRIM) | flag(nbd_can_zero, nbd::kSendWriteZeroes);
}

}  // namespace varve::device
