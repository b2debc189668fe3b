// One client's requests, from the end of the handshake until it leaves. Plain writes and reads go on to other
// threads, which reply. The rarer requests are tasks on the loop.
#pragma once

#include "host/nbd/budget.h"
#include "host/nbd/client_state.h"
#include "host/nbd/negotiation.h"
#include "host/nbd/read_queue.h"
#include "host/nbd/roster.h"

namespace varve::nbd {

class Transmission {
 public:
  // The stream already has the input and output of what is `inherited`.
  Transmission(Stream& stream, Terms terms, Budget& budget, Roster& roster,
               const ClientState& inherited = {});

  // Begins requests until the client leaves. It may be cancelled and called again, and then loses nothing.
  Task<> receive();
  bool has_ended() const { return has_ended_; }

  // Returns once every request that has begun has its reply, which may be unsent.
  Task<> settle() { return replies_->wait_until_none_is_owed(); }
  bool is_settled() const { return !replies_->is_any_owed(); }

  // Once it has settled, and does not receive. The wire has the output.
  ClientState describe() const;

 private:
  // A request whose payload is still coming.
  struct Arrival {
    Request request;
    Status refusal = Status::kOk;
    Buffer memory;
    size_t received = 0;
  };

  Task<> receive_requests();
  Request peek_request();
  Status check(const Request& request) const;
  bool receive_payload(Arrival& arrival);
  void begin(Arrival arrival);
  bool begin_directly(Arrival& arrival);
  void pass_on();
  Task<> perform(Request request, Buffer memory);
  Task<std::vector<Extent>> find_extents(const Request& request);
  Task<Bytes> block_status(const Request& request);

  Stream& stream_;
  Terms terms_;
  Budget::Share share_;
  std::shared_ptr<Replies> replies_;
  Roster::Seat seat_;
  std::optional<Arrival> arriving_;
  uint32_t dropped_;
  uint64_t last_extent_ = 0;  // The length of the last that was asked for alone.
  bool has_ended_ = false;
  std::vector<ReadQueue::Read> reads_;  // These two wait for pass_on().
  bool has_refused_ = false;
  std::shared_ptr<ReadQueue> read_queue_;
  Scope requests_;
};

}  // namespace varve::nbd
