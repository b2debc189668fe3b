// One request of an HttpClient, as libcurl sees it.
#pragma once

#include <curl/curl.h>

#include <atomic>
#include <mutex>

#include "clients/net/address_book.h"
#include "clients/net/http.h"

namespace varve {

// What the transfers of one client share.
struct HttpLink {
  HttpOptions options;
  std::mutex certificate_mutex;  // For that and its key, which alone may change.
  std::atomic<uint64_t> upload_rate{0};
  std::atomic<uint64_t> uploaded_bytes{0};
  std::atomic<uint64_t> downloaded_bytes{0};
};

// Where a request's connection goes: to its proxy if it has one. Empty if the URL is malformed.
struct HttpPeer {
  std::string host;
  std::string port;
};
HttpPeer peer_of(const HttpRequest& request, const HttpOptions& options);

class HttpTransfer : public std::enable_shared_from_this<HttpTransfer> {
 public:
  HttpTransfer(HttpLink& link, HttpRequest request, bool streaming);

  // On the event loop.
  Signal& changed() { return changed_; }
  std::optional<HttpResponse> take_response();
  std::string take_received();
  void cancel() { cancelled_ = true; }

  // On the worker's thread.
  CURL* start();
  bool cancelled() const { return cancelled_; }
  bool stalled() const;
  uint8_t priority() const { return request_.priority; }
  void finish(CURLcode code);

  // Lets it send up to `offered` more bytes, without holding over `most`. Returns how many it took.
  uint64_t grant(uint64_t offered, uint64_t most);

 private:
  void configure_addresses();
  void pass_over_failed_addresses();
  void configure_tls();
  void configure_callbacks();
  size_t fill(std::span<char> buffer);
  bool rewind(uint64_t offset);
  bool keep(std::string_view part);
  void wake_caller();

  template <class Value>
  void set(CURLoption option, Value value) {
    curl_easy_setopt(handle_.get(), option, value);
  }

  HttpLink& link_;
  HttpRequest request_;
  const bool streaming_;
  Runtime& home_ = runtime();
  Signal changed_;
  std::atomic<bool> cancelled_{false};

  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers_{nullptr, curl_slist_free_all};
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> addresses_{nullptr, curl_slist_free_all};
  std::array<char, CURL_ERROR_SIZE> problem_{};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{nullptr, curl_easy_cleanup};
  IpAddresses choices_;  // In the order in which they are tried, if its peer has several.
  int sendings_ = 0;
  uint64_t unsent_ = 0;
  size_t piece_ = 0;  // The next byte to send is at offset_ in request_.body[piece_].
  size_t offset_ = 0;
  uint64_t allowance_ = 0;
  bool paused_ = false;
  Instant last_moved_;

  std::mutex mutex_;
  std::string received_;
  std::optional<HttpResponse> response_;
};

}  // namespace varve
