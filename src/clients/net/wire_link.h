// A connection that carries the data plane's frames. It hands each to a reader as it arrives, with no task
// and no call in between. rpc.h opens and accepts links.
#pragma once

#include <span>

#include "base/util/error.h"
#include "clients/net/network.h"

namespace varve {

// Share it freely, but close() it on the loop before the last share goes.
class WireLink : public std::enable_shared_from_this<WireLink> {
 public:
  // Called on the loop, never from inside a call of the link, and never after close().
  class Reader {
   public:
    // An exception breaks the link.
    virtual void on_frame(WireLink& link, const Bytes& frame) = 0;
    virtual void on_broken(WireLink& link, const Error& why) = 0;

   protected:
    ~Reader() = default;
  };

  virtual ~WireLink() = default;

  virtual void start(Reader& reader) = 0;
  virtual void close() = 0;

  virtual const Identity& peer() const = 0;

  // Whether packets are being lost just now.
  virtual bool is_resending() const = 0;

  // When a large frame last made slow progress out. See crawl.h.
  virtual Instant crawled_at() const { return Instant::min(); }

  // Both take a copy of one frame, and neither waits nor throws. A peer that reads too little breaks the
  // link. Small frames that the loop sends in one turn leave together. Any thread may call the second.
  virtual void send(std::span<const ByteView> pieces) = 0;
  virtual void send_at_once(std::span<const ByteView> pieces) = 0;

  // As send_at_once(), for a frame too large to copy: the link may keep the pieces until they have left.
  virtual void send_shared(Chain pieces) {
    send_at_once(std::vector<ByteView>(pieces.begin(), pieces.end()));
  }

  // Copies those that it still keeps after all, so that their owners have them back. Any thread may call it.
  virtual void stop_sharing() {}
};

}  // namespace varve
