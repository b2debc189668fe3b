#include "control/etcd_gateway.h"

#include <set>

#include "base/base64.h"
#include "base/scope.h"

namespace varve {
namespace {

using Json = nlohmann::json;

constexpr Duration kHeadStart = 100ms;  // Before a read goes to the next member too.
constexpr int kHeadStartsToBeSilent = 4;
constexpr Duration kShortestPause = 10ms;
constexpr Duration kFreshForWrite = 20ms;
constexpr Duration kFreshForWatch = 1s;
constexpr const char* kRange = "kv/range";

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
    : endpoints_(std::move(options.endpoints)),
      patience_(options.patience),
      http_({.ca = options.ca, .certificate = options.certificate, .key = options.key}),
      answered_(endpoints_.size()) {
  if (endpoints_.empty()) throw Error(ErrorCode::kUsage, "etcd has no endpoints");
}

HttpRequest Etcd::Gateway::request_to(size_t member, const std::string& path, const Json& request) const {
  return {.method = "POST",
          .url = fmt::format("https://{}/v3/{}", endpoints_[member], path),
          // With this, a member without a leader refuses calls at once, and ends its watches.
          .headers = {{"content-type", "application/json"}, {"grpc-metadata-hasleader", "true"}},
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
  answered_[member] = now();
  term_ = reply["header"].value("raft_term", Json());
  return reply;
}

Duration Etcd::Gateway::head_start() const { return std::max(kHeadStart, 3 * usual_); }

Task<Json> Etcd::Gateway::read(std::string path, Json request) {
  const Instant began = now();
  const auto turn = co_await with_timeout(patience_, "asking etcd", reads_.acquire());
  std::optional<Json> reply;
  Error complaint(ErrorCode::kUnavailable, "no member of etcd answered in time");
  std::set<size_t> unreachable;
  size_t asking = 0;
  Signal ended;
  // Each member is asked at its own pace, so that one that hangs delays no retry at another.
  const auto keep_asking = [&](size_t member) -> Task<> {
    while (!reply) {
      const auto [asked, term] = std::pair(now(), term_);
      ++asking;
      const HttpResponse response = co_await http_.send(request_to(member, path, request));
      --asking;
      unreachable.erase(member);
      if (response.outcome == HttpOutcome::kNotSent || response.outcome == HttpOutcome::kUntrusted)
        unreachable.insert(member);
      try {
        reply = parse(member, response);
        member_ = member;
        if (term == term_) usual_ += (std::min<Duration>(now() - asked, 2 * head_start()) - usual_) / 4;
      } catch (const Error& error) {
        complaint = error;
      }
      ended.notify();
      co_await sleep_for(std::max<Duration>(kShortestPause, (now() - began) / 8));
    }
  };
  Scope attempts;
  const size_t first = member_;
  for (size_t next = 0; !reply && now() < began + patience_ && unreachable.size() < endpoints_.size();
       ++next) {
    if (next < endpoints_.size()) attempts.spawn(keep_asking((first + next) % endpoints_.size()));
    co_await ended.wait_for(std::min<Duration>(head_start(), began + patience_ - now()));
  }
  if (!reply && asking > 0) usual_ = std::min(2 * usual_ + kHeadStart / 3, patience_ / 6);
  if (!reply) throw std::move(complaint);
  co_return std::move(*reply);
}

Task<> Etcd::Gateway::choose_member() { co_await read(kRange, probe()); }

// A member passes a change to the leader once, and if that has died it says nothing for five seconds.
Task<HttpResponse> Etcd::Gateway::give_up_when_stranded(size_t member) {
  const auto [sent, term] = std::pair(now(), term_);
  while (term == term_ && now() - std::max(sent, answered_[member]) < kHeadStartsToBeSilent * head_start()) {
    co_await sleep_for(head_start());
    co_await choose_member();
  }
  throw Error(ErrorCode::kUnavailable, "etcd lost its leader, or the member at {}, during a change",
              endpoints_[member]);
}

Task<Json> Etcd::Gateway::send_once(const std::string& path, const Json& request) {
  const auto turn = co_await writes_.acquire();
  while (true) {
    // What a paused member has been sent cannot be taken back, so make sure of it first.
    if (now() - answered_[member_] > kFreshForWrite) co_await choose_member();
    const size_t member = member_;
    HttpRequest call = request_to(member, path, request);
    call.once = true;
    const HttpResponse response = co_await race(http_.send(std::move(call)), give_up_when_stranded(member));
    if (response.outcome != HttpOutcome::kNotSent) co_return parse(member, response);
    answered_[member] = {};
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
  return http_.open(request_to(member, path, request));
}

Task<> Etcd::Gateway::check_member(size_t member) {
  if (now() - answered_[member] < kFreshForWatch) co_return;
  parse(member, co_await with_timeout(kFreshForWatch, "asking etcd",
                                      http_.send(request_to(member, kRange, probe()))));
}

Task<HttpResponse> Etcd::Gateway::give_up_when_overtaken(size_t member) {
  co_await sleep_for(kFreshForWatch);
  co_await choose_member();
  co_await sleep_for(head_start());
  throw Error(ErrorCode::kUnavailable, "etcd at {} does not answer", endpoints_[member]);
}

Task<> Etcd::Gateway::check_watched_member(size_t member) {
  if (now() - answered_[member] < kFreshForWatch) co_return;
  parse(member,
        co_await race(http_.send(request_to(member, kRange, probe())), give_up_when_overtaken(member)));
}

}  // namespace varve
