// The sending end of the data plane. All that a process sends to one node shares a path: one link for small
// frames and the answers, and up to four for large frames, so that a small write never queues behind a large
// one.
//
// Frames may therefore arrive in any order, and the receiver puts their records back in theirs. None is lost
// unless every channel of the path fails.
#pragma once

#include <atomic>
#include <map>

#include "base/runtime/scope.h"
#include "protocol/frames.h"

namespace varve {

class Path;

class Paths {
 public:
  explicit Paths(Network& network) : network_(network) {}

  // Begins to connect, for a channel that is about to be needed.
  void prepare(const Address& address) { to(address); }

 private:
  friend class Channel;
  std::shared_ptr<Path> to(const Callee& callee);
  Task<> close_unused();

  Network& network_;
  std::map<Callee, std::shared_ptr<Path>> paths_;
  ChannelId last_channel_;
  Scope tasks_;
};

// Once it is destroyed, no answer to what it sent is heard.
class Channel {
 public:
  // These may destroy the channel. None is called from inside a call of the channel.
  class Listener {
   public:
    virtual void on_open() = 0;  // Unless it was open from the start.
    virtual void on_answer(const FrameBody& answer) = 0;
    virtual void on_failure(const Error& error) = 0;  // A refusal, or a broken path. Nothing follows it.

   protected:
    ~Listener() = default;
  };

  // Where one frame goes. Any thread may use it, also after the channel has gone.
  struct Route {
    std::shared_ptr<WireLink> link;
    ChannelId channel;
    bool is_bulk = false;
  };

  Channel(Paths& paths, const Callee& to, Listener& listener);
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel();

  bool is_open() const;

  // When a large frame of its path last made slow progress. Until then, no answer was overdue.
  Instant crawled_at() const;

  // Encrypting and sending a frame of this size would hold up the loop for longer than waking a thread does.
  static constexpr size_t kWorthAnotherThread = 128 * kKiB;

  // These two need it open. A large frame's payloads must own their memory.
  void send(FrameBody body, std::span<const Record> records = {});
  Route route_for(size_t bytes);

  // For one record that is too large to copy. A link keeps its payload until it has left, or the channel
  // ends.
  void send_shared(FrameBody body, Record record);

  // The peer has long been silent, so later channels get new links.
  void distrust_path();

 private:
  std::shared_ptr<Path> path_;
  ChannelId id_;
  std::shared_ptr<std::atomic<bool>> has_ended_;  // Only once it has shared a payload.
};

}  // namespace varve
