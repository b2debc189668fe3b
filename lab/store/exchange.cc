#include "lab/store/exchange.h"

#include <boost/algorithm/string.hpp>
#include <boost/asio/write.hpp>
#include <optional>
#include <vector>

#include "lab/store/encoding.h"
#include "lab/store/s3_error.h"

namespace varve::lab {

namespace http = boost::beast::http;

constexpr uint64_t kLargestPut = uint64_t{5} << 30;
constexpr size_t kLargestSmallBody = size_t{4} << 20;

Exchange::Exchange(Connection& connection) : connection_(connection) {
  parser_.body_limit(kLargestPut);
  parser_.header_limit(uint32_t{16} << 10);
  http::read_header(connection.socket, connection.buffer, parser_);

  const size_t mark = target().find('?');
  path_ = percent_decode(target().substr(0, mark));
  const size_t slash = path_.find('/', 1);
  if (path_.starts_with('/')) bucket_ = path_.substr(1, slash - 1);
  if (slash != std::string::npos) key_ = path_.substr(slash + 1);
  if (mark == std::string_view::npos) return;
  std::vector<std::string> pairs;
  boost::split(pairs, boost::replace_all_copy(std::string(target().substr(mark + 1)), "+", " "),
               boost::is_any_of("&"));
  for (const std::string& pair : pairs) {
    if (pair.empty()) continue;
    const size_t equals = pair.find('=');
    query_[percent_decode(pair.substr(0, equals))] =
        equals == std::string::npos ? "" : percent_decode(pair.substr(equals + 1));
  }
}

std::string Exchange::parameter(const std::string& name) const {
  const auto found = query_.find(name);
  return found == query_.end() ? "" : found->second;
}

bool Exchange::awaits_continue() const {
  return !continued_ && boost::beast::iequals(headers()[http::field::expect], "100-continue");
}

void Exchange::receive(const std::function<void(std::string_view)>& sink) {
  if (awaits_continue()) {
    boost::asio::write(connection_.socket,
                       boost::asio::buffer(std::string_view("HTTP/1.1 100 Continue\r\n\r\n")));
    continued_ = true;
  }
  if (parser_.is_done()) return;
  std::vector<char> piece(
      std::min<uint64_t>(connection_.uplink.piece_size(), parser_.content_length().value_or(65536)));
  connection_.buffer.reserve(65536);  // Beast reads no more at once than the buffer has room for.
  while (!parser_.is_done()) {
    auto& body = parser_.get().body();
    body.data = piece.data();
    body.size = piece.size();
    boost::system::error_code error;
    http::read(connection_.socket, connection_.buffer, parser_, error);
    if (error && error != http::error::need_buffer) throw boost::system::system_error(error);
    const size_t size = piece.size() - body.size;
    connection_.uplink.carry(size);
    sink({piece.data(), size});
  }
}

void Exchange::read_body(const std::function<void(std::string_view)>& sink) {
  const std::string claimed_sha256 = headers()["x-amz-content-sha256"];
  const std::string claimed_md5 = headers()["content-md5"];
  const bool is_chunked = claimed_sha256.starts_with("STREAMING-");
  std::optional<Digest> sha256;
  std::optional<Digest> md5;
  if (!is_chunked && claimed_sha256 != "UNSIGNED-PAYLOAD") sha256.emplace(EVP_sha256());
  if (!claimed_md5.empty()) md5.emplace(EVP_md5());
  const auto take = [&](std::string_view piece) {
    if (sha256) sha256->add(piece);
    if (md5) md5->add(piece);
    sink(piece);
  };
  if (is_chunked) {
    ChunkDecoder chunks(
        claimed_sha256.starts_with("STREAMING-UNSIGNED") ? std::nullopt : std::optional(signer_), take);
    receive([&](std::string_view piece) { chunks.add(piece); });
    chunks.finish();
  } else {
    receive(take);
  }
  if (sha256 && to_hex(sha256->finish()) != claimed_sha256) {
    throw S3Error(400, "XAmzContentSHA256Mismatch", "The body does not match x-amz-content-sha256.");
  }
  if (md5 && base64(md5->finish()) != claimed_md5) {
    throw S3Error(400, "BadDigest", "The body does not match Content-MD5.");
  }
}

std::string Exchange::read_small_body() {
  std::string body;
  read_body([&](std::string_view piece) {
    if (body.size() > kLargestSmallBody)
      throw S3Error(400, "MaxMessageLengthExceeded", "The body is too long.");
    body += piece;
  });
  return body;
}

uint64_t Exchange::send_header(unsigned status, const Headers& headers, uint64_t length) {
  // A client that did not ask first is sending its body anyway, and that costs it uplink.
  if (!awaits_continue()) receive([](std::string_view) {});
  if (lose_reply_) return 0;
  http::response<http::empty_body> reply;
  reply.result(status);
  reply.set(http::field::date, http_date(std::chrono::system_clock::now()));
  for (const auto& [name, value] : headers) reply.set(name, value);
  if (status != 204) reply.content_length(length);
  reply.keep_alive(promises_keep_alive());
  http::response_serializer<http::empty_body> serializer(reply);
  http::write_header(connection_.socket, serializer);
  if (method() == "HEAD") return 0;
  return cut_short_ ? length / 2 : length;
}

void Exchange::send(std::string_view piece) {
  connection_.downlink.carry(piece.size());
  boost::asio::write(connection_.socket, boost::asio::buffer(piece));
}

void Exchange::reply(unsigned status, const Headers& headers, std::string_view body) {
  if (const uint64_t length = send_header(status, headers, body.size())) send(body.substr(0, length));
}

void Exchange::reply_and_close(unsigned status) {
  closing_ = true;
  reply(status);
  connection_.socket.close();
}

void Exchange::reply_with_file(unsigned status, const Headers& headers, boost::beast::file& file,
                               uint64_t offset, uint64_t length) {
  const uint64_t end = offset + send_header(status, headers, length);
  std::vector<char> piece(std::min<uint64_t>(connection_.downlink.piece_size(), length));
  while (offset < end) {
    const ssize_t size = pread(file.native_handle(), piece.data(),
                               std::min<uint64_t>(piece.size(), end - offset), static_cast<off_t>(offset));
    if (size <= 0) throw boost::system::system_error(http::error::short_read);
    send({piece.data(), static_cast<size_t>(size)});
    offset += size;
  }
}

}  // namespace varve::lab
