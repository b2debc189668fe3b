#pragma once

#include <stdexcept>
#include <string>

namespace varve::lab {

// A refusal, which the server turns into S3's XML error reply.
struct S3Error : std::runtime_error {
  S3Error(unsigned http_status, std::string s3_code, const std::string& message)
      : std::runtime_error(message), status(http_status), code(std::move(s3_code)) {}

  unsigned status;
  std::string code;
};

}  // namespace varve::lab
