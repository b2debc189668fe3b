#include "protocol/paths.h"

#include <spdlog/spdlog.h>

#include "base/runtime/deferred.h"
#include "base/runtime/rate_meter.h"

namespace varve {
namespace {

constexpr size_t kBulkFrameBytes = 48 * kKiB;

// One connection may carry far less than its network, so large frames take turns on more as their rate rises.
constexpr size_t kMaxBulkLinks = 4;
constexpr double kRateOfALink = 50e6;
constexpr Duration kBetweenBulkLinks = 200ms;

// A path or a bulk link goes after between one and two of these without use.
constexpr Duration kUnusedFor = 30s;

// TCP can take minutes to notice that a silent network has healed, and a new connection notices at once.
constexpr Duration kSuspiciousSilence = 400ms;

}  // namespace

class Path final : public WireLink::Reader, public std::enable_shared_from_this<Path> {
 public:
  Path(Network& network, Callee to) : network_(network), to_(std::move(to)) { tasks_.spawn(open()); }
  Path(const Path&) = delete;
  Path& operator=(const Path&) = delete;
  ~Path() { close_links(); }

  bool is_open() const { return small_ && !failure_; }

  bool takes_new_channels() const {
    if (failure_ || is_distrusted_) return false;
    if (!small_) return reached_.settled() || now() - began_ < kSuspiciousSilence;
    return !small_->is_resending() && std::ranges::none_of(bulk_, &WireLink::is_resending);
  }

  Instant crawled_at() const {
    Instant latest = small_ ? small_->crawled_at() : Instant::min();
    for (const auto& link : bulk_) latest = std::max(latest, link->crawled_at());
    return latest;
  }

  void distrust() { is_distrusted_ = true; }
  void add(ChannelId channel, Channel::Listener& listener) { channels_[channel] = &listener; }

  // After a cut has healed, the far end may wait seconds more before it resends, and this end cannot see
  // that.
  void remove(ChannelId channel) {
    if (!takes_new_channels()) distrust();
    channels_.erase(channel);
  }

  Channel::Route route_for(ChannelId channel, size_t bytes) {
    is_used_ = true;
    if (bytes < kBulkFrameBytes) return {small_, channel};
    is_bulk_used_ = true;
    bulk_rate_.add(bytes);
    const size_t wanted = std::min(kMaxBulkLinks, 1 + static_cast<size_t>(bulk_rate_.rate() / kRateOfALink));
    if (bulk_.size() < wanted && tasks_.size() == 0) tasks_.spawn(add_bulk_link());
    if (bulk_.empty()) return {small_, channel};
    return {bulk_[++bulk_frames_ % std::min(wanted, bulk_.size())], channel, true};
  }

  void stop_sharing() const {
    if (small_) small_->stop_sharing();
    for (const auto& link : bulk_) link->stop_sharing();
  }

  // Returns whether all of it is unused.
  bool close_unused() {
    if (!std::exchange(is_bulk_used_, false)) close_bulk_links();
    return !std::exchange(is_used_, false) && channels_.empty();
  }

 private:
  Task<> open() {
    try {
      small_ = co_await open_link(network_, to_, reached_);
      small_->start(*this);
    } catch (const Error& error) {
      // Whoever has records to send was accepted before, and can wait for new credentials.
      failure_ =
          error.code() == ErrorCode::kDenied ? Error(ErrorCode::kUnavailable, "{}", error.what()) : error;
    }
    telling_.request();
  }

  // Without it, large frames use the links that there are.
  Task<> add_bulk_link() {
    try {
      bulk_.push_back(co_await with_timeout(kUnusedFor, "opening a link", open_link(network_, to_)));
      bulk_.back()->start(*this);
    } catch (const Error& error) {
      spdlog::debug("{}", error.what());
    }
    co_await sleep_for(kBetweenBulkLinks);
  }

