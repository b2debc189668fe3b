#include "host/nbd/acceptor.h"

#include <sys/stat.h>

#include <algorithm>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <filesystem>

#include "base/runtime/event_loop.h"
#include "base/runtime/sync.h"
#include "base/util/error.h"
#include "clients/net/address.h"

namespace varve::nbd {
namespace {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;
using Local = asio::local::stream_protocol;

constexpr std::string_view kUnixPrefix = "unix:";

asio::io_context& context() { return EventLoop::current().context(); }

std::string unix_path(const ServerOptions& options) {
  return options.listen.starts_with(kUnixPrefix) ? options.listen.substr(kUnixPrefix.size()) : "";
}

Local::endpoint resolve_unix(const std::string& path) {
  if (path.size() >= sizeof(sockaddr_un::sun_path))
    throw Error(ErrorCode::kUsage, "the socket's path {:?} is longer than 107 bytes", path);
  struct stat found{};
  if (::lstat(path.c_str(), &found) != 0) return {path};
  if (!S_ISSOCK(found.st_mode)) throw Error(ErrorCode::kExists, "{} exists, and is not a socket", path);
  boost::system::error_code error;
  std::ignore = Local::socket(context()).connect({path}, error);
  if (error != asio::error::connection_refused)
    throw Error(ErrorCode::kExists, "another program is listening on {}", path);
  return {path};
}

Tcp::endpoint resolve_tcp(const std::string& address) {
  if (address.find(':') == std::string::npos)
    throw Error(ErrorCode::kUsage, "cannot listen on {:?}: give unix:PATH or HOST:PORT", address);
  boost::system::error_code error;
  const auto found =
      Tcp::resolver(context()).resolve(host_of(address), port_of(address), Tcp::resolver::passive, error);
  if (error) throw Error(ErrorCode::kUsage, "cannot listen on {}: {}", address, error.message());
  const auto v4 = std::find_if(found.begin(), found.end(),
                               [](const auto& entry) { return entry.endpoint().address().is_v4(); });
  return v4 == found.end() ? found.begin()->endpoint() : v4->endpoint();
}

Tcp::endpoint resolve_safely(const ServerOptions& options) {
  Tcp::endpoint endpoint = resolve_tcp(options.listen);
  if (!endpoint.address().is_loopback() && !options.tls_certificates) {
    throw Error(ErrorCode::kUsage,
                "anyone who can reach {} could use these volumes: add --tls-certificates DIR, or listen on "
                "loopback or a Unix socket",
                options.listen);
  }
  return endpoint;
}

std::string place_of_file(const std::string& path) {
  struct stat found{};
  return ::lstat(path.c_str(), &found) == 0 ? fmt::format("file {} {}", found.st_dev, found.st_ino) : "";
}

}  // namespace

Acceptor::Protocol::endpoint Acceptor::resolve(const ServerOptions& options) {
  if (const std::string path = unix_path(options); !path.empty()) return resolve_unix(path);
  return resolve_safely(options);
}

std::string Acceptor::place_of(const ServerOptions& options) {
  if (const std::string path = unix_path(options); !path.empty()) return place_of_file(path);
  const Tcp::endpoint endpoint = resolve_safely(options);
  return fmt::format("{} {}", endpoint.address().to_string(), endpoint.port());
}

Acceptor::Acceptor(const ServerOptions& options)
    : listening_(context()), path_(unix_path(options)), owns_path_(true) {
  const Protocol::endpoint endpoint = resolve(options);
  try {
    listening_.open(endpoint.protocol());
    listening_.set_option(asio::socket_base::reuse_address(true));
    if (!path_.empty()) {
      // The commands that a restore prints name /run/varve, which systemd makes only for the service.
      ::mkdir(std::filesystem::path(path_).parent_path().c_str(), 0755);
      ::unlink(path_.c_str());
    }
    listening_.bind(endpoint);
    // Nobody can connect before listen(), so the mode is set in time.
    if (!path_.empty() && ::chmod(path_.c_str(), S_IRUSR | S_IWUSR) != 0) throw_errno(path_);
    place_ = place_of(options);
    listening_.listen();
    listening_.non_blocking(true);
  } catch (const boost::system::system_error& error) {
    throw Error(ErrorCode::kFailed, "cannot listen on {}: {}", options.listen, error.code().message());
  }
}

Acceptor::Acceptor(const ServerOptions& options, const Descriptor& listening)
    : listening_(context(), protocol_of(listening), listening.duplicate()),
      path_(unix_path(options)),
      place_(place_of(options)) {
  listening_.non_blocking(true);
}

Acceptor::~Acceptor() {
  if (owns_path_ && place_of_file(path_) == place_) ::unlink(path_.c_str());
}

std::shared_ptr<Descriptor> Acceptor::share() const { return share_socket(listening_.native_handle()); }

Task<Socket> Acceptor::accept() {
  Socket socket(context());
  for (boost::system::error_code error; listening_.accept(socket, error);) {
    if (error != asio::error::would_block) throw Error(ErrorCode::kFailed, "{}", error.message());
    const Promise<> came;
    listening_.async_wait(Socket::wait_read, [came](boost::system::error_code /*unused*/) { came.set(); });
    co_await came.get();
  }
  boost::system::error_code ignored;  // A client that has gone already shows in the first read.
  if (path_.empty()) {
    std::ignore = socket.set_option(Tcp::no_delay(true), ignored);
  } else {
    std::ignore = socket.set_option(asio::socket_base::send_buffer_size(4 * kMiB), ignored);
  }
  co_return socket;
}

std::unique_ptr<TlsContext> load_tls(const ServerOptions& options) {
  if (!options.tls_certificates) return nullptr;
  const std::filesystem::path folder = *options.tls_certificates;
  try {
    auto tls = std::make_unique<TlsContext>(TlsContext::tls_server);
    SSL_CTX_set_min_proto_version(tls->native_handle(), TLS1_2_VERSION);
    tls->load_verify_file(folder / "ca-cert.pem");
    tls->use_certificate_chain_file(folder / "server-cert.pem");
    tls->use_private_key_file(folder / "server-key.pem", TlsContext::pem);
    // OpenSSL has compared the two only if they are of one kind.
    if (SSL_CTX_check_private_key(tls->native_handle()) != 1) {
      ERR_clear_error();
      throw Error(ErrorCode::kUsage, "in {}, server-key.pem is not the key of server-cert.pem",
                  folder.string());
    }
    tls->set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
    if (const auto list = folder / "ca-crl.pem";
        std::filesystem::exists(std::filesystem::symlink_status(list))) {
      X509_STORE* trusted = SSL_CTX_get_cert_store(tls->native_handle());
      if (X509_load_crl_file(X509_STORE_add_lookup(trusted, X509_LOOKUP_file()), list.c_str(),
                             X509_FILETYPE_PEM) <= 0)
        throw Error(ErrorCode::kUsage, "{} is not a revocation list in PEM", list.string());
      X509_STORE_set_flags(trusted, X509_V_FLAG_CRL_CHECK | X509_V_FLAG_CRL_CHECK_ALL);
      // As for QEMU, a list only revokes. One that has grown old, or is of another authority, shuts nobody
      // out.
      // Asio would free a callback of its own with this object, which a handshake can outlive.
      SSL_CTX_set_verify(tls->native_handle(), SSL_CTX_get_verify_mode(tls->native_handle()),
                         [](int is_sound, X509_STORE_CTX* context) -> int {
                           const int fault = X509_STORE_CTX_get_error(context);
                           return is_sound != 0 || fault == X509_V_ERR_CRL_HAS_EXPIRED ||
                                  fault == X509_V_ERR_CRL_NOT_YET_VALID ||
                                  fault == X509_V_ERR_UNABLE_TO_GET_CRL;
                         });
    }
    return tls;
  } catch (const boost::system::system_error& error) {
    throw Error(ErrorCode::kUsage, "{} must hold ca-cert.pem, server-cert.pem and server-key.pem: {}",
                folder.string(), error.what());
  }
}

}  // namespace varve::nbd
