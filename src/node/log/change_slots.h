// Bounds the epoch changes that one node has under way. When they take longer, fewer begin, so recovery slows
// down under overload instead of adding to it. See journal/failover-storm.md.
#pragma once

#include <array>
#include <deque>
#include <list>
#include <optional>
#include <set>

#include "base/runtime/sync.h"
#include "base/util/ids.h"

namespace varve {

class ChangeSlots {
 public:
  // Each kind has its own slots and its own line. The last two wait while there are many of the first.
  enum class Kind : uint8_t {
    kUrgent,    // Writes wait for it.
    kRetry,     // So they do for this, but it has been tried several times in vain.
    kHearsay,   // The leader answers pings, but it or a host asks for a successor.
    kOptional,  // Writes go on without it.
  };

 private:
  struct Taken {
    Kind kind;
    Instant at;
    bool is_stuck = false;
  };

 public:
  // It is given back when it is destroyed.
  class Slot {
   public:
    Slot(ChangeSlots& of, std::list<Taken>::iterator taken) : of_(&of), taken_(taken) {}
    Slot(Slot&& other) noexcept : of_(std::exchange(other.of_, nullptr)), taken_(other.taken_) {}
    ~Slot();

    // Changes that have already taken far longer than this one are stuck, not slow, so they stop counting.
    void note_success() const;

   private:
    ChangeSlots* of_;
    std::list<Taken>::iterator taken_;
  };

  // `freed` is notified whenever a slot is given back.
  explicit ChangeSlots(Signal& freed) : freed_(freed) {}

  // If there is none, the group joins that kind's line.
  std::optional<Slot> take(GroupId group, Kind kind);

  bool has_urgent_line() const { return !lines_.front().order.empty(); }

  // Calls `offer` for each group whose turn has come. It takes its slot then, or loses its place.
  void serve_lines(const std::function<void(GroupId)>& offer);

 private:
  struct Line {
    std::deque<GroupId> order;
    std::set<GroupId> members;
    size_t in_use = 0;  // Not counting those that are stuck.
    Instant last_taken;
  };

  Line& line(Kind kind) { return lines_.at(static_cast<size_t>(kind)); }
  bool has_room(Kind kind);

  Signal& freed_;
  std::array<Line, 4> lines_;
  std::list<Taken> taken_;  // The oldest first.
  std::optional<std::pair<GroupId, Kind>> offered_;
};

}  // namespace varve
