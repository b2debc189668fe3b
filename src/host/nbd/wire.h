// One client's socket, in the clear or through TLS, and the replies that wait for it. Whichever thread has a
// reply sends it, so none goes back through the loop, and no thread waits long for a client.
#pragma once

#include <openssl/ssl.h>
#include <sys/uio.h>

#include <array>
#include <atomic>
#include <mutex>

#include "base/runtime/sync.h"
#include "base/util/bytes.h"
#include "base/util/fifo.h"
#include "clients/net/key_renewal.h"
#include "host/nbd/export.h"

namespace varve::nbd {

class Wire : public std::enable_shared_from_this<Wire> {
 public:
  struct Reply {
    std::array<uint8_t, 32> head{};
    size_t head_size = 0;
    Bytes body;
    std::optional<uint64_t> read_from;  // Where the source has the body, if it does.
    size_t shed = 0;                    // So many bytes of the source follow the body.
  };

  // A thread that others wait for is brief: it leaves to a worker what one call cannot send.
  enum class Sender : uint8_t { kBrief, kPatient };

  enum class Wants : uint8_t { kNothing, kInput, kRoom };

  // Over TCP, a client that has closed its socket looks open until all that it sent has come, and then
  // silent.
  enum class Peer : uint8_t { kOpen, kSilent, kGone };

  // Takes over a socket that does not block.
  explicit Wire(int socket, KeyRenewal renewal = KeyRenewal()) : socket_(socket), renewal_(renewal) {}
  Wire(const Wire&) = delete;
  Wire& operator=(const Wire&) = delete;
  ~Wire();

  // From any thread. Once the client has gone, replies are dropped.
  void queue(Reply reply);
  void send(Sender sender);
  size_t unsent_replies() const { return unsent_; }

  // The rest is for the loop.

  // Returns 0 if nothing has come. Throws kUnavailable once the client has gone.
  size_t receive(std::span<uint8_t> room);
  bool has_decrypted_input();

  Peer peer() const;
  bool is_tcp() const;

  // For TCP: whether the client's machine has acknowledged every reply.
  bool is_all_delivered() const;

  // For TCP: how long that machine has sent nothing, if an answer from it is overdue. A paused client's
  // answers.
  Duration silence() const;

  // Nothing is sent while the socket is full, until resume().
  Task<> wait_until_full();
  void resume();

  // While it is full: frees the memory of the reads that wait, which are made again as the client takes them.
  // So a client that has stopped reading holds nothing.
  void set_source(std::shared_ptr<const Source> source) { source_ = std::move(source); }
  void shed_reads();
  bool has_shed_reads() const { return shed_replies_ > 0; }

  // `is_so` is asked again after each send().
  Task<> wait_until(std::function<bool()> is_so);

  // Call it until it wants nothing, with no reply unsent. Throws kDenied.
  Wants shake_hands(SSL_CTX* context);
  bool has_tls() const { return tls_ != nullptr; }

  // Ends the connection, for the client too.
  void hang_up();

  // Stops sending, and returns what has not been sent.
  Task<Bytes> take_unsent();

 private:
  enum class State : uint8_t { kIdle, kSending, kFull };

  void gather_queued();
  void read_again(Reply& reply, size_t at_most) const;
  bool send_some();
  void drop_all();
  ssize_t write_pieces(std::span<iovec> pieces);
  void send_on_worker();
  void wake_loop();

  const int socket_;
  Runtime& home_ = runtime();
  Signal changed_;  // On the loop.
  std::atomic<int> watchers_ = 0;
  std::atomic<size_t> unsent_ = 0;
  std::atomic<size_t> shed_replies_ = 0;
  std::atomic<bool> is_broken_ = false;
  std::shared_ptr<const Source> source_;

  std::mutex tls_mutex_;
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_{nullptr, SSL_free};
  KeyRenewal renewal_;

  std::mutex mutex_;  // Guards the next three.
  State state_ = State::kIdle;
  bool is_stopped_ = false;
  std::vector<Reply> queued_;

  // These belong to the thread that has made the state kSending, and otherwise to the mutex.
  Fifo<Reply> leaving_;
  size_t sent_of_first_ = 0;
};

}  // namespace varve::nbd