  void on_frame(WireLink& /*link*/, const Bytes& bytes) override {
    const WireFrame frame = parse_frame(bytes, no_records_);
    const auto found = channels_.find(frame.channel);
    if (found == channels_.end()) return;
    const auto alive = shared_from_this();
    Channel::Listener& listener = *found->second;
    const auto* refusal = std::get_if<RefusalFrame>(&frame.body);
    if (refusal == nullptr) return listener.on_answer(frame.body);
    channels_.erase(found);
    listener.on_failure(Error(refusal->code, "{}", refusal->reason.text()));
  }

  void on_broken(WireLink& /*link*/, const Error& why) override {
    failure_ = why;
    tasks_.cancel();
    close_links();
    telling_.request();
  }

  // Listeners may add and remove channels meanwhile.
  void tell_channels() {
    const auto alive = shared_from_this();
    for (auto next = channels_.begin(); next != channels_.end();) {
      const auto [channel, listener] = *next;
      if (failure_) channels_.erase(next);
      failure_ ? listener->on_failure(*failure_) : listener->on_open();
      next = channels_.upper_bound(channel);
    }
  }

  void close_bulk_links() {
    for (const auto& link : std::exchange(bulk_, {})) link->close();
  }

  void close_links() {
    close_bulk_links();
    if (small_) std::exchange(small_, nullptr)->close();
  }

  Network& network_;
  Callee to_;
  Instant began_ = now();
  Promise<> reached_;
  std::shared_ptr<WireLink> small_;
  std::vector<std::shared_ptr<WireLink>> bulk_;
  RateMeter bulk_rate_{1s};
  uint64_t bulk_frames_ = 0;
  bool is_used_ = true;
  bool is_bulk_used_ = false;
  bool is_distrusted_ = false;
  std::optional<Error> failure_;
  std::map<ChannelId, Channel::Listener*> channels_;
  std::vector<Record> no_records_;
  Deferred telling_{[this] { tell_channels(); }};
  Scope tasks_;
};

std::shared_ptr<Path> Paths::to(const Callee& callee) {
  if (tasks_.size() == 0) tasks_.spawn(close_unused());
  std::shared_ptr<Path>& path = paths_[callee];
  if (!path || !path->takes_new_channels()) path = std::make_shared<Path>(network_, callee);
  return path;
}

Task<> Paths::close_unused() {
  do {
    co_await sleep_for(kUnusedFor);
    std::erase_if(paths_, [](const auto& entry) { return entry.second->close_unused(); });
  } while (!paths_.empty());
}

Channel::Channel(Paths& paths, const Callee& to, Listener& listener)
    : path_(paths.to(to)), id_(++paths.last_channel_) {
  path_->add(id_, listener);
}

Channel::~Channel() {
  if (has_ended_) {
    *has_ended_ = true;
    path_->stop_sharing();
  }
  path_->remove(id_);
}

bool Channel::is_open() const { return path_->is_open(); }
Instant Channel::crawled_at() const { return path_->crawled_at(); }
void Channel::distrust_path() { path_->distrust(); }
Channel::Route Channel::route_for(size_t bytes) { return path_->route_for(id_, bytes); }

void Channel::send(FrameBody body, std::span<const Record> records) {
  const size_t bytes = footprint_of(records);
  const Route route = route_for(bytes);
  WireFrame frame{id_, route.is_bulk, std::move(body)};
  if (bytes < kWorthAnotherThread) return route.link->send(lay_out_frame(frame, records));
  runtime().submit(Pool::kUrgent, [link = route.link, frame = std::move(frame),
                                   own = std::vector(records.begin(), records.end())] {
    link->send_at_once(lay_out_frame(frame, own));
  });
}

void Channel::send_shared(FrameBody body, Record record) {
  if (!has_ended_) has_ended_ = std::make_shared<std::atomic<bool>>();
  const Route route = route_for(record.footprint());
  runtime().submit(Pool::kUrgent, [link = route.link, frame = WireFrame{id_, route.is_bulk, std::move(body)},
                                   own = std::move(record), has_ended = has_ended_] {
    Chain pieces;
    for (const ByteView piece : lay_out_frame(frame, {&own, 1}))
      pieces.push_back(piece.data() == own.payload.data() ? own.payload : Bytes::copy_of(piece));
    link->send_shared(std::move(pieces));
    if (*has_ended) link->stop_sharing();
  });
}

}  // namespace varve
