// HistoryService's answers to protocol/origin_messages.h.
#include "node/history/origins.h"

#include <openssl/crypto.h>

#include "base/util/units.h"
#include "history/differences.h"
#include "history/pack_order.h"
#include "history/point.h"
#include "node/catalogue/stored_bookmarks.h"
#include "node/history/service.h"
#include "protocol/directory.h"
#include "protocol/fill_messages.h"
#include "protocol/ship_messages.h"
#include "stored/format/outages.h"

namespace varve {
namespace {

constexpr Duration kPatience = 30s;
constexpr size_t kGroupsAtOnce = 32;

// A fill goes on without etcd, and so do the applications that wait for its reads.
constexpr Duration kBookmarksPatience = 1s;
constexpr Duration kPauseAfterSilence = 10s;

// It takes the place of a fill's pin once the disk is whole, and so lets the group be deleted.
constexpr std::string_view kFilledPinBegins = "filled-";

bool is_of_a_fill(std::string_view pin) {
  return pin.starts_with(kFillPinBegins) || pin.starts_with(kFilledPinBegins);
}

std::string pin_once_filled(const std::string& pin) {
  return std::string(kFilledPinBegins) + pin.substr(pin.find('-') + 1);
}

uint64_t token_for(const std::string& pin) { return checksum(Bytes(pin)) | 1; }

Bytes grant_for(const Key& key, const std::string& host, const Origin& origin) {
  return Bytes::copy_of(
      derive_key(key, fmt::format("origin {:?} {:?} {} {} {} {:?}", host, origin.group, origin.group_id.value,
                                  origin.volume.value, origin.position.value, origin.bookmark)));
}

std::string in_pin_name(const std::string& host, const std::string& user) {
  return fmt::format("{:016x}-", checksum(Bytes(host + " " + user)));
}

// Whether the volume that the grant was made for is now the caller's. The pin's name vouches for `user`, and
// only a volume's own point can have none.
Task<bool> was_moved_to(ClusterClient& cluster, const Identity& caller, const Origin& origin) {
  const size_t slash = origin.user.find('/');
  const std::string group = origin.user.substr(0, slash);
  const LogStatus log = co_await cluster.call_leader(group, LogStatusRequest{.quick = true}, kPatience);
  const std::optional<VolumeId> id = log.state.find_volume(origin.user.substr(slash + 1));
  if (!id || log.state.volumes.at(*id).host != caller.name) co_return false;
  if (origin.bookmark.empty()) co_return log.group.id == origin.group_id&& id == origin.volume;
  co_return origin.bookmark.find(in_pin_name(origin.host, origin.user)) != std::string::npos;
}

Task<> require_grant(ClusterClient& cluster, const Key& key, const Identity& caller, const Origin& origin) {
  const auto is_for = [&](const std::string& host) {
    const Bytes right = grant_for(key, host, origin);
    return origin.grant.size() == right.size() &&
           CRYPTO_memcmp(origin.grant.data(), right.data(), right.size()) == 0;
  };
  if (is_for(caller.name)) co_return;
  if (is_for(origin.host)) {
    if (co_await was_moved_to(cluster, caller, origin)) co_return;
  }
  throw Error(ErrorCode::kUsage, "host {} has not been given that point", caller.name);
}

Task<> unpin(ClusterClient& cluster, std::string group, std::string bookmark) {
  const PinBookmarkRequest release{.name = bookmark, .pinned = false};
  const DeleteBookmarkRequest removal{.name = bookmark};
  try {
    co_await cluster.call_leader(group, release, kPatience);
    co_await cluster.call_leader(group, removal, kPatience);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound) throw;
  }
}

// The names of one user's pins sort by when they were asked for.
Task<> unpin_earlier(ClusterClient& cluster, const Origin& origin) {
  const std::string ending = origin.bookmark.substr(origin.bookmark.find('-') + 1);
  const std::string user = ending.substr(0, ending.find('-') + 1);
  const auto all = co_await cluster.call_leader(origin.group, ListBookmarksRequest{}, kPatience);
  for (const Bookmark& other : all) {
    const size_t at = other.name.find(user);
    if (at != std::string::npos && other.name.substr(at) < ending)
      co_await unpin(cluster, origin.group, other.name);
  }
}

std::string in_pin_name(Timestamp time) {
  return fmt::format("{:016x}", static_cast<uint64_t>(time.time_since_epoch().count()));
}

// Why an application may have run on wrong bytes, on the disk that `origin` was pinned for. It is
// short, since `status` cuts a long trouble off.
std::optional<std::string> find_fault(const Origin& origin, const GroupState& state) {
  if (!is_of_a_fill(origin.bookmark) || find_outage(state.gaps, origin.time) == nullptr) return std::nullopt;
  return "it may lack writes, as the point that it was filled from was found to be in a gap";
}

// Work that has ended badly keeps its pin, and this error is reported until an operator unpins it.
void require_no_fault(const Origin& origin, const GroupState& state, std::string_view subject = "") {
  if (const std::optional<std::string> fault = find_fault(origin, state)) {
    throw Error(ErrorCode::kInGap, "{}{}. To end this, run `varve bookmark unpin {} {}`", subject, *fault,
                origin.group, origin.bookmark);
  }
}

// Whether a lapse of some volume could still reach back over that point.
bool may_fall_into_a_gap(const Origin& origin, const GroupState& state) {
  return std::ranges::any_of(state.volumes, [&](const auto& entry) {
    const VolumeState& volume = entry.second;
    const bool ran_then = volume.attached && volume.session_began <= origin.position;
    const Timestamp checked =
        ran_then ? volume.heard_before_silence(state.time) - kLongestUnchecked : volume.clean_at;
    const Timestamp doubted = volume.doubt == Doubt::kNone ? checked : volume.doubted_since;
    return std::min({checked, doubted, volume.settled_until(state.time),
                     volume.rechecked_since.value_or(checked), volume.unchecked_since.value_or(checked)}) <
           origin.time;
  });
}

// Throws kInGap for a fault, and kExists while one may yet be found.
Task<> release(ClusterClient& cluster, Origin origin) {
  const LogStatus log = co_await cluster.call_leader(origin.group, LogStatusRequest{}, kPatience);
  const auto all = co_await cluster.call_leader(origin.group, ListBookmarksRequest{}, kPatience);
  const std::string first = origin.bookmark;
  const std::string second = pin_once_filled(first);
  if (std::ranges::count(all, second, &Bookmark::name) > 0) origin.bookmark = second;
  const auto bookmark = std::ranges::find(all, origin.bookmark, &Bookmark::name);
  if (bookmark == all.end()) co_return;
  if (origin.bookmark == second && std::ranges::count(all, first, &Bookmark::name) > 0)
    co_await unpin(cluster, origin.group, first);
  if (bookmark->pinned) require_no_fault(origin, log.state);
  if (!bookmark->pinned || !is_of_a_fill(first) || !may_fall_into_a_gap(origin, log.state))
    co_return co_await unpin(cluster, origin.group, origin.bookmark);
  if (origin.bookmark == first) {
    const CreateBookmarkRequest creation{.name = second,
                                         .pinned = true,
                                         .token = token_for(second),
                                         .time = origin.time,
                                         .is_for_origin = true};
    co_await cluster.call_leader(origin.group, creation, kPatience);
    co_await unpin(cluster, origin.group, first);
  }
  throw Error(ErrorCode::kExists, "its point stays pinned while a gap may open over it");
}

Task<std::vector<FillPin>> find_fill_pins(Kv& kv, FindFillPinsRequest request) {
  std::map<std::string, std::string> users;
  for (const auto& [user, host] : request.hosts) users[in_pin_name(host, user)] = user;
  std::vector<FillPin> found;
  const KvListing groups = co_await kv.list(group_key(""));
  co_await parallel_for(groups.entries.size(), kGroupsAtOnce, [&](size_t index) -> Task<> {
    const auto source = decode<GroupInfo>(groups.entries[index].value);
    const StoredBookmarks stored = co_await load_bookmarks(kv, source.id);
    for (const Bookmark& pin : stored.value.bookmarks) {
      if (!pin.pinned || !is_of_a_fill(pin.name)) continue;
      const size_t at = pin.name.find('-') + 1;
      if (const auto user = users.find(pin.name.substr(at, pin.name.rfind('-') + 1 - at));
          user != users.end())
        found.push_back({user->second, {.group = source.name, .time = pin.time, .bookmark = pin.name}});
    }
  });
  co_return found;
}

Task<Bookmark> pin(ClusterClient& cluster, const Identity& host, const PinOriginRequest& request,
                   Timestamp time) {
  const std::string ending = in_pin_name(host.name, request.user) + in_pin_name(request.asked);
  const CreateBookmarkRequest creation{
      .name = fmt::format("{}{}", request.is_for_fill ? kFillPinBegins : "check-", ending),
      .pinned = true,
      .token = token_for(ending),
      .time = time,
      .is_for_origin = true};
  try {
    co_return co_await cluster.call_leader(request.group, creation, kPatience);
  } catch (const Error& error) {
    // It has stopped being a point just now. Resolved again, its position may name a later one.
    if (error.code() != ErrorCode::kNotRetained && error.code() != ErrorCode::kInGap) throw;
    throw Error(ErrorCode::kUnavailable, "{}", error.what());
  }
}

}  // namespace

