#include "clients/net/http.h"

#include <algorithm>
#include <thread>

#include "base/runtime/thread.h"
#include "base/util/defer.h"
#include "base/util/error.h"
#include "base/util/token_bucket.h"
#include "clients/net/address_book.h"
#include "clients/net/http_transfer.h"

namespace varve {

// The thread that drives one client's transfers.
class HttpWorker {
 public:
  explicit HttpWorker(HttpOptions options) : link_{.options = std::move(options)} {
    static const CURLcode initialised = curl_global_init(CURL_GLOBAL_DEFAULT);
    multi_.reset(curl_multi_init());
    invariant(initialised == CURLE_OK && multi_ != nullptr, "libcurl starts");
    curl_multi_setopt(multi_.get(), CURLMOPT_MAXCONNECTS, kKeptConnections);
    thread_ = start_thread([this] { run(); });
  }

  ~HttpWorker() {
    stopping_ = true;
    wake();
    thread_.join();
  }

  HttpLink& link() { return link_; }
  void wake() { curl_multi_wakeup(multi_.get()); }

  std::shared_ptr<HttpTransfer> submit(HttpRequest request, bool streaming) {
    auto transfer = std::make_shared<HttpTransfer>(link_, std::move(request), streaming);
    const std::lock_guard lock(mutex_);
    submitted_.push_back(transfer);
    wake();
    return transfer;
  }

  void cancel(HttpTransfer& transfer) {
    transfer.cancel();
    wake();
  }

 private:
  static constexpr long kKeptConnections = 1024;
  static constexpr std::chrono::milliseconds kCapTick = 5ms;
  static constexpr std::chrono::milliseconds kIdleTick = 250ms;

  struct Running {
    CURL* handle;
    std::shared_ptr<HttpTransfer> transfer;
  };

  void run() {
    pthread_setname_np(pthread_self(), "varve-http");
    while (!stopping_) {
      admit();
      share_upload_rate();
      int unfinished = 0;
      curl_multi_perform(multi_.get(), &unfinished);
      reap();
      const auto tick = link_.upload_rate != 0 && !running_.empty() ? kCapTick : kIdleTick;
      curl_multi_poll(multi_.get(), nullptr, 0, static_cast<int>(tick.count()), nullptr);
    }
    while (!running_.empty()) end(running_.size() - 1, CURLE_ABORTED_BY_CALLBACK);
  }

  void admit() {
    std::unique_lock lock(mutex_);
    const auto submitted = std::exchange(submitted_, {});
    lock.unlock();
    for (const auto& transfer : submitted) {
      if (transfer->cancelled()) continue;
      const auto place = std::ranges::upper_bound(
          running_, transfer->priority(), {}, [](const Running& one) { return one.transfer->priority(); });
      curl_multi_add_handle(multi_.get(), running_.insert(place, {transfer->start(), transfer})->handle);
    }
  }

  // The allowance goes to the most urgent and then the oldest transfer that can use it.
  void share_upload_rate() {
    const Instant time = std::chrono::steady_clock::now();
    const auto rate = static_cast<double>(link_.upload_rate);
    // Resuming a transfer ends the next poll at once, so smaller grants would spin.
    if (rate != 0 && time - shared_at_ < kCapTick) return;
    shared_at_ = time;
    const double burst = std::max(rate * to_seconds(10 * kCapTick), 16.0 * kKiB);
    allowance_.set_limits(rate, burst);
    allowance_.refill(time);
    for (const Running& one : running_) {
      if (rate == 0) allowance_.add(burst);
      const auto offered = static_cast<uint64_t>(std::max(allowance_.balance(), 0.0));
      allowance_.take(static_cast<double>(one.transfer->grant(offered, static_cast<uint64_t>(burst / 2))));
    }
  }

  void reap() {
    int queued = 0;
    while (const CURLMsg* message = curl_multi_info_read(multi_.get(), &queued)) {
      const auto done = std::ranges::find(running_, message->easy_handle, &Running::handle);
      end(done - running_.begin(), message->data.result);
    }
    for (size_t i = running_.size(); i-- > 0;) {
      if (running_[i].transfer->cancelled() || running_[i].transfer->stalled())
        end(i, CURLE_OPERATION_TIMEDOUT);
    }
  }

  void end(size_t index, CURLcode code) {
    curl_multi_remove_handle(multi_.get(), running_[index].handle);
    running_[index].transfer->finish(code);
    running_.erase(running_.begin() + static_cast<ptrdiff_t>(index));
  }

  HttpLink link_;
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_{nullptr, curl_multi_cleanup};
  std::vector<Running> running_;  // By priority, then by age.
  TokenBucket allowance_{0, 0};
  Instant shared_at_;
  std::atomic<bool> stopping_{false};
  std::mutex mutex_;
  std::vector<std::shared_ptr<HttpTransfer>> submitted_;
  std::thread thread_;
};

HttpStream::HttpStream(HttpWorker& worker, std::shared_ptr<HttpTransfer> transfer)
    : worker_(worker), transfer_(std::move(transfer)) {}

HttpStream::~HttpStream() { worker_.cancel(*transfer_); }

Task<std::optional<std::string>> HttpStream::read_line(Duration limit) {
  const Instant deadline = now() + limit;
  while (true) {
    const auto ended = transfer_->take_response();
    unread_ += transfer_->take_received();
    if (const size_t end = unread_.find('\n'); end != std::string::npos) {
      std::string line = unread_.substr(0, end);
      unread_.erase(0, end + 1);
      co_return line;
    }
    if (ended) {
      throw Error(ErrorCode::kUnavailable, "the stream ended: {}",
                  ended->problem.empty() ? unread_ : ended->problem);
    }
    if (now() >= deadline) co_return std::nullopt;
    co_await transfer_->changed().wait_for(deadline - now());
  }
}

HttpClient::HttpClient(HttpOptions options) : worker_(std::make_unique<HttpWorker>(std::move(options))) {}
HttpClient::~HttpClient() = default;

Task<HttpResponse> HttpClient::send(HttpRequest request) {
  co_await look_up(peer_of(request, worker_->link().options).host);
  const auto transfer = worker_->submit(std::move(request), false);
  std::optional<HttpResponse> response;
  const Defer cancel([&] {
    if (!response) worker_->cancel(*transfer);
  });
  while (!(response = transfer->take_response())) co_await transfer->changed().wait();
  co_return std::move(*response);
}

std::unique_ptr<HttpStream> HttpClient::open(HttpRequest request) {
  return std::make_unique<HttpStream>(*worker_, worker_->submit(std::move(request), true));
}

void HttpClient::use_certificate(std::string certificate, std::string key) {
  HttpLink& link = worker_->link();
  const std::lock_guard lock(link.certificate_mutex);
  link.options.certificate = std::move(certificate);
  link.options.key = std::move(key);
}

void HttpClient::set_upload_rate(uint64_t rate) {
  worker_->link().upload_rate = rate;
  worker_->wake();
}

uint64_t HttpClient::uploaded_bytes() const { return worker_->link().uploaded_bytes; }
uint64_t HttpClient::downloaded_bytes() const { return worker_->link().downloaded_bytes; }

}  // namespace varve
