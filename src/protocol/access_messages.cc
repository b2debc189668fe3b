#include "protocol/access_messages.h"

namespace varve {
namespace {

template <class... Fields>
void put_each(Encoder& out, const Fields&... fields) {
  (codec::put(out, fields), ...);
}

void put_identity(Encoder& out, const Identity& who) {
  if (who != Identity{who.role, who.name, who.serial, who.expires}) return codec::put(out, who);
  out.put_array(4);
  put_each(out, who.role, who.name, who.serial, who.expires);
}

}  // namespace

template <>
void codec::put(Encoder& out, const Credential& value) {
  const auto& [id, kind, holder, expires, revoked, self_listed, renews, in_service, inviter, joined_key] =
      value;
  const bool has_more = !inviter.empty() || !joined_key.empty();
  out.put_array(has_more ? 10 : 8);
  put_each(out, id, kind);
  put_identity(out, holder);
  put_each(out, expires, revoked, self_listed, renews, in_service);
  if (has_more) put_each(out, inviter, joined_key);
}

template <>
void codec::put(Encoder& out, const AuditEntry& value) {
  const auto& [time, who, node, action, detail] = value;
  out.put_array(5);
  put_each(out, time);
  put_identity(out, who);
  put_each(out, node, action, detail);
}

}  // namespace varve