void serve_fill_pins(Kv& kv, RpcServer& server) {
  server.handle<FindFillPinsRequest>(
      kViewersAndUp, [&kv](auto, auto request) { return find_fill_pins(kv, std::move(request)); });
}

bool is_spent_pin(const Bookmark& bookmark, const GroupState& state) {
  const Origin origin{.time = bookmark.time, .bookmark = bookmark.name};
  return bookmark.pinned && bookmark.name.starts_with(kFilledPinBegins) &&
         bookmark.token == token_for(bookmark.name) && !find_fault(origin, state) &&
         !may_fall_into_a_gap(origin, state);
}

Task<> drop_pins_of_clone(Kv& kv, std::string group, std::map<std::string, std::string> hosts_by_volume) {
  FindFillPinsRequest request;
  for (const auto& [volume, host] : hosts_by_volume) request.hosts[group + "/" + volume] = host;
  const std::vector<FillPin> pins = co_await find_fill_pins(kv, std::move(request));
  for (const auto& [user, origin] : pins) {
    // The splitter of a deleted group goes on with a fill that has not ended.
    for (bool is_done = !origin.bookmark.starts_with(kFilledPinBegins); !is_done;) {
      const GroupInfo source = (co_await load<GroupInfo>(kv, group_key(origin.group))).value;
      const StoredBookmarks stored = co_await load_bookmarks(kv, source.id);
      BookmarkList list = stored.value;
      if (std::erase_if(list.bookmarks, [&](const Bookmark& pin) { return pin.name == origin.bookmark; }) ==
          0)
        break;
      KvTransaction transaction;
      co_await save_bookmarks(kv, source, stored, std::move(list), transaction);
      is_done = static_cast<bool>(co_await kv.commit(std::move(transaction)));
    }
  }
}

