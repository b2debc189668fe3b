#include "history/limited_reader.h"

#include "stored/format/strays.h"

namespace varve {
namespace {

// Longer than a node goes on retrying the store.
constexpr Duration kPatience = 90s;

}  // namespace

Task<Catalogue> LimitedReader::open_catalogue(CatalogueRequest request, Duration patience) {
  const OpenCatalogueRequest opening{request, groups_.contains(request.group) ? "" : purpose_};
  OpenedCatalogue opened = co_await cluster_.call_any(opening, patience);
  groups_[request.group] = opened.catalogue.group.id;
  keep(request.group, opened.passes);
  co_return std::move(opened.catalogue);
}

void LimitedReader::keep(const std::string& group, const std::vector<TimelinePass>& passes) {
  const std::string* name = &groups_.find(group)->first;
  for (const TimelinePass& pass : passes)
    passes_[{timeline_key(pass.place.object), pass.place.offset}] = {name, pass};
}

Task<std::optional<Bytes>> LimitedReader::read(ReadObjectRequest request) {
  if (const std::optional<StrayName> name = StrayName::parse(request.key)) {
    const auto owner = std::ranges::find(groups_, name->group, &decltype(groups_)::value_type::second);
    if (owner == groups_.end()) co_return std::nullopt;
    const ReadStraysRequest strays{owner->first, request.key};
    co_return co_await cluster_.call_any_able(strays, kPatience, Lane::kBulk);
  }
  ReadTimelineRequest parts;
  for (uint64_t at = request.offset; parts.passes.empty() || at < request.offset + request.length;) {
    const auto held = passes_.find({request.key, at});
    if (held == passes_.end()) co_return std::nullopt;
    parts.group = *held->second.group;
    at += parts.passes.emplace_back(held->second.pass).place.length;
    if (held->second.pass.kind != TimelinePass::Kind::kBlock) break;
  }
  TimelinePart part = co_await cluster_.call_any_able(parts, kPatience, Lane::kBulk);
  keep(parts.group, part.passes);
  co_return std::move(part.content);
}

Task<std::vector<Bytes>> LimitedReader::read_extents(ReadMomentRequest moment, Extents extents) {
  // They come in the order of their packs. Each request keeps such neighbours, and is sorted by address.
  std::vector<std::vector<size_t>> requests;
  uint64_t bytes = 0;
  for (size_t index = 0; index < extents.size(); ++index) {
    bytes += extents[index].length;
    if (requests.empty() || requests.back().size() == kMostMomentParts || bytes > kMostMomentBytes) {
      requests.emplace_back();
      bytes = extents[index].length;
    }
    requests.back().push_back(index);
  }
  std::vector<Bytes> contents(extents.size());
  co_await parallel_for(requests.size(), requests.size(), [&](size_t number) -> Task<> {
    std::vector<size_t>& indices = requests[number];
    std::ranges::sort(indices, {}, [&](size_t index) { return extents[index].first(); });
    ReadMomentRequest request = moment;
    uint64_t total = 0;
    for (const size_t index : indices) {
      request.parts.push_back({extents[index].volume, extents[index].offset, extents[index].length});
      total += extents[index].length;
    }
    const auto turn = co_await reads_.acquire();
    const MomentBytes reply = co_await cluster_.call_any_able(request, kPatience, Lane::kBulk);
    if (reply.content.size() != total || checksum(reply.content) != reply.checksum)
      throw Error(ErrorCode::kDamaged, "bytes of {} were damaged on their way from a node", moment.group);
    uint64_t at = 0;
    for (const size_t index : indices) {
      contents[index] = reply.content.slice(at, extents[index].length);
      at += extents[index].length;
    }
  });
  co_return contents;
}

}  // namespace varve
