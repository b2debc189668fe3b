#include "clients/etcd/etcd_gateway.h"

#include <spdlog/spdlog.h>

#include "base/util/base64.h"
#include "base/util/defer.h"

namespace varve {
namespace {

using Json = nlohmann::json;

constexpr Duration kHeadStart = 100ms;  // Before the other members are probed.
constexpr int kHeadStartsToBeSilent = 4;
constexpr Duration kShortestPause = 10ms;
constexpr Duration kLongestPause = 500ms;
constexpr Duration kFreshForWrite = 20ms;
constexpr Duration kFreshForWatch = 1s;
constexpr const char* kRange = "kv/range";

// With this header, a member without a leader refuses calls at once, and ends its watches.
constexpr const char* kNeedsLeader = "grpc-metadata-hasleader";

// Any linearizable read shows that a member has a quorum.
Json probe() { return {{"key", to_base64("probe")}}; }

ErrorCode code_of_grpc(int status) {
  switch (status) {
    case 3:  // InvalidArgument
      return ErrorCode::kFailed;
    case 5:  // NotFound
      return ErrorCode::kNotFound;
    case 7:   // PermissionDenied
    case 16:  // Unauthenticated
      return ErrorCode::kDenied;
    case 9:  // FailedPrecondition
      return ErrorCode::kExists;
    default:
      return ErrorCode::kUnavailable;
  }
}

}  // namespace

Etcd::Gateway::Gateway(EtcdOptions options)
    : patience_(options.patience),
      http_({.ca = options.ca, .certificate = options.certificate, .key = options.key}) {
  use_endpoints(options.endpoints);
}

size_t Etcd::Gateway::index_of(const Address& endpoint) {
  const size_t member = std::ranges::find(endpoints_, endpoint) - endpoints_.begin();
  if (member == endpoints_.size()) endpoints_.push_back(endpoint);
  members_.resize(endpoints_.size());
  return member;
}

void Etcd::Gateway::use_endpoints(const std::vector<Address>& endpoints) {
  if (endpoints.empty()) throw Error(ErrorCode::kUsage, "etcd has no endpoints");
  used_.clear();
  for (const Address& endpoint : endpoints) {
    const size_t member = index_of(endpoint);
    if (std::ranges::count(used_, member) == 0) used_.push_back(member);
  }
  if (std::ranges::count(used_, member_) == 0) member_ = used_.front();
}

HttpRequest Etcd::Gateway::request_to(size_t member, const std::string& path, const Json& request) const {
  return {.method = "POST",
          .url = fmt::format("https://{}/v3/{}", endpoints_[member], path),
          .headers = {{"content-type", "application/json"}, {kNeedsLeader, "true"}},
          .body = {Bytes(request.dump())}};
}

Json Etcd::Gateway::parse(size_t member, const HttpResponse& response) {
  const Address& address = endpoints_[member];
  if (response.outcome != HttpOutcome::kAnswered) {
    throw Error(response.outcome == HttpOutcome::kUntrusted ? ErrorCode::kDenied : ErrorCode::kUnavailable,
                "etcd at {}: {}", address, response.problem);
  }
  Json reply = Json::parse(response.body.text(), nullptr, false);
  if (!reply.is_object()) {
    throw Error(ErrorCode::kUnavailable, "etcd at {} answered {}: {:.200}", address, response.status,
                response.body.text());
  }
  if (response.status != 200 || !reply["header"].is_object()) {
    throw Error(code_of_grpc(reply.value("code", 0)), "etcd at {}: {}", address, reply.value("message", ""));
  }
  const std::string cluster_id = reply["header"].value("cluster_id", Json()).dump();
  if (!trusted_id_.empty() && cluster_id != trusted_id_) {
    throw Error(
        ErrorCode::kUnavailable,
        "etcd at {} was founded anew, and is not the one that this node knows: see Losing etcd in operate.md",
        address);
  }
  cluster_id_ = cluster_id;
  members_[member].answered = now();
  members_[member].id = reply["header"].value("member_id", Json()).dump();
  term_ = reply["header"].value("raft_term", Json());
  return reply;
}

Duration Etcd::Gateway::head_start() const { return std::max(kHeadStart, 3 * usual_); }

Task<Etcd::Gateway::Answer> Etcd::Gateway::ask(size_t member, const std::string& path, const Json& request) {
  const auto [asked, term] = std::pair(now(), term_);
  const HttpResponse response = co_await http_.send(request_to(member, path, request));
  if (response.outcome == HttpOutcome::kNotSent || response.outcome == HttpOutcome::kUntrusted)
    members_[member].unreachable = now();
  Json reply = parse(member, response);
  if (term == term_) usual_ += (std::min<Duration>(now() - asked, 2 * head_start()) - usual_) / 4;
  co_return Answer{member, std::move(reply)};
}

// It outlives the calls that wait for it, so that a handshake which is slow is not begun again.
Task<> Etcd::Gateway::keep_probing(size_t member) {
  while (searchers_ > 0 && std::ranges::count(used_, member) > 0) {
    try {
      co_await with_timeout(patience_, "asking etcd", ask(member, kRange, probe()));
      if (searchers_ > 0 && members_[member_].answered < search_began_) member_ = member;
      lost_at_.reset();
      ++searches_ended_;
    } catch (const Error& error) {
      complaint_ = error;
    }
    probed_.notify();
    co_await sleep_for(
        std::clamp<Duration>((now() - lost_at_.value_or(now())) / 8, kShortestPause, kLongestPause));
  }
  members_[member].is_probed = false;
}

// However many calls wait, each member is asked one thing at a time, and at its own pace.
Task<> Etcd::Gateway::search() {
  const auto [began, ended] = std::pair(now(), searches_ended_);
  if (searchers_++ == 0) search_began_ = began;
  const Defer leave([this] { --searchers_; });
  while (searches_ended_ == ended) {
    for (const size_t member : used_) {
      if (!std::exchange(members_[member].is_probed, true)) probes_.spawn(keep_probing(member));
    }
    if (std::ranges::all_of(used_, [&, since = began](size_t m) { return members_[m].unreachable >= since; }))
      throw Error(complaint_);
    co_await probed_.wait();
  }
}

Task<Etcd::Gateway::Answer> Etcd::Gateway::give_up_when_passed(size_t member) {
  const Json term = term_;
  for (int round = 0; round < kHeadStartsToBeSilent && member_ == member && term == term_; ++round) {
    co_await sleep_for(head_start());
    co_await search();
  }
  throw Error(ErrorCode::kUnavailable, "etcd at {} does not answer", endpoints_[member]);
}

Task<Etcd::Gateway::Answer> Etcd::Gateway::keep_reading(const std::string& path, const Json& request) {
  for (Duration pause{};; pause = std::clamp(2 * pause, kShortestPause, kLongestPause)) {
    if (lost_at_) co_await search();
    const size_t member = member_;
    try {
      co_return co_await race(ask(member, path, request), give_up_when_passed(member));
    } catch (const Error& error) {
      complaint_ = error;
      if (member == member_ && !lost_at_) lost_at_ = now();
    }
    co_await sleep_for(pause);
  }
}

Task<> Etcd::Gateway::choose_member() {
  const auto choose = [this]() -> Task<Answer> {
    const auto turn = co_await reads_.acquire();
    co_return co_await keep_reading(kRange, probe());
  };
  co_await race(choose(), give_up<Answer>());
}

bool Etcd::Gateway::is_same_member(size_t one, size_t other) const {
  return one == other || (!members_[one].id.empty() && members_[one].id == members_[other].id);
}

Task<bool> Etcd::Gateway::has_second_member() {
  if (is_alone()) co_return false;
  if (second_ && second_ != member_ && now() - members_[*second_].answered < kFreshForWrite) co_return true;
  co_return (co_await read_from_two(kRange, probe())).size() > 1;
}

// A member passes a change to the leader once, and if that has died it says nothing for five seconds.
Task<HttpResponse> Etcd::Gateway::give_up_when_stranded(size_t member) {
  const auto [sent, term] = std::pair(now(), term_);
  while (term == term_ &&
         now() - std::max(sent, members_[member].answered) < kHeadStartsToBeSilent * head_start()) {
    co_await sleep_for(head_start());
    co_await search();
  }
  throw Error(ErrorCode::kUnavailable, "etcd lost its leader, or the member at {}, during a change",
              endpoints_[member]);
}

Task<Json> Etcd::Gateway::send_once(const std::string& path, const Json& request) {
  const auto turn = co_await writes_.acquire();
  while (true) {
    // What a paused member has been sent cannot be taken back, so make sure of it first.
    if (now() - members_[member_].answered > kFreshForWrite) co_await choose_member();
    const size_t member = member_;
    HttpRequest call = request_to(member, path, request);
    call.once = true;
    const HttpResponse response = co_await race(http_.send(std::move(call)), give_up_when_stranded(member));
    if (response.outcome != HttpOutcome::kNotSent) co_return parse(member, response);
    members_[member].answered = {};
  }
}

Task<Json> Etcd::Gateway::write(std::string path, Json request) {
  co_return co_await with_timeout(patience_, "a change in etcd", send_once(path, request));
}

Task<Json> Etcd::Gateway::maintain(size_t member, std::string path, Json request) {
  const HttpResponse response =
      co_await with_timeout(1min, "maintaining etcd", http_.send(request_to(member, path, request)));
  // These replies may have no header, and show no quorum.
  Json reply = Json::parse(response.body.text(), nullptr, false);
  co_return response.status == 200 && reply.is_object() ? reply : parse(member, response);
}

std::unique_ptr<HttpStream> Etcd::Gateway::open(size_t member, const std::string& path, const Json& request) {
  HttpRequest call = request_to(member, path, request);
  call.headers.erase(kNeedsLeader);  // Or an election would have every node list everything again.
  return http_.open(std::move(call));
}

Task<> Etcd::Gateway::probe_member(size_t member) {
  parse(member, co_await with_timeout(kFreshForWatch, "asking etcd",
                                      http_.send(request_to(member, kRange, probe()))));
}

Task<> Etcd::Gateway::check_member(size_t member) {
  if (now() - members_[member].answered >= kFreshForWatch) co_await probe_member(member);
}

Task<> Etcd::Gateway::check_watched_member(size_t member) {
  const Instant began = now();
  const auto is_well = [&] { return members_[member].answered > began - kFreshForWatch; };
  if (!is_well() && member == member_) co_await choose_member();
  for (int passed = 0; !is_well(); ++passed) {
    if (passed == 2 * kHeadStartsToBeSilent)
      throw Error(ErrorCode::kUnavailable, "etcd at {} does not answer", endpoints_[member]);
    co_await with_timeout(patience_, "asking etcd", search());
    if (!is_well()) co_await sleep_for(head_start());
  }
}

}  // namespace varve