Task<> require_sound_fills(ClusterClient& cluster, std::string group) {
  const LogStatus own = co_await cluster.call_leader(group, LogStatusRequest{}, kPatience);
  FindFillPinsRequest request;
  for (const auto& [id, volume] : own.state.volumes)
    request.hosts[group + "/" + volume.name] =
        volume.disk.first_host.empty() ? volume.host : volume.disk.first_host;
  const std::vector<FillPin> pins = co_await cluster.call_any(request, kPatience);
  for (const auto& [user, origin] : pins) {
    const LogStatus source = co_await cluster.call_leader(origin.group, LogStatusRequest{}, kPatience);
    require_no_fault(origin, source.state, user + ": ");
  }
}

void require_saved_writes(const LogStatus& log, std::span<const std::string> volumes, Mark latest) {
  for (const auto& [id, volume] : log.state.volumes) {
    if (volume.written_at <= latest.time || std::ranges::count(volumes, volume.name) == 0) continue;
    throw Error(
        ErrorCode::kUsage,
        "`latest` is held back at {1}, and lacks what {2} saved until {3}. `varve group show {0}` says "
        "what later moments wait for. To go on without those writes, give `{0}@position:{4}` instead",
        log.group.name, format_time(latest.time), volume.name, format_time(volume.written_at),
        latest.position.value);
  }
}

