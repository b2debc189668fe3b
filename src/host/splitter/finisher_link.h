// What passes between a splitter and its finisher, which are the same program.
//
// Each of the splitter's threads that edits a primary takes a desk: a pair of sockets, a file in memory and a
// bell. It writes an order into the file, and sends the primary into the sockets, with the order's length.
// The finisher looks there only when the bell rings, or the splitter's end has closed.
#pragma once

#include <optional>

#include "base/io/descriptor.h"
#include "base/util/error.h"

namespace varve::splitter {

struct FinishOrder {
  struct OrderedEdit {
    uint8_t kind = 0;  // A RecordKind.
    Range range;
    bool keep_allocated = false;
    Bytes payload;
  };

  std::string path;
  std::optional<uint32_t> sector_size;
  std::vector<OrderedEdit> steps;
};

// The answer to the bell.
struct FinishOutcome {
  std::optional<ErrorCode> failure;
  std::string why;
};

struct Packet {
  Bytes content;
  std::vector<std::shared_ptr<Descriptor>> files;
};

// Neither waits. Sending throws if it cannot be done.
void send_packet(int socket, ByteView content, std::initializer_list<int> files = {});
std::optional<Packet> take_packet(int socket);

}  // namespace varve::splitter
