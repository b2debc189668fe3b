#include "clients/net/http_transfer.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <cstring>

#include "base/util/error.h"

namespace varve {
namespace {

constexpr uint64_t kMaxBody = 2 * kGiB;
constexpr uint64_t kMaxUnreadStream = 64 * kMiB;
constexpr uint64_t kBulkBuffer = 512 * kKiB;
constexpr Duration kLongestStarvation = 2s;
constexpr uint64_t kTrickle = 4 * kKiB;

// A name may move while its old address goes on answering, and a busy connection would never follow it.
constexpr Duration kConnectionToANameLasts = 30s;

// For a name with several addresses. libcurl gives each half of what is left.
constexpr Duration kTimeToConnect = 10s;

Instant clock_now() { return std::chrono::steady_clock::now(); }

HttpTransfer& transfer_of(void* pointer) { return *static_cast<HttpTransfer*>(pointer); }

HttpOutcome outcome_of(CURLcode code, bool sent) {
  if (code == CURLE_OK) return HttpOutcome::kAnswered;
  if (sent) return HttpOutcome::kBroken;
  const bool untrusted = code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CERTPROBLEM ||
                         code == CURLE_SSL_CACERT_BADFILE;
  return untrusted ? HttpOutcome::kUntrusted : HttpOutcome::kNotSent;
}

}  // namespace

HttpPeer peer_of(const HttpRequest& request, const HttpOptions& options) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> url(curl_url(), curl_url_cleanup);
  curl_url_set(url.get(), CURLUPART_URL,
               (options.proxy.empty() || request.direct ? request.url : options.proxy).c_str(),
               CURLU_GUESS_SCHEME | CURLU_NON_SUPPORT_SCHEME);
  const auto part = [&](CURLUPart which) {
    char* text = nullptr;
    curl_url_get(url.get(), which, &text, CURLU_DEFAULT_PORT);
    const std::unique_ptr<char, decltype(&curl_free)> owned(text, curl_free);
    return std::string(owned ? text : "");
  };
  return {boost::trim_copy_if(part(CURLUPART_HOST), boost::is_any_of("[]")), part(CURLUPART_PORT)};
}

HttpTransfer::HttpTransfer(HttpLink& link, HttpRequest request, bool streaming)
    : link_(link), request_(std::move(request)), streaming_(streaming), unsent_(size_of(request_.body)) {}

CURL* HttpTransfer::start() {
  handle_.reset(curl_easy_init());
  invariant(handle_ != nullptr, "libcurl has memory");
  last_moved_ = clock_now();
  set(CURLOPT_URL, request_.url.c_str());
  set(CURLOPT_PROTOCOLS_STR, "http,https");
  set(CURLOPT_PATH_AS_IS, 1L);
  set(CURLOPT_PROXY, request_.direct ? "" : link_.options.proxy.c_str());
  set(CURLOPT_NOPROXY, "");
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_TCP_KEEPALIVE, 1L);
  // A stream often replaces one whose connection died unseen, as the kept ones then may have.
  set(CURLOPT_FRESH_CONNECT, long{streaming_ || request_.fresh});
  set(CURLOPT_ERRORBUFFER, problem_.data());
  // A connection for each request: one TCP stream cannot fill a long link.
  set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  set(CURLOPT_CUSTOMREQUEST, request_.method.c_str());
  if (request_.method == "GET") {
    set(CURLOPT_BUFFERSIZE, static_cast<long>(kBulkBuffer / 4));
  } else {
    set(CURLOPT_UPLOAD, 1L);
    set(CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(unsent_));
    set(CURLOPT_UPLOAD_BUFFERSIZE, static_cast<long>(std::min(unsent_, kBulkBuffer)));
  }
  request_.headers.try_emplace("expect");  // An empty value turns off libcurl's own.
  for (const auto& [name, value] : request_.headers) {
    headers_.reset(curl_slist_append(headers_.release(), fmt::format("{}: {}", name, value).c_str()));
  }
  set(CURLOPT_HTTPHEADER, headers_.get());
  configure_addresses();
  configure_tls();
  configure_callbacks();
  return handle_.get();
}