Task<PinnedOrigin> HistoryService::pin_origin(Identity caller, PinOriginRequest request) {
  const auto archive = archive_for(0);
  Source source(*archive, request.group, &cluster_);
  source.judge_only({request.volume});
  const LogStatus log = co_await source.status();
  const std::optional<VolumeId> present = log.state.find_volume(request.volume);
  const bool is_given = request.point == bookmark_for_host(caller.name);
  const Error not_its_own(
      ErrorCode::kUsage,
      "{0}/{1} at that point is not a present volume of the host {2}. To give it a point, "
      "run `varve bookmark create {0} {3}`, and name that bookmark",
      request.group, request.volume, caller.name, bookmark_for_host(caller.name));
  const bool has_a_say = std::ranges::any_of(log.state.volumes, [&](const auto& volume) {
    return volume.second.host == caller.name && volume.first == present.value_or(volume.first);
  });
  if (!is_given && !has_a_say) throw Error(not_its_own);

  const Point point = parse_point(request.point);
  if (request.accepts_unproven || (request.may_be_in_gap && is_fixed(point))) source.accept_unproven();
  Origin origin{.group = request.group, .group_id = log.group.id};
  Mark mark;
  try {
    mark.time = origin.time = co_await resolve_point(source, point);
  } catch (const Error& error) {
    const auto* position = std::get_if<Position>(&point);
    const bool is_no_point = error.code() == ErrorCode::kInGap || error.code() == ErrorCode::kNotRetained;
    if (!request.may_be_in_gap || !is_no_point || position == nullptr || *position > log.state.position)
      throw;
    mark.position = *position;
  }
  // A volume's own `latest` is its last write, unless a gap follows it. Others may then have later ones.
  const auto has_gone_on = [&](const auto& other) {
    return other.first != present && other.second.written_at > origin.time;
  };
  const bool is_in_gap =
      !log.state.gaps.empty() && log.state.gaps.back().to.value_or(Timestamp::max()) > origin.time;
  const bool stays_put = std::holds_alternative<Latest>(point) &&
                         request.user == request.group + "/" + request.volume &&
                         !(is_in_gap && std::ranges::any_of(log.state.volumes, has_gone_on));
  std::set<std::string> volumes;
  const auto describe = [&]() -> Task<> {
    const auto room = co_await room_.openings.acquire();
    const auto moment = co_await Moment::open(source, mark);
    const auto is_meant = [&](const auto& entry) { return entry.second.name == request.volume; };
    const auto volume = std::ranges::find_if(moment->volumes(), is_meant);
    origin.volume = {};
    if (volume == moment->volumes().end()) co_return;
    if (!is_given && volume->first != present) throw Error(not_its_own);
    if (std::holds_alternative<Latest>(point) && origin.bookmark.empty())
      require_saved_writes(log, request.shared_by, {origin.time, moment->position()});
    volumes.clear();
    for (const auto& [id, shape] : moment->volumes()) volumes.insert(shape.name);
    const std::set<std::string> shared(request.shared_by.begin(), request.shared_by.end());
    if (!stays_put && !shared.empty() && !std::ranges::includes(shared, volumes)) {
      throw Error(ErrorCode::kUsage,
                  "this splitter takes only some of its volumes, and another would get another moment. Give "
                  "each `{}@position:{}` instead",
                  request.group, moment->position().value);
    }
    origin.volume = volume->first;
    origin.size = volume->second.size;
    origin.position = moment->position();
  };
  co_await describe();
  if (origin.volume == VolumeId{}) co_return PinnedOrigin{};
  if (origin.time != Timestamp{}) {
    const Bookmark pinned = co_await pin(cluster_, caller, request, origin.time);
    origin.bookmark = pinned.name;
    // An earlier copy of this request has pinned an earlier `latest`.
    if (std::exchange(origin.time, mark.time = pinned.time) != pinned.time) co_await describe();
  }
  // A log that loses its end uses those positions again.
  if (origin.position > (co_await source.catalogue())->state.position) {
    const WaitShippedRequest wait{
        .patience = kPatience,
        .until = origin.time == Timestamp{} ? std::nullopt : std::optional(origin.time)};
    co_await cluster_.call_leader(request.group, wait, kPatience);
  }
  // A deletion that has not seen the pin has ended the log before it was made.
  co_await cluster_.call_leader(request.group, LogStatusRequest{.group = log.group.id}, kPatience);
  origin.host = caller.name;
  origin.user = request.user;
  origin.grant = grant_for(bucket_.key, caller.name, origin);
  co_return PinnedOrigin{std::move(origin), std::move(volumes)};
}

