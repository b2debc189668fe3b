#include "node/etcd/database.h"

#include <spdlog/spdlog.h>

#include <boost/endian/conversion.hpp>
#include <protozero/pbf_reader.hpp>

#include "clients/etcd/seal.h"
#include "config/text.h"
#include "node/etcd/bolt_file.h"
#include "node/etcd/member_list.h"

namespace varve {
namespace {

namespace fs = std::filesystem;

constexpr Duration kCompareEvery = 10min;
constexpr Duration kShortestPause = 1s;

// It goes when the member is wiped.
fs::path verdict_file(const fs::path& data_dir) { return data_dir / "member" / "damaged"; }

// A row's key is its revision, '_' and a serial, with a 't' if it erases. Its value is etcd's
// mvccpb.KeyValue: {1: key, 3: revision, 5: value}.
void check_row(std::string_view row, std::string_view content) {
  constexpr size_t kSizeOfPut = 17;
  if (row.size() != kSizeOfPut) return;
  std::string_view key;
  std::string_view value;
  uint64_t revision = 0;
  for (protozero::pbf_reader fields(content.data(), content.size()); fields.next();) {
    const bool is_text = fields.wire_type() == protozero::pbf_wire_type::length_delimited;
    if (is_text && (fields.tag() == 1 || fields.tag() == 5)) {
      const bool is_key = fields.tag() == 1;
      const protozero::data_view text = fields.get_view();
      (is_key ? key : value) = {text.data(), text.size()};
    } else if (fields.tag() == 3 && fields.wire_type() == protozero::pbf_wire_type::varint) {
      revision = fields.get_uint64();
    } else {
      fields.skip();
    }
  }
  if (revision != boost::endian::load_big_u64(as_view(row).data()) ||
      check_seal(key, value) == SealState::kBroken)
    throw Error(ErrorCode::kDamaged, "the value of {:?} has changed on the disk", key);
}

// Throws if too few members answer to tell.
Task<bool> is_outvoted(const EtcdConfig& config, Etcd& etcd) {
  const MemberList list = remembered_members(config);
  const ListedMember* self = list.find(config.member);
  if (self == nullptr) throw Error(ErrorCode::kUnavailable, "this member is not listed yet");
  const Revision revision = (co_await etcd.list(MemberList::kKey)).revision;
  const std::optional<uint64_t> own = co_await etcd.digest(self->endpoint, revision);
  std::map<uint64_t, size_t> votes;
  for (const Address& other : list.endpoints()) {
    if (other == self->endpoint) continue;
    try {
      const std::optional<uint64_t> theirs = co_await etcd.digest(other, revision);
      if (!theirs) continue;
      if (theirs == own) co_return false;
      if (++votes[*theirs] == majority_of(list.voters().size())) co_return true;
    } catch (const Error& error) {
      spdlog::debug("{}", error.what());
    }
  }
  throw Error(ErrorCode::kUnavailable, "too few members agree");
}

}  // namespace

bool is_database_damaged(const fs::path& data_dir) {
  if (exists(verdict_file(data_dir))) return true;
  try {
    visit_bolt_bucket(data_dir / "member" / "snap" / "db", "key", check_row);
    return false;
  } catch (const Error& error) {
    spdlog::warn("this member's database is damaged: {}", error.what());
  } catch (const protozero::exception& error) {
    spdlog::warn("this member's database is damaged: {}", error.what());
  }
  return true;
}

Task<> leave_when_damaged(const EtcdConfig& config, Etcd& etcd) {
  for (Duration pause = kShortestPause;; co_await sleep_for(pause)) {
    try {
      if (co_await is_outvoted(config, etcd)) break;
      pause = kCompareEvery;
    } catch (const Error& error) {
      spdlog::debug("comparing the members: {}", error.what());
      pause = std::min(2 * pause, kCompareEvery);
    }
  }
  write_private_file(verdict_file(config.data_dir), "");
  throw Error(ErrorCode::kDamaged,
              "this member's database differs from the others': it stops, and its next start mends it");
}

}  // namespace varve
