#include "node/index/refill.h"

#include <spdlog/spdlog.h>

#include "base/runtime/offload.h"
#include "node/index/hook_files.h"
#include "stored/pack/pack_file.h"

namespace varve {
namespace {

// Absent until the shard has been filled. It names the nodes that its hooks may have been shared among.
constexpr const char* kMarker = "hooks-v1.complete";

constexpr size_t kPage = kMiB;  // Far more than a record.
constexpr size_t kPacksAtOnce = 32;
constexpr Duration kPagePatience = 10s;
constexpr Duration kLookEvery = 2s;
constexpr Duration kFirstPause = 500ms;
constexpr Duration kLongestPause = 30s;

// Runs `step` until it ends without an error.
Task<> insist(std::function<Task<>()> step) {
  for (Duration pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
    try {
      co_return co_await step();
    } catch (const Error& error) {
      if (pause < kLongestPause && 2 * pause >= kLongestPause)
        spdlog::warn("filling the index: {}", error.what());
    }
    co_await sleep_for(pause);
  }
}

// What `request` asks for, of the records that `source` has. Returns the length of those that were sound.
size_t select(ByteView records, const NodeName& source, const HandOverRequest& request,
              std::vector<AddHooksRequest>& selected) {
  const Owners owners(request.members);
  const Owners earlier(request.before);
  const size_t giver = owners.index_of(source);
  const size_t taker = owners.index_of(request.node);
  const size_t taker_earlier = earlier.index_of(request.node);
  return read_hook_records(records, [&](PackId pack, const std::vector<HookEntry>& entries) {
    AddHooksRequest some{pack};
    for (const HookEntry& entry : entries) {
      const Duty duty = owners.duty(taker, entry.hook);
      if (duty == Duty::kNone || duty >= earlier.duty(taker_earlier, entry.hook)) continue;
      if (duty == Duty::kOwner) some.entries.push_back(entry);
      // Nothing finds spares that are repeated, so they come from one node alone.
      if (duty == Duty::kHeir && owners.of(entry.hook) == giver) some.spares.push_back(entry);
    }
    if (!some.entries.empty() || !some.spares.empty()) selected.push_back(std::move(some));
    return true;
  });
}

}  // namespace

Members members_of(Directory& directory, const NodeName& self) {
  Members members;
  for (const auto& [name, info] : directory.nodes().all()) members.insert(name);
  if (members.empty()) members.insert(self);
  return members;
}

// No members for a shard that is not whole, and for one of release 0.1.0, which has no spares.
Task<Members> Refill::load() {
  const bool is_sound = co_await parts_.shard.sampled().load();
  Members members;
  co_await insist([&]() -> Task<> {
    const std::optional<Bytes> marker = is_sound ? co_await parts_.disk.load(kMarker) : std::nullopt;
    if (!marker) co_await parts_.disk.remove(kMarker);
    try {
      if (marker && !marker->empty()) members = decode<Members>(*marker);
    } catch (const Error& error) {
      spdlog::warn("reading the index: {}", error.what());
    }
    is_whole_ = marker.has_value();
  });
  co_return members;
}

Task<> Refill::run() {
  Members before = co_await load();
  co_await parts_.directory.wait_until_loaded();
  for (;; co_await sleep_for(kLookEvery)) {
    const Members members = members_of(parts_.directory, parts_.self);
    if (members == before || !members.contains(parts_.self)) continue;
    // A node that joins takes hooks from the others, and gives them none.
    if (before.empty() || !std::ranges::includes(members, before)) co_await fill(members, before);
    co_await insist([&] { return parts_.disk.save(kMarker, encode(members)); });
    before = members;
    is_whole_ = true;
  }
}

Task<> Refill::fill(Members members, Members before) {
  if (before.empty()) co_await insist([&] { return parts_.shard.spares().clear(); });
  const std::vector peers(members.begin(), members.end());
  size_t lacking = 0;
  Scope reading;
  co_await parallel_for(peers.size(), peers.size(), [&](size_t index) -> Task<> {
    const auto is_whole = co_await pull(peers[index], {parts_.self, members, before});
    // It does not wait for the peers that are down.
    if (is_whole != true && ++lacking == peers.size() / 2 + 1 && is_whole_ == false)
      reading.spawn(read_store(members));
  });
  co_await reading.join();
}

// Returns whether that shard was whole, or nothing if its node has been removed.
Task<std::optional<bool>> Refill::pull(NodeName peer, HandOverRequest request) {
  if (peer == parts_.self && request.before.empty()) co_return is_whole_;
  if (peer == parts_.self) request.from.file.is_spare = true;
  std::optional<bool> was_whole;
  co_await insist([&]() -> Task<> {
    while (parts_.directory.nodes().find(peer) != nullptr) {
      const auto turn = co_await pages_.acquire();
      HandedOver page =
          co_await parts_.client.call(parts_.directory.callee(peer), request, kPagePatience, Lane::kBulk);
      was_whole = was_whole.value_or(true) && page.is_whole;
      co_await take(std::move(page.packs));
      if (!page.next) co_return;
      request.from = *page.next;
    }
  });
  co_return was_whole;
}

Task<HandedOver> Refill::serve(HandOverRequest request) {
  if (!is_whole_) throw Error(ErrorCode::kUnavailable, "the index of {} is still loading", parts_.self);
  HandedOver page{.is_whole = *is_whole_};
  const std::set<HookFile> files = co_await list_hook_files(parts_.disk);
  const auto file = files.lower_bound(request.from.file);
  if (file == files.end()) co_return page;
  const uint64_t offset = *file == request.from.file ? request.from.offset : 0;
  const auto opened = co_await parts_.disk.open(hook_file_name(*file));
  const Bytes records = co_await opened->read(offset, kPage);
  const size_t length =
      co_await offload(Pool::kCompute, [&] { return select(records, parts_.self, request, page.packs); });
  const bool has_more = length > 0 && records.size() == kPage;
  page.next = has_more ? HookCursor{*file, offset + length} : HookCursor{{file->is_spare, file->number + 1}};
  co_return page;
}

Task<> Refill::read_store(Members members) {
  const Owners owners(members);
  std::vector<ListedObject> objects;
  co_await insist([&]() -> Task<> { objects = co_await parts_.bucket.store.list(std::string(kPackPrefix)); });
  if (objects.empty()) co_return;
  spdlog::info("rebuilding the index from {} packs", objects.size());
  co_await parallel_for(objects.size(), kPacksAtOnce, [&](size_t i) -> Task<> {
    const std::optional<PackId> pack = parse_pack_key(objects[i].key);
    if (pack) co_await insist([&, id = *pack] { return read_pack(id, owners); });
  });
  spdlog::info("the index is rebuilt");
}

Task<> Refill::read_pack(PackId pack, const Owners& owners) {
  PackHooks stored;
  try {
    stored = co_await fetch_hooks(parts_.bucket, pack, Urgency::kBackground);
  } catch (const PackError& error) {
    spdlog::debug("not indexing {}", error.what());
  }
  co_await take({std::move(share_out(owners, pack, stored).at(owners.index_of(parts_.self)))});
}

// Both of a hook's nodes may hand it over, and a refill may be a second attempt.
Task<> Refill::take(std::vector<AddHooksRequest> packs) {
  const auto alone = co_await taking_.acquire();
  std::vector<Hook> hooks;
  for (const AddHooksRequest& request : packs) {
    for (const HookEntry& entry : request.entries) hooks.push_back(entry.hook);
  }
  const auto known = co_await parts_.shard.sampled().find(hooks);
  auto next = known.begin();
  for (AddHooksRequest& request : packs) {
    for (const HookEntry& entry : std::exchange(request.entries, {})) {
      if (*next++ != FrameId{request.pack, entry.frame}) request.entries.push_back(entry);
    }
  }
  co_await parts_.shard.sampled().add(packs);
  co_await parts_.shard.spares().add(packs);
}

}  // namespace varve
