#pragma once

#include <poll.h>

#include <cstdint>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "lab/load/record.h"

struct nbd_handle;

namespace varve::lab {

// A host's NBD connection to one volume. When it breaks, it connects again. Only the constructor blocks.
class NbdLink {
 public:
  // Waits until `deadline` for the export to be served, then throws.
  NbdLink(std::string uri, Nanos deadline);
  NbdLink(const NbdLink&) = delete;
  NbdLink& operator=(const NbdLink&) = delete;

  const RecordedVolume& volume() const { return volume_; }
  bool up() const { return up_; }
  size_t in_flight() const { return in_flight_.size(); }
  uint64_t reconnections() const { return reconnections_; }

  // Only while up().
  void send(SentWrite write, bool fua);
  // What to poll for. Call `step` after each poll, and at least every few milliseconds while not up().
  pollfd interest() const;
  // Adds the writes that have ended to `ended`.
  void step(short events, std::vector<SentWrite>& ended);
  // Closes the connection, and ends every write that has no answer.
  void close(std::vector<SentWrite>& ended);

 private:
  struct InFlight {
    SentWrite write;
    std::unique_ptr<uint8_t[]> data;
  };
  struct Closer {
    void operator()(nbd_handle* handle) const;
  };

  void start_connecting();
  void collect_answers(std::vector<SentWrite>& ended);
  void drop_connection();
  void end_unanswered(Nanos at, std::vector<SentWrite>& ended);

  std::string uri_;
  RecordedVolume volume_{};
  std::unordered_map<int64_t, InFlight> in_flight_;  // by cookie; the buffers must outlive `handle_`
  std::unique_ptr<nbd_handle, Closer> handle_;
  std::vector<SentWrite> unanswered_;
  bool up_ = false;
  Nanos next_attempt_ = 0;
  uint64_t reconnections_ = 0;
};

}  // namespace varve::lab
