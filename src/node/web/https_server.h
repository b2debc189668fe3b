// HTTP/1.1 over TLS, on the event loop. Anyone may connect, so connections, sizes and waits are all bounded.
#pragma once

#include <functional>
#include <map>

#include "base/runtime/scope.h"
#include "clients/net/http.h"
#include "config/config.h"

namespace varve {

struct WebRequest {
  std::string method;
  std::vector<std::string> path;  // Its parts, decoded.
  std::map<std::string, std::string> query;
  HttpHeaders headers;
  std::string body;
  bool is_too_large = false;  // Its body has not been read, and the connection ends with the answer.

  std::string header(const std::string& name) const { return headers.contains(name) ? headers.at(name) : ""; }
  std::string parameter(const std::string& name) const { return query.contains(name) ? query.at(name) : ""; }
};

struct WebResponse {
  unsigned status = 200;
  HttpHeaders headers;
  std::string body;

  // Or else a long body: each call gives the next piece, until there are `length` bytes. If it throws, the
  // connection is cut, so that the client sees a short body.
  std::function<Task<Bytes>()> next_piece;
  uint64_t length = 0;
};

class HttpsServer {
 public:
  using Handler = std::function<Task<WebResponse>(WebRequest)>;

  // Throws if it cannot listen, or cannot use the certificate.
  HttpsServer(const WebConfig& config, Handler handler);
  ~HttpsServer();

  // For the connections from now on. If it throws, it changes nothing.
  void use_certificate(const KeyPair& pair);

 private:
  struct Listening;
  struct Client;

  Task<> accept_one();
  Task<> converse(std::shared_ptr<Client> client, Semaphore::Permit place);

  Handler handler_;
  std::unique_ptr<Listening> listening_;
  Semaphore places_{256};
  Scope tasks_;
};

}  // namespace varve
