#include "config/renewal.h"

#include "base/util/error.h"
#include "config/pki.h"

namespace varve {

bool is_renewal(const TlsCredentials& fresh, const TlsCredentials& former) {
  if (former.certificate.empty() || fresh.certificate == former.certificate) return false;
  const Subject holder = inspect_certificate(fresh.certificate).subject;
  const Subject before = inspect_certificate(former.certificate).subject;
  if (holder.name != before.name || holder.role != before.role || holder.addresses != before.addresses)
    return false;
  if (!is_pair({fresh.certificate, fresh.key}))
    throw Error(ErrorCode::kUsage, "the new certificate of {} is not taken up, as its key is another",
                holder.name);
  return true;
}

}  // namespace varve
