#include "node/history/limited_history.h"

#include <openssl/crypto.h>

#include <cstring>

#include "history/pack_order.h"
#include "node/access/rights.h"
#include "stored/format/strays.h"
#include "stored/timeline/objects.h"

namespace varve {
namespace {

using Kind = TimelinePass::Kind;

constexpr Duration kPatience = 15s;
constexpr Duration kMomentLifetime = 20s;
constexpr size_t kMostMoments = 64;
constexpr size_t kMostBlocksAtOnce = 256;
constexpr size_t kScansAtOnce = 64;
constexpr size_t kArchiveMemory = 256 * kMiB;

// Gives and checks the passes of one group.
class Passes {
 public:
  Passes(const Key& key, const std::string& group) : key_(derive_key(key, "passes of " + group)) {}

  bool is_genuine(const TimelinePass& pass) const {
    const auto right = seal_of(pass);
    return CRYPTO_memcmp(pass.seal.data(), right.data(), sizeof right) == 0;
  }

  void give_for(const Timeline& timeline) {
    give_for(timeline.open);
    for (const PageRef& page : timeline.pages) give({{page.id}, Kind::kPage});
    if (timeline.points) give({{*timeline.points}});
  }

  // For all that the part with that pass names. `sealed` is the part, under `key`.
  void give_below(const TimelinePass& pass, const Key& key, const Bytes& sealed) {
    if (pass.kind == Kind::kValue || (pass.kind == Kind::kBlock && pass.height == 0)) return;
    const Bytes content = open_block(key, pass.place.object, pass.place.offset, sealed);
    if (pass.kind == Kind::kPage) {
      for (const Span& span : decode<std::vector<Span>>(content)) give_for(span);
      return;
    }
    for (const ChildBlock& child : decode_block(content, pass.height).children)
      give({child.block, Kind::kBlock, static_cast<uint8_t>(pass.height - 1)});
  }

  std::vector<TimelinePass> take() { return std::move(given_); }

 private:
  void give_for(const Span& span) {
    for (const LayerRef& layer : span.base.layers) give({layer.root, Kind::kBlock, layer.height});
    for (const SegmentRef& segment : span.segments) give({{segment.id}});
  }

  void give(TimelinePass pass) {
    if (!places_.insert(pass.place).second) return;
    pass.seal = seal_of(pass);
    given_.push_back(pass);
  }

  decltype(TimelinePass::seal) seal_of(TimelinePass pass) const {
    pass.seal = {};
    const Key sealed = derive_key(key_, encode(pass).text());
    std::memcpy(pass.seal.data(), sealed.data(), sizeof pass.seal);
    return pass.seal;
  }

