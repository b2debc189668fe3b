#include "node/catalogue/catalogue_service.h"

#include "clients/etcd/patience.h"
#include "node/catalogue/stored_bookmarks.h"

namespace varve {
namespace {

constexpr size_t kMaxTimelinesInPin = 16;

Task<Done> renew_pin(Kv& kv, PinId id) {
  while (true) {
    const auto pin = co_await load<Pin>(kv, pin_key(id));
    if (!pin.exists())
      throw Error(ErrorCode::kNotFound, "the pin was not renewed in time, and has been dropped");
    if (co_await replace(kv, pin_key(id), pin.revision, pin.value)) co_return Done{};
  }
}

Task<Done> release_pin(Kv& kv, PinId id) {
  co_await kv.commit({.changes = {{pin_key(id), std::nullopt}}});
  co_return Done{};
}

}  // namespace

CatalogueService::CatalogueService(Kv& kv, Directory& directory, Bucket bucket, RpcServer& server)
    : kv_(kv), directory_(directory), bucket_(bucket) {
  server.handle<CatalogueRequest>(kViewersAndUp, [this](const Identity& caller, CatalogueRequest request) {
    if (request.pin != PinId{} && caller.role == Role::kViewer)
      throw Error(ErrorCode::kDenied, "a viewer may not pin history");
    return get_for_reader(std::move(request));
  });
  server.handle<RenewPinRequest>(kOperatorsAndUp, [this](const Identity&, RenewPinRequest request) {
    return renew_pin(kv_, request.pin);
  });
  server.handle<ReleasePinRequest>(kOperatorsAndUp, [this](const Identity&, ReleasePinRequest request) {
    return release_pin(kv_, request.pin);
  });
  tasks_.spawn(note_start());
}

Task<> CatalogueService::note_start() {
  while (!started_at_) {
    try {
      started_at_ = (co_await kv_.list(std::string(kOwnerKey))).revision;
      co_return;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): until etcd answers, readers ask the store.
    }
    co_await sleep_for(200ms);
  }
}

Task<Catalogue> CatalogueService::get_for_reader(CatalogueRequest request) {
  Catalogue catalogue = co_await get(request.group, request.pin, request.point);
  co_await (catalogue.may_lack_bookmarks ? require_not_adopted()
                                         : require_not_outrun(std::move(request.group)));
  co_return catalogue;
}

// Without etcd the catalogue came from the store, where an adopter's passes for ours. Its label comes first.
Task<> CatalogueService::require_not_adopted() {
  const Owner* known = owner_.find("");
  Owner owner = known != nullptr ? *known : Owner{};
  const std::optional<Label> successor = co_await read_label(bucket_, owner.era + 1);
  owner.is_fenced = owner.is_fenced || (successor && successor->cluster != owner.cluster);
  require_not_superseded(owner);
}

// The whole site may have been put back to a snapshot. A leader compares its group with the bucket before it
// first writes the record, so the store is asked only if none has done that since this node started.
Task<> CatalogueService::require_not_outrun(std::string group) {
  require_not_superseded((co_await load_owner(kv_)).value);
  const auto record = co_await load<CatalogueRecord>(kv_, catalogue_key(group));
  const auto listed = co_await load<GroupInfo>(kv_, group_key(group));
  const Revision news = record.exists() ? record.revision : listed.revision;
  if (started_at_ && news > *started_at_) co_return;
  co_await load_checked_record(kv_, bucket_, std::move(group));
}

Task<Catalogue> CatalogueService::get(std::string group, PinId pin, std::optional<Timestamp> point) {
  const GroupInfo info = co_await directory_.find_group(std::move(group));
  if (auto committed = co_await get_committed(info, pin, point)) co_return *std::move(committed);
  Catalogue catalogue = co_await get_published(info);
  catalogue.may_lack_bookmarks = true;
  co_return catalogue;
}

// Nothing if etcd is down. One that only lets others go first is not.
Task<std::optional<Catalogue>> CatalogueService::get_committed(GroupInfo group, PinId pin,
                                                               std::optional<Timestamp> point) {
  const Instant asked = now();
  // A group's holds are in one value, so those that are made at once would each undo the others' work.
  Semaphore::Permit turn;
  if (point) turn = co_await holding_.try_emplace(group.name, 1).first->second.acquire();
  const Duration limit = patience_with_etcd(owner_);
  const auto patience = [&] { return std::max(asked, answered_at_) + limit - now(); };
  while (patience() > 0s) {
    try {
      auto catalogue = co_await with_timeout(patience(), "asking etcd", try_to_get(group, pin, point));
      answered_at_ = now();
      if (catalogue) co_return catalogue;
      continue;
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kUnavailable) throw;
    }
    co_await sleep_for(100ms);
  }
  co_return std::nullopt;
}

// Nothing if another change came between.
Task<std::optional<Catalogue>> CatalogueService::try_to_get(GroupInfo group, PinId pin,
                                                            std::optional<Timestamp> point) {
  const auto record = co_await load<CatalogueRecord>(kv_, catalogue_key(group.name));
  Catalogue catalogue = record.value.catalogue.group.id == group.id ? record.value.catalogue : Catalogue{};
  // The id may be from memory. While its catalogue is live, the name cannot have been used again.
  const bool is_live = catalogue.sequence > 0 && !catalogue.deleted;
  if (!is_live && (co_await load<GroupInfo>(kv_, group_key(group.name))).value.id != group.id)
    throw Error(ErrorCode::kUnavailable, "this node is behind on the name {}", group.name);
  catalogue.group = group;
  const StoredBookmarks list = co_await load_bookmarks(kv_, group.id);
  catalogue.bookmarks = list.value.bookmarks;
  if (pin == PinId{}) co_return catalogue;

  // A collector reads the catalogues and then the pins, so it sees this timeline in one or the other.
  auto held = co_await load<Pin>(kv_, pin_key(pin));
  auto& timelines = held.value.timelines;
  if (timelines.size() >= kMaxTimelinesInPin) timelines.erase(timelines.begin() + 1);
  timelines.emplace_back(group, catalogue.timeline);
  KvTransaction transaction{
      .expect = {{catalogue_key(group.name), record.revision}, {pin_key(pin), held.revision}},
      .changes = {{pin_key(pin), encode(held.value)}}};
  if (BookmarkList holding = list.value; point && holding.held.emplace(pin, *point).second)
    co_await save_bookmarks(kv_, group, list, std::move(holding), transaction);
  if (co_await kv_.commit(std::move(transaction))) co_return catalogue;
  co_return std::nullopt;
}

Task<Catalogue> CatalogueService::get_published(GroupInfo group) {
  try {
    Catalogue catalogue = co_await find_catalogue(bucket_, group.name);
    if (catalogue.group.id == group.id) co_return catalogue;
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kFailed)
      throw Error(ErrorCode::kUnavailable, "etcd does not answer, and {}", error.what());
    if (error.code() != ErrorCode::kNotFound) throw;
  }
  co_return Catalogue{.group = group};
}

}  // namespace varve
