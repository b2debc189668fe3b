#include "node/access/kept_revocations.h"

#include <spdlog/spdlog.h>

#include "base/util/sealed.h"

namespace varve {
namespace {

constexpr SealedKind kRevocations{"varve revoked", 1};

Task<Credentials> load_from(Disk& disk, std::string file) {
  try {
    if (const std::optional<Bytes> stored = co_await disk.load(file)) {
      const auto list = decode<std::map<std::string, Credential>>(kRevocations.open(*stored));
      co_return Credentials(list.begin(), list.end());
    }
  } catch (const Error& error) {
    spdlog::warn("{} is written anew: {}", file, error.what());
  }
  co_return Credentials{};
}

}  // namespace

Task<> keep_revocations_on(Disk& disk, Kv& kv, Mirror<Credential>& known, std::string authority) {
  const std::string file = "revoked-" + authority;
  Credentials kept = co_await load_from(disk, file);
  bool is_given = kept.empty();
  bool is_saved = true;
  co_await repeat("keeping the revocations on the disk", 1s, [&]() -> Task<> {
    if (!is_given) co_await give_to_etcd(kv, kept);
    is_given = true;
    while (true) {
      for (const Credential& each : worth_keeping(known.all())) is_saved = !merge(kept, each) && is_saved;
      if (is_saved) {
        co_await known.changed().wait();
        continue;
      }
      const std::map<std::string, Credential> list(kept.begin(), kept.end());
      co_await disk.save(file, kRevocations.seal(encode(list)));
      is_saved = true;
    }
  });
}

}  // namespace varve
