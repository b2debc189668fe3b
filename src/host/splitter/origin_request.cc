#include "host/splitter/origin_request.h"

#include <ranges>

#include "host/splitter/fill_book.h"
#include "host/splitter/replica.h"

namespace varve::splitter {
namespace {

constexpr size_t kVolumesAtOnce = 32;

// Whether the log has the volume, and has heard of the disk that its note took on a `--from`.
Task<bool> has_begun(Host& host, const VolumeName& name, const Note& note, Duration patience) {
  const DescribeVolumeRequest request{.volume = name.volume};
  try {
    const VolumeView view = co_await host.cluster.call_leader(name.group, request, patience);
    co_return view.group.id == note.group&& view.id != VolumeId{} &&
        (!note.origin.is_new || view.state.lineage == note.lineage);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDenied) throw;
  }
  co_return true;  // It has been moved since.
}

Task<OriginRequest> survey(Host& host, std::string group, GroupId id, Claim asked, Duration patience) {
  OriginRequest request{id};
  const std::vector<VolumeName> named = host.named;  // That may change meanwhile.
  co_await parallel_for(named.size(), kVolumesAtOnce, [&](size_t index) -> Task<> {
    const VolumeName& name = named[index];
    const std::optional<Claim> claim = host.terms_of(name).claim_for(name);
    if (name.group != group || !claim || !claim->shares_moment_with(asked)) co_return;
    const Note note = co_await peek_at_note(host.state, name);
    const std::optional<UsedClaim> used = note.find_claim(claim->sum);
    bool is_done = false;
    if (used) is_done = co_await has_begun(host, name, note, patience);
    if (!is_done) request.volumes[name.volume] = claim->source.volume;
    if (used && is_done && claim->is_of_group)
      request.earlier = std::max(request.earlier.value_or(Position{}), used->position);
  });
  if (request.earlier == Position{}) {
    const FillEntry entry = co_await find_in_fill_book(host.state, group + "=" + asked.from());
    if (entry.group == id && entry.position) {
      request.earlier = entry.position;
      request.named_earlier = entry.volumes;
    }
  }
  co_return request;
}

}  // namespace

std::vector<std::string> OriginRequest::sources() const {
  const auto names = std::views::values(volumes);
  return {names.begin(), names.end()};
}

Task<OriginPart> OriginPart::take(Replica& replica, const VolumeView& view, Claim claim, Duration patience) {
  const VolumeName& name = replica.name;
  SharedRequest& shared =
      replica.host.origin_requests[fmt::format("{}={} {}", name.group, claim.from(), claim.order)];
  OriginRequest& request = shared.request;
  OriginPart part{claim, name.volume, &request};
  part.turn = co_await shared.turn.acquire();
  if (request.group != view.group.id)
    request = co_await survey(replica.host, name.group, view.group.id, claim, patience);
  request.volumes[name.volume] = claim.source.volume;
  if (view.awaited && view.awaited->from == claim.from() && !view.awaited->named_with.empty()) {
    part.position = view.awaited->position;
  } else if (request.earlier && claim.is_of_group && view.id == VolumeId{}) {
    part.is_added_later = !request.named_earlier.contains(name.volume);
    part.position = request.earlier == Position{} ? request.position : request.earlier;
  } else if (claim.source != name || claim.point != "latest" ||
             view.state.written_at <= request.resolved_at) {
    part.position = request.position;  // But a volume's own `latest` never drops what it has saved since.
  }
  if (part.position) part.turn = {};
  co_return part;
}

void OriginPart::note_resolved(Position found, Timestamp asked) {
  if (!position && !request->position) {
    request->position = found;
    request->resolved_at = asked;
  }
  turn = {};
}

OriginChange OriginPart::change(const VolumeView& view, Position found, Timestamp time,
                                const std::set<std::string>& in_point) const {
  const bool has_history = view.id != VolumeId{} || time != Timestamp{};
  OriginChange change{claim.from(), found, time, {}, claim.is_of_group && has_history};
  for (const auto& [name, source] : request->volumes) {
    if (name == volume || (!is_added_later && in_point.contains(source))) change.volumes.push_back(name);
  }
  return change;
}

}  // namespace varve::splitter
