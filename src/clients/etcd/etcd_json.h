// Reading the replies of etcd's JSON gateway.
#pragma once

#include <boost/lexical_cast/try_lexical_convert.hpp>
#include <nlohmann/json.hpp>

#include "base/util/base64.h"
#include "base/util/error.h"
#include "clients/etcd/kv.h"
#include "clients/etcd/seal.h"

namespace varve::etcd_json {

using Json = nlohmann::json;

// The gateway writes 64-bit numbers as text, and leaves out every field that is zero or empty.
template <class T>
T field_of(const Json& object, const char* field, T absent) try {
  return object.value(field, absent);
} catch (const Json::exception&) {
  throw Error(ErrorCode::kUnavailable, "etcd's reply has a malformed {}", field);
}

inline std::string text(const Json& object, const char* field) {
  return field_of(object, field, std::string());
}
inline bool flag(const Json& object, const char* field) { return field_of(object, field, false); }
inline std::string bytes(const Json& object, const char* field) { return from_base64(text(object, field)); }
inline Json part(const Json& object, const char* field) { return field_of(object, field, Json::object()); }
inline Json::array_t items(const Json& object, const char* field) {
  return field_of(object, field, Json::array_t());
}

inline uint64_t number(const Json& object, const char* field) {
  uint64_t value = 0;
  if (!boost::conversion::try_lexical_convert(field_of(object, field, std::string("0")), value))
    throw Error(ErrorCode::kUnavailable, "etcd's reply has a malformed {}", field);
  return value;
}

inline Revision revision_of(const Json& reply) { return {number(part(reply, "header"), "revision")}; }

inline KvEntry entry_of(const Json& pair, size_t prefix_size) {
  std::string key = bytes(pair, "key");
  Bytes value = unseal_value(key, Bytes(bytes(pair, "value")));
  return {key.erase(0, prefix_size), std::move(value), {number(pair, "mod_revision")}};
}

inline SealState seal_of(const Json& pair) { return check_seal(bytes(pair, "key"), bytes(pair, "value")); }

// The first key after all those that start with `prefix`. To etcd, a zero byte means "no end".
inline std::string end_of(std::string prefix) {
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (prefix.empty()) return {'\0'};
  ++prefix.back();
  return prefix;
}

// Of the one key that a range asked for. Zero if it is absent.
inline Revision revision_of_key(const Json& reply) {
  const Json::array_t pairs = items(reply, "kvs");
  return {pairs.empty() ? 0 : number(pairs.front(), "mod_revision")};
}

// Whether two replies to one range agree. A value whose seal is broken contradicts no other.
inline bool have_same_rows(const Json& one, const Json& other) {
  const auto is_same = [](const Json& mine, const Json& theirs) {
    const auto agree_on = [&](const char* field) { return text(mine, field) == text(theirs, field); };
    return agree_on("key") && agree_on("mod_revision") &&
           (agree_on("value") || seal_of(mine) == SealState::kBroken ||
            seal_of(theirs) == SealState::kBroken);
  };
  return flag(one, "more") == flag(other, "more") &&
         std::ranges::equal(items(one, "kvs"), items(other, "kvs"), is_same);
}

// At any depth of a reply.
inline bool has_broken_seal(const Json& json) {  // NOLINT(misc-no-recursion)
  if (json.contains("mod_revision")) return seal_of(json) == SealState::kBroken;
  return json.is_structured() && std::any_of(json.begin(), json.end(), has_broken_seal);
}

}  // namespace varve::etcd_json
