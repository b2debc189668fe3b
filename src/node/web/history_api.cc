#include "node/web/history_api.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/erase.hpp>
#include <deque>
#include <regex>

#include "base/util/units.h"
#include "history/activity_json.h"
#include "history/earlier_point.h"
#include "history/moment.h"
#include "node/admin/report.h"
#include "protocol/access_messages.h"
#include "protocol/read_runs.h"

namespace varve {
namespace {

using nlohmann::json;

constexpr size_t kArchiveMemory = 256 * kMiB;
constexpr Duration kReadPatience = 2min;
constexpr Duration kLeaderPatience = 3s;

Point point_of(const WebRequest& request) {
  if (!request.query.contains("at")) throw Error(ErrorCode::kUsage, "name the point with ?at=");
  const std::string at = request.parameter("at");
  return has_form_of_time(at) ? parse_time(at, request.parameter("zone")) : parse_point(at);
}

// Only `bytes=FIRST-` and `bytes=FIRST-LAST`. Any other header is ignored, as HTTP allows.
std::optional<Range> range_of(const std::string& header, uint64_t size) {
  static const std::regex kPattern(R"(bytes=(\d{1,18})-(\d{0,18}))");
  std::smatch match;
  if (!std::regex_match(header, match, kPattern)) return std::nullopt;
  const uint64_t first = std::stoull(match[1]);
  const uint64_t end = match.length(2) == 0 ? size : std::min<uint64_t>(size, std::stoull(match[2]) + 1);
  return Range{first, std::max(first, end) - first};
}

// By the rule of `group show`. The images of its sound volumes can still be read.
Task<> require_unspoiled(ClusterClient& cluster, std::string group, Timestamp time) {
  const GroupReport report{.stored = co_await cluster.call_any(StoredHistoryRequest{group}, kWebPatience)};
  for (const auto& [from, to] : report.spoiled()) {
    if (time < from || time > to.value_or(time)) continue;
    throw Error(ErrorCode::kDamaged,
                "{0}@{1} may need an object that is damaged or missing. `varve check {0}` names the volumes, "
                "and `varve "
                "restore --volume` gives the others.{2}",
                group, format_time(time),
                to ? fmt::format(" The next sound moment is {}.", format_time(*to + 1ns)) : "");
  }
}

}  // namespace

struct HistoryApi::Reading {
  Semaphore::Permit turn;
  std::shared_ptr<Archive> archive;
  std::optional<Source> source;
  std::unique_ptr<Moment> moment;
  Caveats caveats;
  ReadVolumeRequest rest;      // Of an image.
  std::deque<VolumeRun> runs;  // Read and not yet sent.
  bool is_leaderless = false;
  Identity who;
  std::string download;  // As the audit log names it.

  Task<> open(const WebRequest& request) {
    const Point point = point_of(request);
    const EarlierOptions how{.is_allowed = is_set(request, "or_earlier")};
    if (is_set(request, "unproven")) {
      if (how.is_allowed) throw Error(ErrorCode::kUsage, "or_earlier excludes unproven");
      source->accept_unproven();
    }
    Timestamp time;
    const auto resolve = [&](Point one) -> Task<> { time = co_await resolve_point(*source, one); };
    const auto earlier = co_await open_or_earlier(*source, point, how, resolve);
    caveats = caveats_of(*source, point, time, earlier);
    co_await source->hold(time);
    moment = co_await Moment::open(*source, {time});
  }

  // A node's reader gathers a volume in the order of its packs, but needs a leader. A shipped moment does
  // not.
  Task<VolumeRuns> read_next(ClusterClient& cluster) {
    is_leaderless = is_leaderless || !co_await source->ask_leader_for_gaps(kLeaderPatience);
    if (!is_leaderless) co_return co_await read_runs(cluster, rest, kReadPatience);
    const uint64_t length = std::min(rest.end - rest.offset, rest.most_bytes);
    VolumeRuns reply;
    reply.next = rest.offset + length;
    VolumeRun& run = reply.runs.emplace_back();
    run.length = length;
    run.content = co_await moment->read(rest.volume, rest.offset, length);
    co_return reply;
  }

  // A failure cuts the body short, which tells the client nothing, so it is logged and audited.
  Task<> read_more(ClusterClient& cluster) {
    std::optional<Error> failure;
    try {
      while (runs.empty()) {
        const VolumeRuns reply = co_await read_next(cluster);
        runs.assign(reply.runs.begin(), reply.runs.end());
        rest.offset = reply.next;
      }
      if (rest.offset >= rest.end) co_await moment->confirm();
      co_return;
    } catch (const Error& error) {
      failure = error;
    }
    const std::string detail = fmt::format("{}: {}", download, failure->what());
    spdlog::warn("failed: {}", detail);
    co_await cluster.call_any(RecordAuditRequest{who, "read-history-failed", detail}, kWebPatience);
    throw Error(*failure);
  }

