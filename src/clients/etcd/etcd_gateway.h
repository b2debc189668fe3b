// Calls to etcd's JSON gateway, on whichever member has a quorum.
#pragma once

#include <nlohmann/json.hpp>

#include "base/runtime/scope.h"
#include "clients/etcd/etcd.h"
#include "clients/net/http.h"

namespace varve {

class Etcd::Gateway {
 public:
  using Json = nlohmann::json;

  explicit Gateway(EtcdOptions options);

  // A range, as two members give it: see etcd_opinions.h. A member that is slow to answer is raced against
  // the others.
  Task<Json> read(Json range);

  // For any other call that is safe to repeat: the replies of two members, or of the only one.
  Task<std::vector<Json>> read_from_two(std::string path, Json request);

  // For one that is not: it reaches one member at most.
  Task<Json> write(std::string path, Json request);

  // For one that may take a minute, to that very member.
  Task<Json> maintain(size_t member, std::string path, Json request);

  void use_endpoints(const std::vector<Address>& endpoints);
  HttpClient& http() { return http_; }
  std::vector<size_t> members() const { return used_; }
  const Address& endpoint(size_t member) const { return endpoints_[member]; }
  size_t index_of(const Address& endpoint);
  const Json& term() const { return term_; }
  const std::string& cluster_id() const { return cluster_id_; }
  void trust_only(std::string cluster_id) { trusted_id_ = std::move(cluster_id); }

  // The member that last answered a read.
  size_t member() const { return member_; }

  // All that may give a second answer, the best first.
  std::vector<size_t> others() const;
  bool is_same_member(size_t one, size_t other) const;
  Task<bool> has_second_member();

  // How long a member may be silent before another is asked.
  Duration head_start() const;

  std::unique_ptr<HttpStream> open(size_t member, const std::string& path, const Json& request);

  // Finds a member that has a quorum and is up to date, for member() to name.
  Task<> choose_member();

  // Throws kUnavailable unless that member has every change that was made before the call.
  Task<> probe_member(size_t member);

  // Throws kUnavailable unless that member has had a quorum lately.
  Task<> check_member(size_t member);

  // The same, but it waits while every member is slow: new watches and listings would only slow them more.
  Task<> check_watched_member(size_t member);

 private:
  class Opinions;

  struct Answer {
    size_t member = 0;
    Json reply;
  };

  struct Member {
    std::string id;  // In its last answer.
    Instant answered;
    Instant unreachable;
    bool is_probed = false;
  };

  HttpRequest request_to(size_t member, const std::string& path, const Json& request) const;
  Json parse(size_t member, const HttpResponse& response);
  Task<Answer> ask(size_t member, const std::string& path, const Json& request);
  Task<> keep_probing(size_t member);
  Task<> search();
  Task<Answer> give_up_when_passed(size_t member);
  Task<Answer> keep_reading(const std::string& path, const Json& request);
  bool is_alone() const;
  Task<Json> settle_range(Json request);
  Task<std::optional<Json>> agree_at_later_revision(Json request, const Answer& one, const Answer& other);
  Task<std::vector<Json>> ask_two(std::string path, Json request);

  template <class T>
  Task<T> give_up() {
    co_await sleep_for(patience_);
    throw lost_at_ ? Error(complaint_)
                   : Error(ErrorCode::kUnavailable, "too few members of etcd answered in time");
  }

  Task<HttpResponse> give_up_when_stranded(size_t member);
  Task<Json> send_once(const std::string& path, const Json& request);

  std::vector<Address> endpoints_;  // It only grows, since calls in flight name members by index.
  std::vector<size_t> used_;
  Duration patience_;
  HttpClient http_;
  size_t member_ = 0;
  std::optional<size_t> second_;    // It gave the last second answer.
  std::vector<size_t> advertised_;  // These three are by etcd's own list of its members.
  size_t member_count_ = 0;
  Instant listed_until_ = Instant::min();
  std::vector<Member> members_;
  Json term_;  // In the last answer. It changes with etcd's leader.
  std::string cluster_id_;
  std::string trusted_id_;

  std::optional<Instant> lost_at_;  // A read failed, so the next waits until some member answers a probe.
  size_t searchers_ = 0;
  Instant search_began_;
  uint64_t searches_ended_ = 0;
  Error complaint_{ErrorCode::kUnavailable, "etcd does not answer"};
  Signal probed_;

  // How long reads have been taking. Losing a race costs a connection, so racing a member that is no slower
  // than usual would bury a busy etcd in handshakes.
  Duration usual_{};

  // Each call in flight takes a connection. Hundreds at once would stall etcd with their handshakes.
  Semaphore reads_{16};
  Semaphore writes_{16};
  Scope probes_;
};

}  // namespace varve