  Key key_;
  std::set<BlockRef> places_;
  std::vector<TimelinePass> given_;
};

// A timeline has no data, and every command that takes a point reads it.
void require_any_use(const Identity& caller, const std::string& group) {
  for (const Right right : {Right::kClone, Right::kBookmark}) {
    if (has_right(caller, right, group)) return;
  }
  require_right(caller, Right::kRead, group);
}

// Gives the stretch of one object that they cover, unless they are for all of it.
std::optional<Range> range_under(const std::vector<TimelinePass>& passes) {
  const Error unsound(ErrorCode::kUsage, "those parts of a timeline do not lie side by side");
  if (passes.empty() || passes.size() > kMostBlocksAtOnce) throw Error(unsound);
  if (passes.size() == 1 && passes.front().kind != Kind::kBlock) return std::nullopt;
  Range range{passes.front().place.offset, 0};
  for (const TimelinePass& pass : passes) {
    if (pass.kind != Kind::kBlock || pass.place.object != passes.front().place.object ||
        pass.place.offset != range.end())
      throw Error(unsound);
    range.length += pass.place.length;
  }
  return range;
}

Spot start_of(const VolumePart& part) { return {part.volume, part.offset}; }

// Where each begins in the reply, and last where that ends.
std::vector<uint64_t> lay_out(const std::vector<VolumePart>& parts) {
  std::vector<uint64_t> starts{0};
  for (Spot end; const VolumePart& part : parts) {
    if (parts.size() > kMostMomentParts || part.length == 0 || part.offset > kMaxVolumeSize ||
        part.length > kMostMomentBytes - starts.back() || start_of(part) < end)
      throw Error(ErrorCode::kUsage, "the parts of a read are too many, too long, or out of order");
    end = {part.volume, part.offset + part.length};
    starts.push_back(starts.back() + part.length);
  }
  return starts;
}

}  // namespace

LimitedHistory::LimitedHistory(Bucket bucket, ClusterClient& cluster, AuditLog& audit, RpcServer& server)
    : bucket_(bucket), cluster_(cluster), audit_(audit) {
  const auto serve =
      [&]<class Reply, class Request>(Task<Reply> (LimitedHistory::*answer)(Identity, Request)) {
        server.handle<Request>({Role::kAdmin, Role::kOperator}, std::bind_front(answer, this));
        server.open_to_limited(Request::kMethod);
      };
  serve(&LimitedHistory::open_catalogue);
  serve(&LimitedHistory::read_timeline);
  serve(&LimitedHistory::read_strays);
  serve(&LimitedHistory::read_moment);
  tasks_.spawn(repeat("closing idle moments", kMomentLifetime / 2, [this]() -> Task<> {
    std::erase_if(moments_, [](const auto& entry) { return now() - entry.second->used > kMomentLifetime; });
    co_return;
  }));
}

Task<OpenedCatalogue> LimitedHistory::open_catalogue(Identity caller, OpenCatalogueRequest request) {
  const std::string& group = request.request.group;
  require_any_use(caller, group);
  OpenedCatalogue opened{co_await cluster_.call_any(request.request, kPatience)};
  if (!request.purpose.empty())
    co_await audit_.record(caller, "read-history",
                           fmt::format("{}: {}", request.purpose.substr(0, 100), group));
  Passes passes(bucket_.key, group);
  passes.give_for(opened.catalogue.timeline);
  opened.passes = passes.take();
  co_return opened;
}

Task<TimelinePart> LimitedHistory::read_timeline(Identity caller, ReadTimelineRequest request) {
  require_any_use(caller, request.group);
  const std::optional<Range> range = range_under(request.passes);
  Passes passes(bucket_.key, request.group);
  if (!std::ranges::all_of(request.passes, std::bind_front(&Passes::is_genuine, &passes)))
    throw Error(ErrorCode::kDenied, "that is no part of the timeline of {}", request.group);
  const auto room = co_await bytes_.acquire(kMiB);
  const Bytes stored = co_await get_object(bucket_, request.passes.front().place.object, range);
  co_return co_await offload(Pool::kCompute, [&] {
    Chain content;
    for (const TimelinePass& pass : request.passes) {
      const BlockRef& place = pass.place;
      const Bytes sealed = range ? stored.slice(place.offset - range->offset, place.length) : stored;
      content.push_back(reseal_block(bucket_.key, kRelayKey, place.object, place.offset, sealed));
      passes.give_below(pass, bucket_.key, sealed);
    }
    return TimelinePart{flatten(content), passes.take()};
  });
}

Task<std::optional<Bytes>> LimitedHistory::read_strays(Identity caller, ReadStraysRequest request) {
  require_right(caller, Right::kRead, request.group);
  const std::optional<StrayName> name = StrayName::parse(request.key);
  const Catalogue catalogue = co_await cluster_.call_any(CatalogueRequest{request.group}, kPatience);
  if (!name || name->group != catalogue.group.id)
    throw Error(ErrorCode::kDenied, "those are no strays of {}", request.group);
  const auto room = co_await bytes_.acquire(kMostMomentBytes);
  const std::string key = name->key();
  const std::optional<Bytes> stored = co_await bucket_.store.get(key, Urgency::kData);
  if (!stored) co_return std::nullopt;
  co_return co_await offload(
      Pool::kCompute, [&] { return encrypt(kRelayKey, key, decrypt(bucket_.key, key, *stored).view()); });
}

Task<std::shared_ptr<Moment>> LimitedHistory::open_moment(const ReadMomentRequest& request) {
  const auto key = std::tuple(request.group, request.group_id, request.mark.time, request.mark.position);
  if (!moments_.contains(key)) {
    if (moments_.size() >= kMostMoments)
      moments_.erase(
          std::ranges::min_element(moments_, {}, [](const auto& entry) { return entry.second->used; }));
    auto archive = archive_.lock();
    if (!archive) archive_ = archive = std::make_shared<Archive>(bucket_, kArchiveMemory);
    moments_[key] = std::make_shared<OpenMoment>(std::move(archive), request.group, cluster_);
  }
  const std::shared_ptr<OpenMoment> open = moments_.at(key);
  open->used = now();
  if (const auto turn = co_await open->turn.acquire(); !open->moment) {
    open->source.outlast_gaps();  // The reader looks for those itself.
    const auto room = co_await openings_.acquire();
    if ((co_await open->source.reload())->group.id != request.group_id)
      throw Error(ErrorCode::kNotFound, "group {} has been deleted", request.group);
    open->moment = co_await Moment::open(open->source, request.mark);
  }
  if (open->moment->position() != request.position) {
    moments_.erase(key);
    throw Error(ErrorCode::kNotRetained, "that moment of {} is no longer as it was opened", request.group);
  }
  co_return std::shared_ptr<Moment>(open, open->moment.get());
}

Task<MomentBytes> LimitedHistory::read_moment(Identity caller, ReadMomentRequest request) {
  require_right(caller, Right::kRead, request.group);
  const std::vector<VolumePart>& parts = request.parts;
  const std::vector<uint64_t> starts = lay_out(parts);
  const auto moment = co_await open_moment(request);
  const auto room = co_await bytes_.acquire(std::max(starts.back(), kMiB));
  Extents extents;
  co_await parallel_for(parts.size(), kScansAtOnce, [&](size_t index) {
    const VolumePart& part = parts[index];
    return moment->scan_all(range_of(part.volume, part.offset, part.offset + part.length),
                            [&](Extents some) -> Task<> {
                              extents.insert(extents.end(), some.begin(), some.end());
                              co_return;
                            });
  });
  const std::vector<Filled> found =
      co_await fetch_scattered(*moment, std::move(extents),
                               request.wants_whole_frames ? Fetching::kWholeFrames : Fetching::kLeastBytes);
  co_return co_await offload(Pool::kCompute, [&] {
    std::vector<uint8_t> content(starts.back());
    for (const Filled& filled : found) {
      const auto part = std::ranges::upper_bound(parts, filled.spot, {}, start_of) - 1;
      copy_bytes(filled.content, &content[starts[part - parts.begin()] + filled.spot.offset - part->offset]);
    }
    const uint64_t sum = checksum(content);
    return MomentBytes{Bytes(std::move(content)), sum};
  });
}

}  // namespace varve
