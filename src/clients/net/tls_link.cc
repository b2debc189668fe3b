#include "clients/net/tls_link.h"

#include <mutex>

#include "base/runtime/deferred.h"
#include "clients/net/crawl.h"

namespace varve {
namespace {

using Need = TlsSession::Need;

// Less waits for the end of the turn, to share a system call. If more did, the next process would idle while
// this one prepares other frames, and all writes would travel in one convoy.
constexpr size_t kWorthSendingNow = 12 * kKiB;

// After this much, other links and the work that these frames have made get their turn.
constexpr size_t kMostReadInATurn = 128 * kKiB;

// A buffer that grew beyond this would leave its earlier selves behind in the allocator.
constexpr size_t kMostEncryptedAhead = 2 * kMiB;

// The senders' windows keep a link far below this, unless its peer has stopped reading.
constexpr size_t kMaxUnsentBytes = 256 * kMiB;

class TlsLink : public WireLink {
 public:
  TlsLink(TcpSocket socket, TlsSession session, std::shared_ptr<const TlsContext> context, std::string whom)
      : socket_(std::move(socket)),
        context_(std::move(context)),
        whom_(std::move(whom)),
        session_(std::move(session)) {}

  void start(Reader& reader) override {
    reader_ = &reader;
    reading_->request();
  }

  void close() override {
    reader_ = nullptr;
    reading_.reset();
    flushing_.reset();
    const std::lock_guard lock(mutex_);
    is_over_ = true;
    held_back_.clear();
    boost::system::error_code closed;
    std::ignore = socket_.close(closed);
  }

  const Identity& peer() const override { return peer_; }
  bool is_resending() const override { return resending_of(descriptor_).now; }
  Instant crawled_at() const override { return out_.moved_at(); }

  void send(std::span<const ByteView> pieces) override {
    if (!queue(pieces, kWorthSendingNow) && flushing_) flushing_->request();
  }
  void send_at_once(std::span<const ByteView> pieces) override { queue(pieces, 0); }

  void send_shared(Chain pieces) override {
    with_output([&] {
      shares_ = true;
      hold_back(std::move(pieces));
      send_queued();
    });
  }

  void stop_sharing() override {
    with_output([&] {
      if (!std::exchange(shares_, false)) return;
      for (Bytes& piece : held_back_) piece = Bytes::copy_of(piece);
    });
  }

 private:
  std::shared_ptr<TlsLink> self() { return std::static_pointer_cast<TlsLink>(shared_from_this()); }

  // Returns whether it has also flushed, which it does once `worth_sending` bytes wait.
  bool queue(std::span<const ByteView> pieces, size_t worth_sending) {
    uint32_t size = 0;
    for (const ByteView piece : pieces) size += piece.size();
    bool flushes = false;
    with_output([&] {
      if (!held_back_.empty() || session_.unsent_bytes() > kMostEncryptedAhead) {
        Chain copies;
        for (const ByteView piece : pieces) copies.push_back(Bytes::copy_of(piece));
        return hold_back(std::move(copies));
      }
      session_.queue({reinterpret_cast<const uint8_t*>(&size), sizeof size});
      for (const ByteView piece : pieces) session_.queue(piece);
      flushes = session_.unsent_bytes() >= worth_sending;
      if (flushes) send_queued();
    });
    return flushes;
  }

  // These are encrypted only as the socket takes them.
  void hold_back(Chain frame) {
    const auto size = static_cast<uint32_t>(size_of(frame));
    held_bytes_ = held_back_.empty() ? size : held_bytes_ + size;
    if (held_bytes_ > kMaxUnsentBytes) held_bytes_ = size + size_of({held_back_.begin(), held_back_.end()});
    if (held_bytes_ > kMaxUnsentBytes) throw Error(ErrorCode::kUnavailable, "it does not read");
    held_back_.push_back(Bytes::copy_of({reinterpret_cast<const uint8_t*>(&size), sizeof size}));
    std::ranges::move(frame, std::back_inserter(held_back_));
  }