Task<Done> HistoryService::unpin_origin(Identity caller, UnpinOriginRequest request) {
  const Origin& origin = request.origin;
  co_await require_grant(cluster_, bucket_.key, caller, origin);
  if (origin.bookmark.empty()) co_return Done{};
  try {
    if (request.why == Unpinning::kUnused) {
      co_await unpin(cluster_, origin.group, origin.bookmark);
    } else {
      co_await unpin_earlier(cluster_, origin);
    }
    if (request.why == Unpinning::kEnded) co_await release(cluster_, origin);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound) throw;
  }
  co_return Done{};
}

Task<Done> HistoryService::await_commit(Identity caller, AwaitCommitRequest request) {
  co_await admit(caller, request.group, request.volume, {});
  co_await cluster_.call_leader(request.group, WaitShippedRequest{.patience = kPatience}, kPatience);
  co_return Done{};
}

Task<std::shared_ptr<Moment>> HistoryService::open_origin(const Identity& caller, const Origin& origin) {
  co_await require_grant(cluster_, bucket_.key, caller, origin);
  std::shared_ptr<OpenOrigin>& known = origins_[{origin.group_id, origin.position}];
  if (!known) known = std::make_shared<OpenOrigin>(archive_for(0), origin.group, cluster_);
  const std::shared_ptr<OpenOrigin> open = known;
  open->used = now();
  if (const auto turn = co_await open->turn.acquire(); !open->moment) {
    open->source.outlast_gaps();  // Applications have written on top of it.
    const auto room = co_await room_.openings.acquire();
    if ((co_await open->source.reload())->group.id != origin.group_id)
      throw Error(ErrorCode::kNotRetained, "{} has been deleted", origin.group);
    const Mark mark = origin.time == Timestamp{} ? Mark{.position = origin.position} : Mark{origin.time};
    auto moment = co_await Moment::open(open->source, mark);
    if (moment->position() != origin.position)
      throw Error(ErrorCode::kNotRetained, "the bucket has gone back, and lacks that point of {}",
                  origin.group);
    open->moment = std::move(moment);
  }
  co_await require_not_withdrawn(caller, origin, *open);
  co_return std::shared_ptr<Moment>(open, open->moment.get());
}