  Task<Bytes> next_piece(ClusterClient& cluster) {
    static const Bytes kZeros(std::string(kMiB, '\0'));
    if (runs.empty()) co_await read_more(cluster);
    VolumeRun& run = runs.front();
    const Bytes piece =
        run.is_zeros ? kZeros.slice(0, std::min<uint64_t>(run.length, kZeros.size())) : run.content;
    if ((run.length -= piece.size()) == 0) runs.pop_front();
    co_return piece;
  }
};

Task<std::shared_ptr<HistoryApi::Reading>> HistoryApi::begin(std::string group) {
  const auto reading = std::make_shared<Reading>();
  reading->turn = co_await with_timeout(30s, "waiting for this node's other downloads", readings_.acquire());
  reading->archive = archive_.lock();
  if (!reading->archive) archive_ = reading->archive = std::make_shared<Archive>(bucket_, kArchiveMemory);
  reading->source.emplace(*reading->archive, std::move(group), &cluster_);
  co_return reading;
}

Task<WebResponse> HistoryApi::activity(std::string group, const WebRequest& request) {
  const Timestamp since =
      request.query.contains("since") ? parse_time(request.parameter("since")) : Timestamp{};
  std::optional<Duration> step;
  if (request.query.contains("step")) step = parse_duration(request.parameter("step"));
  const auto reading = co_await begin(group);
  const GroupActivity activity = co_await read_activity(*reading->source, since, step);
  co_return co_await large_json_response([&] { return describe(activity); });
}

Task<WebResponse> HistoryApi::point(std::string group, const WebRequest& request) {
  const auto reading = co_await begin(group);
  co_await reading->open(request);
  co_await require_unspoiled(cluster_, group, reading->moment->mark().time);
  json volumes = json::array();
  for (const auto& [id, volume] : reading->moment->volumes())
    volumes.push_back({{"name", volume.name}, {"size", volume.size}});
  co_return json_response({{"group", group},
                           {"time", format_time(reading->moment->mark().time)},
                           {"position", reading->moment->position().value},
                           {"volumes", volumes},
                           {"unproven", reading->caveats.is_unproven},
                           {"earlier", reading->caveats.is_held_back},
                           {"warnings", reading->caveats.warnings}});
}

// A client that reads an image range by range makes one entry, not thousands.
Task<> HistoryApi::audit_once(Identity who, std::string what) {
  std::erase_if(audited_, [](const auto& entry) { return now() - entry.second > 10min; });
  const std::string key = who.name + " " + what;
  if (audited_.contains(key)) co_return;
  co_await cluster_.call_any(RecordAuditRequest{who, "read-history", what}, kWebPatience);
  audited_[key] = now();
}

Task<WebResponse> HistoryApi::image(std::string group, std::string volume, const WebRequest& request,
                                    Identity who) {
  const auto reading = co_await begin(group);
  const bool is_whole = request.method == "GET" && !request.headers.contains("range");
  if (is_whole) reading->source->pin();
  reading->source->judge_only({volume});
  co_await reading->open(request);
  const Shapes& volumes = reading->moment->volumes();
  const auto found =
      std::ranges::find_if(volumes, [&](const auto& entry) { return entry.second.name == volume; });
  if (found == volumes.end()) throw Error(ErrorCode::kNotFound, "{} had no volume {:?} then", group, volume);
  const std::string time = format_time(reading->moment->mark().time);

  const uint64_t size = found->second.size;
  WebResponse response{
      .headers = {{"content-type", "application/octet-stream"},
                  {"content-disposition", fmt::format("attachment; filename=\"{}-{}-{}{}.img\"", group,
                                                      volume, boost::erase_all_copy(time, ":"),
                                                      reading->caveats.is_unproven ? "-unproven" : "")},
                  {"accept-ranges", "bytes"},
                  {"etag", fmt::format("\"{}\"", time)}}};
  if (!reading->caveats.warnings.empty())
    response.headers["varve-warnings"] = json(reading->caveats.warnings).dump();
  auto range = range_of(request.header("range"), size);
  if (request.headers.contains("if-range") && request.header("if-range") != response.headers["etag"])
    range.reset();
  if (range) {
    // Ranges of `latest`, `-15m` or an earlier point could each be of another moment, and add up to a torn
    // image.
    if (const Point at = point_of(request); std::holds_alternative<Latest>(at) ||
                                            std::holds_alternative<Duration>(at) ||
                                            is_set(request, "or_earlier")) {
      throw Error(ErrorCode::kUsage, "to read ranges, name a fixed point such as at={}", time);
    }
    if (range->length == 0) co_return WebResponse{416, {{"content-range", fmt::format("bytes */{}", size)}}};
    response.status = 206;
    response.headers["content-range"] = fmt::format("bytes {}-{}/{}", range->offset, range->end() - 1, size);
  }
  reading->who = who;
  reading->download = fmt::format("download {}/{}@{}{}", group, volume, time,
                                  reading->caveats.is_unproven ? " --unproven" : "");
  co_await audit_once(who, reading->download);
  const Range wanted = range.value_or(Range{0, size});
  reading->rest = {.group = group,
                   .volume = found->first,
                   .at = reading->moment->position(),
                   .offset = wanted.offset,
                   .end = wanted.end(),
                   .group_id = (co_await reading->source->catalogue())->group.id};
  // A short range is read at once, and is not worth a pin.
  if (request.method == "GET" && !is_whole && wanted.length > reading->rest.most_bytes) {
    reading->source->pin();
    co_await reading->source->reload();
  }
  // Before the head is sent, a failure can still be a refusal that says why.
  if (request.method == "GET" && wanted.length > 0) co_await reading->read_more(cluster_);
  response.length = wanted.length;
  response.next_piece = [this, reading] { return reading->next_piece(cluster_); };
  co_return response;
}

}  // namespace varve
