// Takes up the files of --tls-certificates when they change, and tells of their end.
#pragma once

#include "base/runtime/scope.h"
#include "host/nbd/acceptor.h"

namespace varve::nbd {

class CertificateWatch {
 public:
  // `tls` stays the same object, with new content. Files that are missing or unusable change nothing.
  CertificateWatch(ServerOptions options, TlsContext& tls);

  // Empty unless the server's certificate or the clients' authority ends within a month.
  const std::string& trouble() const { return trouble_; }

 private:
  Task<> look();
  void judge();

  ServerOptions options_;
  TlsContext& tls_;
  std::string seen_;  // The files' content.
  std::string trouble_;
  Scope tasks_;
};

}  // namespace varve::nbd