// Another host's volume may be read only while the point has the reader's pin, or the bookmark that gives it.
Task<> HistoryService::require_not_withdrawn(const Identity& caller, const Origin& origin, OpenOrigin& open) {
  const auto& volumes = open.source.newest_state().volumes;
  const auto volume = volumes.find(origin.volume);
  if (origin.bookmark.empty() || (volume != volumes.end() && volume->second.host == caller.name)) co_return;
  if (!open.bookmarks) open.bookmarks = (co_await open.source.catalogue())->bookmarks;
  const auto is_given = [&] {
    return std::ranges::any_of(*open.bookmarks, [&](const Bookmark& each) {
      return each.name == origin.bookmark || each.name == pin_once_filled(origin.bookmark) ||
             (each.name == bookmark_for_host(caller.name) && each.time == origin.time);
    });
  };
  if (now() < open.bookmarks_last_until && is_given()) co_return;
  try {
    open.bookmarks = co_await cluster_.call_leader(origin.group, ListBookmarksRequest{}, kBookmarksPatience);
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kNotFound) open.bookmarks->clear();
    if (!is_given()) throw;
    open.bookmarks_last_until = now() + kPauseAfterSilence;
  }
  if (is_given()) co_return;
  throw Error(
      ErrorCode::kNotFound,
      "that point is no longer given to {0}. To give it again, run `varve bookmark create {1} {2} --at {3}`",
      caller.name, origin.group, bookmark_for_host(caller.name), format_time(origin.time));
}

Task<OriginBytes> HistoryService::read_origin(Identity caller, ReadOriginRequest request) {
  const std::vector<Range>& ranges = request.ranges;
  const VolumeId volume = request.origin.volume;
  std::vector<uint64_t> starts;
  uint64_t total = 0;
  for (uint64_t end = 0; const Range& range : ranges) {
    if (ranges.size() > kMostOriginRanges || range.empty() ||
        range.offset < std::exchange(end, range.end()) || range.offset > kMaxVolumeSize ||
        range.length > kMostOriginBytes - total)
      throw Error(ErrorCode::kUsage, "the ranges of a read are too many, too long, or out of order");
    starts.push_back(std::exchange(total, total + range.length));
  }
  const auto moment = co_await open_origin(caller, request.origin);
  const auto room = co_await object_bytes_.acquire(std::max(total, kMiB));
  Extents extents;
  co_await parallel_for(ranges.size(), 64, [&](size_t index) {
    return moment->scan_all(range_of(volume, ranges[index].offset, ranges[index].end()),
                            [&](Extents some) -> Task<> {
                              extents.insert(extents.end(), some.begin(), some.end());
                              co_return;
                            });
  });
  const std::vector<Filled> parts =
      co_await fetch_scattered(*moment, std::move(extents), Fetching::kLeastBytes);
  std::vector<uint8_t> content(total);
  for (const Filled& part : parts) {
    const auto range = std::ranges::upper_bound(ranges, part.spot.offset, {}, &Range::end);
    copy_bytes(part.content, &content[starts[range - ranges.begin()] + part.spot.offset - range->offset]);
  }
  const uint64_t sum = checksum(content);
  co_return OriginBytes{Bytes(std::move(content)), sum};
}

Task<ChangedRanges> HistoryService::list_changes(Identity caller, ListChangesRequest request) {
  const LogStatus log =
      co_await admit(caller, request.group, request.volume, std::max(request.since, request.until));
  const auto reader = group_reader_for(log.group, 0);
  const auto older = co_await reader->moment_at(request.since);
  const auto newer = co_await reader->moment_at(request.until);
  const Range range = request.range.within({0, kMaxVolumeSize});
  Differences differences(
      *older, *newer, range_of(request.volume, range.offset, range.end()), [&](SpotRange bounds) {
        return reader->touched_at_least(bounds, request.since, request.until, log.state.position);
      });
  ChangedRanges changed;
  while (!differences.is_done() && changed.ranges.size() < 16 * kMaxRangesInPass) {
    const CellPairs cells = co_await differences.next();
    for (const Extent& cell : cells.older) changed.ranges.push_back({cell.offset, cell.length});
  }
  changed.next = differences.is_done() ? request.range.end() : differences.reached().offset;
  co_return changed;
}

}  // namespace varve
