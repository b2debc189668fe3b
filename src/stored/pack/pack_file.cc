#include "stored/pack/pack_file.h"

#include <bitset>
#include <boost/endian/conversion.hpp>
#include <charconv>

#include "base/runtime/offload.h"
#include "base/runtime/scope.h"
#include "base/util/codec.h"
#include "clients/s3/object_refused.h"

namespace varve {
namespace {

constexpr std::string_view kMagic = "VPK1";
constexpr std::string_view kMagicWithSums =
    "VPK2";  // A reader of the first would misplace what follows them.
constexpr size_t kTrailerSize = 4 + kMagic.size();
constexpr size_t kMaxDirectorySize = 256 * kMiB;
constexpr Duration kPatienceWithVersion0 = 4s;

using Hooks = std::vector<std::vector<uint64_t>>;

std::string place_of(PackId pack, const auto& part) { return fmt::format("{}#{}", pack_key(pack), part); }

std::string head_place(PackRange frame) { return place_of(frame.pack, frame.offset) + "-head"; }

// Runs `work`, and names the pack if it meets damage.
auto blaming(PackId pack, const auto& work) {
  try {
    return work();
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    throw PackError(pack, error.what());
  }
}

Task<Bytes> present(PackId pack, Task<std::optional<Bytes>> get) {
  std::optional<Bytes> bytes = co_await of_pack(pack, std::move(get));
  if (!bytes) throw PackError(pack, "it is missing from the store");
  co_return *std::move(bytes);
}

size_t directory_size(PackId pack, const Bytes& tail) {
  if (tail.size() < kTrailerSize ||
      !(tail.text().ends_with(kMagic) || tail.text().ends_with(kMagicWithSums))) {
    throw PackError(pack, "it is cut short or damaged, or was written by a later release of Varve");
  }
  const size_t size = boost::endian::load_little_u32(&tail.view()[tail.size() - kTrailerSize]);
  if (size > kMaxDirectorySize) throw PackError(pack, "its trailer is damaged");
  return size;
}

PackTail open_tail(const Key& key, PackId pack, Bytes tail) {
  const size_t size = directory_size(pack, tail);
  if (size + kTrailerSize > tail.size()) throw PackError(pack, "its trailer is damaged");
  const Bytes stored = tail.slice(tail.size() - kTrailerSize - size, size);
  PackDirectory directory = blaming(
      pack, [&] { return decode_directory(pack, decrypt(key, place_of(pack, "directory"), stored)); });
  directory.stored_size = directory.hooks.end() + size + kTrailerSize;
  if (tail.size() > directory.stored_size) throw PackError(pack, "it is longer than its directory says");
  return {std::move(directory), std::move(tail)};
}

// Goes through a pack's versions in the readers' order: version 0, and then from the highest down. One can
// replace another while they are asked for. One that the store refuses is passed over like one that is
// absent.
class VersionSearch {
 public:
  VersionSearch(ObjectStore& store, PackId pack, Urgency urgency)
      : store_(store), pack_(pack), urgency_(urgency) {}

  // The next version, with its last `length` bytes. Throws if none is left.
  Task<std::pair<uint32_t, Bytes>> next(size_t length) {
    std::optional<std::pair<uint32_t, Bytes>> found;
    const auto ask = [&](uint32_t version) -> Task<> {
      if (given_[version]) co_return;
      const auto tail = co_await tail_of(version, length);
      if (tail && (!found || found->first < version)) found.emplace(version, *tail);
    };
    const auto ask_higher = [&] {
      return parallel_for(kMaxPackVersion, kMaxPackVersion,
                          [&](size_t index) { return ask(static_cast<uint32_t>(index + 1)); });
    };
    // It takes long to prove that the store refuses version 0, and the pack may have been healed since.
    const auto overtake = [&]() -> Task<> {
      co_await sleep_for(kPatienceWithVersion0);
      try {
        if (co_await store_.get(hollow_note_key(pack_), urgency_)) co_await ask_higher();
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): version 0 is still being asked for.
      }
      if (!found) co_await Promise<>().get();
    };
    co_await race(ask(0), overtake());
    for (int round = 0; round < 2 && !found; ++round) co_await ask_higher();
    if (!found && refusal_) std::rethrow_exception(refusal_);
    if (!found) throw PackError(pack_, "it is missing from the store");
    given_.set(found->first);
    co_return *std::move(found);
  }

