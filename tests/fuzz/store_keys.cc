#include "clients/s3/credential_process.h"
#include "fuzz/target.h"

namespace varve::fuzz {
namespace {

void parse(const Bytes& input) {
  const StoreKeys keys = parse_process_keys(input.text());
  invariant((keys.access_key + keys.session_token).find_first_of("\r\n") == std::string::npos,
            "no key adds a line to the headers");
}

std::vector<Bytes> examples() {
  return {Bytes(std::string(R"({"Version": 1, "AccessKeyId": "a", "SecretAccessKey": "b", )"
                            R"("SessionToken": "c", "Expiration": "2027-01-04T22:51:33Z"})"))};
}

const Registration kStoreKeys("store_keys", {parse, examples});

}  // namespace
}  // namespace varve::fuzz