// libcurl forgets a look-up of its own whose transfer is given up, and waits for it then, on this thread.
void HttpTransfer::configure_addresses() {
  const auto [host, port] = peer_of(request_, link_.options);
  std::vector<std::string> numbers;
  IpAddresses known = known_addresses(host);
  for (const auto& number : known) {
    if (number.to_string() == host) return;
    numbers.push_back(number.is_v6() ? "[" + number.to_string() + "]" : number.to_string());
  }
  if (numbers.empty() || port.empty() || host.find(':') != std::string::npos) return;
  addresses_.reset(
      curl_slist_append(nullptr, fmt::format("{}:{}:{}", host, port, fmt::join(numbers, ",")).c_str()));
  set(CURLOPT_RESOLVE, addresses_.get());
  set(CURLOPT_MAXLIFETIME_CONN, long{kConnectionToANameLasts / 1s});
  if (known.size() < 2) return;
  set(CURLOPT_CONNECTTIMEOUT_MS, long{std::max(kTimeToConnect, request_.stall) / 1ms});
  choices_ = std::move(known);
}

// A caller may give up before libcurl moves on, and its next request must not begin at the same address.
void HttpTransfer::pass_over_failed_addresses() {
  if (choices_.empty()) return;
  const std::string host = peer_of(request_, link_.options).host;
  if (sendings_ == 0) return pass_over(host, choices_.front());
  const char* used = nullptr;
  long connections = 0;
  curl_easy_getinfo(handle_.get(), CURLINFO_PRIMARY_IP, &used);
  curl_easy_getinfo(handle_.get(), CURLINFO_NUM_CONNECTS, &connections);
  for (const auto& number : choices_) {
    const bool is_used = used != nullptr && number.to_string() == used;
    if (is_used ? stalled() : connections > 0) pass_over(host, number);
    if (is_used) return;
  }
}

void HttpTransfer::configure_tls() {
  const auto set_pem = [&](CURLoption option, std::string& pem) {
    curl_blob blob{pem.data(), pem.size(), CURL_BLOB_COPY};
    if (!pem.empty()) set(option, &blob);
  };
  set(CURLOPT_SSLVERSION, long{CURL_SSLVERSION_TLSv1_2});
  set_pem(CURLOPT_CAINFO_BLOB, link_.options.ca);
  set_pem(CURLOPT_PROXY_CAINFO_BLOB, link_.options.proxy_ca);
  const std::lock_guard lock(link_.certificate_mutex);
  set_pem(CURLOPT_SSLCERT_BLOB, link_.options.certificate);
  set_pem(CURLOPT_SSLKEY_BLOB, link_.options.key);
  if (!link_.options.ca.empty()) set(CURLOPT_CAINFO, nullptr);
  // Debian's libcurl has a folder of authorities beside the bundle. With one it parses the bundle for each
  // connection.
  set(CURLOPT_CAPATH, nullptr);
}

void HttpTransfer::configure_callbacks() {
  for (const CURLoption option :
       {CURLOPT_READDATA, CURLOPT_WRITEDATA, CURLOPT_SEEKDATA, CURLOPT_PREREQDATA}) {
    set(option, this);
  }
  set(
      CURLOPT_READFUNCTION, +[](char* buffer, size_t size, size_t count, void* self) {
        return transfer_of(self).fill({buffer, size * count});
      });
  set(
      CURLOPT_WRITEFUNCTION, +[](char* part, size_t size, size_t count, void* self) {
        return transfer_of(self).keep({part, size * count}) ? size * count : 0;
      });
  set(
      CURLOPT_SEEKFUNCTION, +[](void* self, curl_off_t offset, int origin) {
        return origin == SEEK_SET && transfer_of(self).rewind(offset) ? CURL_SEEKFUNC_OK : CURL_SEEKFUNC_FAIL;
      });
  // Called each time that the request is about to go out on an open connection.
  set(
      CURLOPT_PREREQFUNCTION, +[](void* self, char*, char*, int, int) {
        HttpTransfer& transfer = transfer_of(self);
        return ++transfer.sendings_ > 1 && transfer.request_.once ? CURL_PREREQFUNC_ABORT
                                                                  : CURL_PREREQFUNC_OK;
      });
}

