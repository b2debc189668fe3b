// A connection between two processes of one user, which carries messages and open files.
#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>

#include "base/io/held_process.h"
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

  // Other users' connections are closed at once.
  static Task<std::unique_ptr<LocalLink>> accept(std::shared_ptr<Descriptor> listener);

  // Nothing if nobody listens. Throws kDenied if another user does.
  static std::unique_ptr<LocalLink> connect(const std::string& name);

  explicit LocalLink(int socket);

  // The sender of the first parcel. None if that is in a namespace that this process cannot see.
  const HeldProcess& peer() const { return peer_; }
  bool has_peer_gone();

  // The last call. The other then sees this side go only when the process ends.
  void leave_open() { socket_.release(); }

  Task<> send(Parcel parcel);
  Task<Parcel> receive();

 private:
  void hold_peer(pid_t id);
  Task<> send_packet(ByteView bytes, std::span<const std::shared_ptr<Descriptor>> files);
  Task<size_t> receive_packet(std::span<uint8_t> room, OpenFiles& files);

  boost::asio::posix::stream_descriptor socket_;
  HeldProcess peer_;
};

}  // namespace varve::service
