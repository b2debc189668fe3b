// A connection between two processes of one user, which carries messages and open files.
#pragma once

#include <sys/types.h>

#include <boost/asio/posix/stream_descriptor.hpp>

#include "base/io/descriptor.h"
#include "base/runtime/task.h"

namespace varve::service {

using OpenFiles = std::vector<std::shared_ptr<Descriptor>>;

struct Parcel {
  Bytes message;
  OpenFiles files;
};

// Calls throw kUnavailable once the other has gone. After a cancelled call, that direction is unusable.
class LocalLink {
 public:
  // Names are in the kernel's abstract namespace, so they go when their socket does.
  static std::shared_ptr<Descriptor> listen(const std::string& name);

  // Both throw kDenied if the other is another user's. The second returns nothing if nobody listens.
  static Task<std::unique_ptr<LocalLink>> accept(std::shared_ptr<Descriptor> listener);
  static std::unique_ptr<LocalLink> connect(const std::string& name);

  explicit LocalLink(int socket);

  // Zero if it is in a namespace that this process cannot see.
  pid_t peer() const { return peer_; }
  bool has_peer_gone();

  // The last call. The other then sees this side go only when the process ends.
  void leave_open() { socket_.release(); }

  Task<> send(Parcel parcel);
  Task<Parcel> receive();

 private:
  Task<> send_packet(ByteView bytes, std::span<const std::shared_ptr<Descriptor>> files);
  Task<size_t> receive_packet(std::span<uint8_t> room, OpenFiles& files);

  boost::asio::posix::stream_descriptor socket_;
  pid_t peer_ = 0;
};

}  // namespace varve::service