  Task<std::optional<Bytes>> tail_of(uint32_t version, size_t length) {
    try {
      co_return co_await of_pack(pack_, store_.get_tail(pack_key(pack_, version), length, urgency_));
    } catch (const PackRefused&) {
      refusal_ = std::current_exception();
    }
    co_return std::nullopt;
  }

 private:
  ObjectStore& store_;
  PackId pack_;
  Urgency urgency_;
  std::bitset<kMaxPackVersion + 1> given_;
  std::exception_ptr refusal_;
};

Hooks open_hooks(const Key& key, PackId pack, ByteView stored) {
  return blaming(pack, [&] { return decode<Hooks>(decrypt(key, place_of(pack, "hooks"), stored)); });
}

}  // namespace

std::optional<PackId> parse_pack_key(std::string_view key) {
  const size_t dash = key.rfind('-');
  if (dash == std::string_view::npos || dash < 16) return std::nullopt;
  PackId pack;
  std::from_chars(key.data() + dash - 16, key.data() + dash, pack.writer, 16);
  std::from_chars(key.data() + dash + 1, key.data() + key.size(), pack.serial, 16);
  return pack_key(pack) == key ? std::optional(pack) : std::nullopt;
}

Chain seal_frame(const Key& key, PackRange content, const Frame& frame, std::optional<int> level) {
  if (auto stored = seal_in_strips(key, head_place(content), frame, level)) return *std::move(stored);
  return {encrypt(key, place_of(content.pack, content.offset), encode_frame(frame, level))};
}

Frame open_frame(const Key& key, const FrameEntry& entry, ByteView stored) {
  return blaming(entry.content.pack, [&] {
    if (stored.size() != entry.stored.length) throw Error(ErrorCode::kDamaged, "a frame is cut short");
    if (entry.head_size > 0) return open_head(key, entry, stored.first(entry.head_size)).open_all(stored);
    return decode_frame(decrypt(key, place_of(entry.content.pack, entry.content.offset), stored),
                        entry.content.length, entry.base_lengths());
  });
}

StripHead open_head(const Key& key, const FrameEntry& entry, ByteView head) {
  return {key, head_place(entry.content), entry, head};
}

Chain assemble_pack(const Key& key, std::span<const SealedFrame> frames, uint64_t kept_bytes) {
  invariant(!frames.empty() && frames.size() <= kMaxFramesInPack, "a pack has 1 to 256 frames");
  const PackId pack = frames.front().content.pack;
  Chain object;
  PackDirectory directory{.kept_bytes = kept_bytes};
  Hooks hooks;
  BlockSums sums;
  for (const SealedFrame& frame : frames) {
    object.insert(object.end(), frame.stored.begin(), frame.stored.end());
    directory.frames.push_back(
        {frame.content, {0, size_of(frame.stored)}, frame.bases, head_size(frame.stored.front())});
    hooks.push_back(frame.hooks);
    sums.add(frame.sums);
  }
  if (const BlockSums kept = sums.affordable(size_of(object)); !kept.empty()) {
    directory.has_only_piece_sums = !kept.has_blocks();
    directory.block_sums.length =
        object.emplace_back(encrypt(key, place_of(pack, "sums"), kept.encode())).size();
  }
  directory.hooks.length = object.emplace_back(encrypt(key, place_of(pack, "hooks"), encode(hooks))).size();
  object.push_back(encrypt(key, place_of(pack, "directory"), encode_directory(directory)));
  std::vector<uint8_t> trailer(kTrailerSize);
  boost::endian::store_little_u32(trailer.data(), object.back().size());
  std::ranges::copy(directory.block_sums.empty() ? kMagic : kMagicWithSums, trailer.begin() + 4);
  object.emplace_back(std::move(trailer));
  return object;
}

