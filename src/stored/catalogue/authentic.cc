#include "stored/catalogue/authentic.h"

#include "base/runtime/offload.h"
#include "stored/catalogue/envelope.h"
#include "stored/pack/pack_file.h"
#include "stored/timeline/objects.h"

namespace varve {
namespace {

constexpr size_t kLongestBlockOfLayer = kMiB;
constexpr size_t kMostTries = 8192;

bool is_block(const Key& key, ObjectId id, const Bytes& object, size_t from, size_t to) {
  try {
    open_block(key, id, from, object.slice(from, to - from));
    return true;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    return false;
  }
}

// Only its parent says where a layer's block ends. But all blocks begin with the same byte.
std::optional<size_t> find_end_of_block(const Key& key, ObjectId id, const Bytes& object, size_t from) {
  const ByteView bytes = object.view();
  for (size_t to = from + 1, tries = 0; to <= std::min(bytes.size(), from + kLongestBlockOfLayer); ++to) {
    if (to < bytes.size() && bytes[to] != bytes[from]) continue;
    if (is_block(key, id, object, from, to)) return to;
    if (++tries == kMostTries) break;
  }
  return std::nullopt;
}

bool is_timeline_object(const Key& key, ObjectId id, const Bytes& object) {
  if (is_block(key, id, object, 0, object.size())) return true;
  std::optional<size_t> end = find_end_of_block(key, id, object, 0);
  while (end && *end < object.size()) end = find_end_of_block(key, id, object, *end);
  return end.has_value();
}

Task<Authenticity> judge(Key key, std::string name, Bytes content) {
  using enum Authenticity;
  const std::string stem = name.substr(0, name.find('.')).substr(name.find('/') + 1);
  const std::optional<PackId> id = parse_pack_key(std::string(kPackPrefix) + stem);
  try {
    if (id && name == timeline_key(*id)) {
      co_return co_await offload(Pool::kCompute, [&] { return is_timeline_object(key, *id, content); })
          ? kOursButMayBePartial
          : kForged;
    }
    if (id && name.starts_with(kPackPrefix)) {
      co_await verify_pack(key, *id, content);
      co_return kOursButMayBePartial;
    }
    // Notes of hollowing are empty, and so is the copy of a catalogue that has a successor.
    if (content.empty() && (id || name.ends_with("-copy"))) co_return kOursButMayBePartial;
    unwrap(key, name, content);
    co_return kOurs;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
  }
  co_return kForged;
}

}  // namespace

Authenticator authenticator_for(const Key& key) { return std::bind_front(judge, key); }

}  // namespace varve