size_t HttpTransfer::fill(std::span<char> buffer) {
  const bool capped = link_.upload_rate != 0;
  const uint64_t wanted = std::min({uint64_t{buffer.size()}, unsent_, capped ? allowance_ : unsent_});
  if (wanted == 0 && unsent_ != 0) {
    paused_ = true;
    return CURL_READFUNC_PAUSE;
  }
  for (size_t filled = 0; filled < wanted;) {
    const std::string_view part = request_.body[piece_].text().substr(offset_, wanted - filled);
    part.copy(buffer.data() + filled, part.size());
    filled += part.size();
    offset_ += part.size();
    if (offset_ == request_.body[piece_].size()) {
      ++piece_;
      offset_ = 0;
    }
  }
  unsent_ -= wanted;
  allowance_ -= std::min(allowance_, wanted);
  link_.uploaded_bytes += wanted;
  last_moved_ = clock_now();
  return wanted;
}

bool HttpTransfer::rewind(uint64_t offset) {
  piece_ = offset_ = 0;
  unsent_ = size_of(request_.body);
  return offset == 0;
}

uint64_t HttpTransfer::grant(uint64_t offered, uint64_t most) {
  // A store drops an upload that is idle for long, so the least urgent one trickles too.
  if (paused_ && clock_now() - last_moved_ > kLongestStarvation) offered = std::max(offered, kTrickle);
  const uint64_t wanted = std::min(most, unsent_);
  const uint64_t taken = std::min(offered, wanted - std::min(wanted, allowance_));
  allowance_ += taken;
  if (paused_ && allowance_ != 0) {
    paused_ = false;
    last_moved_ = clock_now();
    curl_easy_pause(handle_.get(), CURLPAUSE_CONT);
  }
  return taken;
}

bool HttpTransfer::keep(std::string_view part) {
  link_.downloaded_bytes += part.size();
  last_moved_ = clock_now();
  {
    const std::lock_guard lock(mutex_);
    if (received_.size() + part.size() > (streaming_ ? kMaxUnreadStream : kMaxBody)) return false;
    if (received_.empty()) {
      curl_off_t announced = 0;
      curl_easy_getinfo(handle_.get(), CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &announced);
      received_.reserve(std::clamp<curl_off_t>(announced, 0, kMaxBody));
    }
    received_ += part;
  }
  if (streaming_) wake_caller();
  return true;
}

bool HttpTransfer::stalled() const {
  return request_.stall != Duration{} && !paused_ && clock_now() - last_moved_ > request_.stall;
}

void HttpTransfer::finish(CURLcode code) {
  HttpResponse response{.outcome = outcome_of(code, sendings_ != 0)};
  if (code != CURLE_OK) response.problem = problem_[0] != 0 ? problem_.data() : curl_easy_strerror(code);
  // libcurl quotes a malformed one, with its password.
  if (!link_.options.proxy.empty() && response.problem.starts_with("Unsupported proxy"))
    response.problem = "store.proxy is not a URL like http://USER:PASSWORD@HOST:PORT";
  response.timed_out = code == CURLE_OPERATION_TIMEDOUT;
  long status = 0;
  curl_easy_getinfo(handle_.get(), CURLINFO_RESPONSE_CODE, &status);
  response.status = static_cast<int>(status);
  curl_easy_getinfo(handle_.get(), CURLINFO_HTTP_CONNECTCODE, &status);
  response.proxy_answered = status != 0;
  for (curl_header* header = nullptr;
       (header = curl_easy_nextheader(handle_.get(), CURLH_HEADER, -1, header));) {
    response.headers[boost::to_lower_copy(std::string(header->name))] = header->value;
  }
  pass_over_failed_addresses();
  handle_.reset();
  request_.body.clear();
  {
    const std::lock_guard lock(mutex_);
    if (!streaming_) response.body = Bytes(std::move(received_));
    response_ = std::move(response);
  }
  wake_caller();
}

void HttpTransfer::wake_caller() {
  if (!cancelled_) home_.post([self = shared_from_this()] { self->changed_.notify(); });
}

std::optional<HttpResponse> HttpTransfer::take_response() {
  const std::lock_guard lock(mutex_);
  return streaming_ ? response_ : std::exchange(response_, {});
}

std::string HttpTransfer::take_received() {
  const std::lock_guard lock(mutex_);
  return std::exchange(received_, {});
}

}  // namespace varve
