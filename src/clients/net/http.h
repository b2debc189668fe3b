// An HTTP client for one event loop. libcurl, TLS and all copying run on the client's own thread.
// It follows no redirects, and ignores the environment's proxy variables.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/runtime/sync.h"
#include "base/util/bytes.h"

namespace varve {

struct HttpOptions {
  std::string ca;  // PEM. If empty, the system's authorities.
  std::string certificate;
  std::string key;
  std::string proxy;
  std::string proxy_ca;  // PEM. Trusted for the proxy, beside the system's authorities.
};

using HttpHeaders = std::map<std::string, std::string>;  // Names are in lower case.

struct HttpRequest {
  std::string method = "GET";
  std::string url;
  HttpHeaders headers;
  Chain body;
  Duration stall{};      // It fails when no byte has moved for this long. Zero for never.
  uint8_t priority = 0;  // Under an upload cap, the lowest goes first.
  bool once = false;     // Not resent even when a kept connection turns out to be dead.
  bool fresh = false;    // It takes no kept connection.
  bool direct = false;   // It does not use the proxy.
};

enum class HttpOutcome : uint8_t {
  kAnswered,
  kNotSent,
  kUntrusted,  // Not sent either: the server's certificate is wrong, or ours is unusable.
  kBroken,     // The server may have acted on it.
};

struct HttpResponse {
  HttpOutcome outcome = HttpOutcome::kBroken;
  std::string problem;     // Unless it was answered in full.
  bool timed_out = false;  // It was this end that gave up.
  int status = 0;
  bool proxy_answered = false;  // To the request for a tunnel.
  HttpHeaders headers;
  Bytes body;

  std::string header(const std::string& name) const { return headers.contains(name) ? headers.at(name) : ""; }
};

class HttpTransfer;
class HttpWorker;

// A response whose body is read as it comes. Destroying it closes the connection.
class HttpStream {
 public:
  HttpStream(HttpWorker& worker, std::shared_ptr<HttpTransfer> transfer);
  HttpStream(const HttpStream&) = delete;
  HttpStream& operator=(const HttpStream&) = delete;
  ~HttpStream();

  // The next line, or nothing if none came within `limit`. Throws kUnavailable once the response has ended.
  Task<std::optional<std::string>> read_line(Duration limit);

 private:
  HttpWorker& worker_;
  std::shared_ptr<HttpTransfer> transfer_;
  std::string unread_;
};

// It must outlive its calls and streams.
class HttpClient {
 public:
  explicit HttpClient(HttpOptions options);
  ~HttpClient();

  // Never throws. Cancelling it closes the connection.
  Task<HttpResponse> send(HttpRequest request);
  std::unique_ptr<HttpStream> open(HttpRequest request);

  // For the requests from now on. Both in PEM.
  void use_certificate(std::string certificate, std::string key);

  // Caps the bodies of all requests together, in bytes a second. Zero for no cap.
  void set_upload_rate(uint64_t rate);

  // Of bodies.
  uint64_t uploaded_bytes() const;
  uint64_t downloaded_bytes() const;

 private:
  std::unique_ptr<HttpWorker> worker_;
};

}  // namespace varve