BlockSums open_block_sums(const Key& key, PackId pack, ByteView stored) {
  if (stored.empty()) return {};
  return blaming(pack, [&] { return BlockSums::decode(decrypt(key, place_of(pack, "sums"), stored)); });
}

std::optional<Bytes> PackTail::find(Range range) const {
  const uint64_t start = directory.stored_size - bytes.size();
  if (range.offset < start) return std::nullopt;
  return bytes.slice(range.offset - start, range.length);
}

Task<std::optional<Bytes>> of_pack(PackId pack, Task<std::optional<Bytes>> get) {
  try {
    co_return co_await get;
  } catch (const ObjectRefused& refusal) {
    throw PackRefused(pack, fmt::format("it cannot be read: {}", refusal.what()));
  }
}

Task<PackTail> fetch_tail(Bucket bucket, PackId pack, Urgency urgency, size_t length) {
  for (VersionSearch search(bucket.store, pack, urgency);;) {
    auto [version, bytes] = co_await search.next(length);
    if (const size_t needed = directory_size(pack, bytes) + kTrailerSize; needed > bytes.size()) {
      const auto longer = co_await search.tail_of(version, needed);
      if (!longer) continue;
      bytes = *longer;
    }
    PackTail tail = open_tail(bucket.key, pack, std::move(bytes));
    tail.version = version;
    co_return tail;
  }
}

Task<Bytes> fetch_range(Bucket bucket, PackId pack, Range range, Urgency urgency, uint32_t version) {
  Bytes bytes = co_await present(pack, bucket.store.get_range(pack_key(pack, version), range, urgency));
  if (bytes.size() != range.length) throw PackError(pack, "it is cut short");
  co_return bytes;
}

Task<Hooks> fetch_hooks(Bucket bucket, PackId pack, Urgency urgency) {
  const PackTail tail = co_await fetch_tail(bucket, pack, urgency);
  std::optional<Bytes> stored = tail.find(tail.directory.hooks);
  if (!stored) stored = co_await fetch_range(bucket, pack, tail.directory.hooks, urgency, tail.version);
  co_return open_hooks(bucket.key, pack, *stored);
}

// A version that is refused only in part is the one that readers take, so that refusal stands.
Task<> verify_pack(Bucket bucket, PackId pack, Urgency urgency) {
  const auto get = [&](uint32_t version) {
    return of_pack(pack, bucket.store.get(pack_key(pack, version), urgency));
  };
  std::optional<Bytes> object;
  try {
    object = co_await get(0);
  } catch (const PackRefused&) {  // NOLINT(bugprone-empty-catch): the search meets it again.
  }
  for (VersionSearch search(bucket.store, pack, urgency); !object;)
    object = co_await get((co_await search.next(kUsualTail)).first);
  co_await verify_pack(bucket.key, pack, *std::move(object));
}

PackTail open_whole(const Key& key, PackId pack, Bytes object) {
  PackTail whole = open_tail(key, pack, std::move(object));
  if (whole.bytes.size() != whole.directory.stored_size)
    throw PackError(pack, "it is shorter than its directory says");
  return whole;
}

void verify_all_but_frames(const Key& key, PackId pack, const PackTail& whole) {
  open_hooks(key, pack, whole.find(whole.directory.hooks).value());
  open_block_sums(key, pack, whole.find(whole.directory.block_sums).value());
}

Task<> verify_pack(Key key, PackId pack, Bytes object) {
  const PackTail whole = open_whole(key, pack, std::move(object));
  const PackDirectory& directory = whole.directory;
  verify_all_but_frames(key, pack, whole);
  co_await parallel_for(directory.frames.size(), 4, [&](size_t index) {
    const FrameEntry& entry = directory.frames[index];
    return offload(Pool::kCompute, [&] { open_frame(key, entry, whole.find(entry.stored).value()); });
  });
}

}  // namespace varve
