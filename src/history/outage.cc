#include "history/outage.h"

#include "protocol/health.h"

namespace varve {

Task<bool> is_outage(Source& source, ErrorCode code) {
  constexpr Duration kPatience = 15s;
  if (code != ErrorCode::kDenied) co_return code == ErrorCode::kUnavailable;
  if (!source.has_cluster()) co_return true;
  try {
    co_await source.cluster().call_any(HealthRequest{}, kPatience);
    co_return true;
  } catch (const Error& error) {
    co_return error.code() != ErrorCode::kDenied;
  }
}

}  // namespace varve