  // Any thread may call it.
  template <class Step>
  void with_output(Step step) {
    const std::lock_guard lock(mutex_);
    try {
      if (!is_over_) step();
    } catch (const Error& error) {
      is_over_ = true;
      home_.post([link = self(), error] { link->break_off(error); });
    }
  }

  void send_queued() {
    if (awaits_room_ || session_.write(held_back_) == Need::kNothing) return;
    awaits_room_ = true;
    home_.post([link = self()] { link->await_room(); });
  }

  void await_room() {
    if (reader_ == nullptr) return;
    with_output([this] { out_.note(held_back_.empty() ? 0 : held_bytes_); });
    socket_.async_wait(TcpSocket::wait_write,
                       [link = self()](boost::system::error_code /*sending will tell*/) {
                         link->with_output([&] {
                           link->awaits_room_ = false;
                           link->send_queued();
                           if (link->held_back_.empty()) link->out_.note(0);
                         });
                       });
  }

  void read_frames() {
    try {
      if (context_->is_revoked(peer_)) throw Error(ErrorCode::kUnavailable, "its certificate was revoked");
      bool has_input = true;
      for (size_t bytes = 0; has_input && bytes < kMostReadInATurn && read_frame(has_input);) {
        const Bytes frame = std::exchange(frame_, std::nullopt).value().share();
        bytes += frame.size();
        reader_->on_frame(*this, frame);
        if (reader_ == nullptr) return;
      }
      if (has_input) return reading_->request();
    } catch (const std::exception& error) {
      return break_off(Error(ErrorCode::kUnavailable, "{}", error.what()));
    }
    socket_.async_wait(TcpSocket::wait_read,
                       [link = self()](boost::system::error_code /*reading will tell*/) {
                         if (link->reader_ != nullptr) link->reading_->request();
                       });
  }

  // Returns whether the frame is whole, and sets `has_input` if more has arrived than that.
  bool read_frame(bool& has_input) {
    const std::lock_guard lock(mutex_);
    has_input = false;
    if (!frame_) {
      if (session_.read(size_filling_) != Need::kNothing) return false;
      if (size_ > kMaxMessageSize) throw Error(ErrorCode::kUnavailable, "it sent a frame that is too large");
      size_filling_.done = 0;
      frame_filling_ = {frame_.emplace(std::make_shared_for_overwrite<uint8_t[]>(size_), size_).span()};
    }
    if (session_.read(frame_filling_) != Need::kNothing) return false;
    has_input = session_.has_input();
    return true;
  }

  void break_off(const Error& why) {
    Reader* reader = reader_;
    close();
    if (reader != nullptr)
      reader->on_broken(*this,
                        Error(ErrorCode::kUnavailable, "the link with {} failed: {}", whom_, why.what()));
  }

  Runtime& home_ = runtime();
  TcpSocket socket_;
  int descriptor_ = socket_.native_handle();
  std::shared_ptr<const TlsContext> context_;
  std::string whom_;

  std::mutex mutex_;  // Guards the next six. All else is the loop's alone.
  TlsSession session_;
  bool is_over_ = false;
  bool awaits_room_ = false;
  bool shares_ = false;
  std::deque<Bytes> held_back_;  // They come after all that the session has.
  size_t held_bytes_ = 0;        // At least their size.

  Identity peer_ = session_.peer();
  Reader* reader_ = nullptr;
  Crawl out_;
  uint32_t size_ = 0;
  TlsSession::Filling size_filling_{{reinterpret_cast<uint8_t*>(&size_), sizeof size_}};
  std::optional<Buffer> frame_;
  TlsSession::Filling frame_filling_;
  std::optional<Deferred> reading_{std::in_place, [this] { self()->read_frames(); }};
  std::optional<Deferred> flushing_{std::in_place, [this] { with_output([this] { send_queued(); }); }};
};

}  // namespace

std::shared_ptr<WireLink> make_tls_link(TcpSocket socket, TlsSession session,
                                        std::shared_ptr<const TlsContext> context, std::string whom) {
  return std::make_shared<TlsLink>(std::move(socket), std::move(session), std::move(context),
                                   std::move(whom));
}

}  // namespace varve
