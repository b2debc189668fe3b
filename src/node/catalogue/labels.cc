#include "node/catalogue/labels.h"

#include "clients/s3/object_refused.h"

namespace varve {
namespace {

// Several nodes may store a label at once, and a bucket may go back to an earlier one.
constexpr size_t kStampsKept = 32;

}  // namespace

bool is_unreadable_label(const Error& error) {
  return error.code() == ErrorCode::kFailed || error.code() == ErrorCode::kDamaged ||
         dynamic_cast<const ObjectRefused*>(&error) != nullptr;
}

Task<std::optional<Label>> find_label(const Bucket& bucket, std::string key) {
  try {
    co_return co_await read_label_at(bucket, std::move(key));
  } catch (const Error& error) {
    if (!is_unreadable_label(error)) throw;
  }
  co_return std::nullopt;
}

bool proves(const std::optional<Label>& label, const Owner& owner) {
  return label && label->cluster == owner.cluster &&
         (label->stamp == 0 || std::ranges::count(owner.stamps, label->stamp) > 0);
}

Task<bool> has_proven_label(Kv& kv, const Bucket& bucket, uint32_t era) {
  for (const std::string& key : {label_key(era), spare_label_key(era)}) {
    const std::optional<Label> label = co_await find_label(bucket, key);
    if (label && (label->stamp == 0 || proves(label, (co_await load_owner(kv)).value))) co_return true;
  }
  co_return false;
}

Task<std::optional<uint64_t>> mend_labels(const Bucket& bucket, const Owner& owner, std::optional<Label> main,
                                          std::optional<Label> spare) {
  if (proves(main, owner) && proves(spare, owner)) co_return std::nullopt;
  std::string proven = label_key(owner.era);
  std::string other = spare_label_key(owner.era);
  std::optional<Label> label = spare;
  if (!proves(main, owner)) {
    std::swap(proven, other);
    label = main;
  }
  if (!label || label->cluster != owner.cluster)
    co_await write_label_at(bucket, other, {owner.cluster, runtime().random() | 1});
  label = co_await read_label_at(bucket, other);
  if (!label || !proves(co_await read_label_at(bucket, proven), owner))
    throw Error(ErrorCode::kUnavailable, "the bucket has just lost this cluster's label");
  co_return label->stamp;
}

void add_stamp(Owner& owner, uint64_t stamp) {
  if (std::ranges::count(owner.stamps, stamp) > 0) return;
  owner.stamps.push_back(stamp);
  if (owner.stamps.size() > kStampsKept) owner.stamps.erase(owner.stamps.begin());
}

}  // namespace varve
