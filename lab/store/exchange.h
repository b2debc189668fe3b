// One HTTP request and its reply, on a blocking socket. Bodies cross the store's link.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/file.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "lab/store/link.h"
#include "lab/store/signed_chunks.h"

namespace varve::lab {

struct Connection {
  boost::asio::ip::tcp::socket socket;
  boost::beast::flat_buffer buffer;
  Link& uplink;
  Link& downlink;
};

using Headers = std::map<std::string, std::string>;

// Every call throws boost::system::system_error when the connection breaks.
class Exchange {
 public:
  // Waits for the next request's header.
  explicit Exchange(Connection& connection);

  std::string_view method() const { return parser_.get().method_string(); }
  std::string_view target() const { return parser_.get().target(); }
  // The decoded parts of the target. Buckets are addressed by path.
  const std::string& path() const { return path_; }
  const std::string& bucket() const { return bucket_; }
  const std::string& key() const { return key_; }
  const std::map<std::string, std::string>& query() const { return query_; }
  std::string parameter(const std::string& name) const;
  const boost::beast::http::fields& headers() const { return parser_.get().base(); }

  void set_signer(Signer signer) { signer_ = std::move(signer); }

  // Hands the body over piece by piece, then throws S3Error if it does not match the digests in the header.
  void read_body(const std::function<void(std::string_view)>& sink);
  std::string read_small_body();

  void reply(unsigned status, const Headers& headers = {}, std::string_view body = {});
  void reply_and_close(unsigned status);
  void reply_with_file(unsigned status, const Headers& headers, boost::beast::file& file, uint64_t offset,
                       uint64_t length);

  // Misbehaviour: the reply ends, with the connection, halfway through its body; or is never sent.
  void cut_reply_short() { cut_short_ = true; }
  void lose_reply() { lose_reply_ = true; }

  bool keeps_alive() const { return promises_keep_alive() && !cut_short_ && !lose_reply_; }

 private:
  bool promises_keep_alive() const { return parser_.is_done() && parser_.get().keep_alive() && !closing_; }
  bool awaits_continue() const;
  void receive(const std::function<void(std::string_view)>& sink);
  // Returns how many bytes of the body are to follow.
  uint64_t send_header(unsigned status, const Headers& headers, uint64_t length);
  void send(std::string_view piece);

  Connection& connection_;
  boost::beast::http::request_parser<boost::beast::http::buffer_body> parser_;
  std::string path_;
  std::string bucket_;
  std::string key_;
  std::map<std::string, std::string> query_;
  Signer signer_;
  bool continued_ = false;
  bool closing_ = false;
  bool cut_short_ = false;
  bool lose_reply_ = false;
};

}  // namespace varve::lab
