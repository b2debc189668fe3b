#include "clients/etcd/etcd_opinions.h"

#include <spdlog/spdlog.h>

#include "clients/etcd/etcd_json.h"

namespace varve {
namespace {

using namespace etcd_json;

constexpr Duration kMemberListLasts = 1s;
constexpr Duration kShortestPause = 10ms;
constexpr Duration kLongestPause = 200ms;

std::string id_in(const Json& reply) { return part(reply, "header").value("member_id", Json()).dump(); }

// Of two replies that agree, one whose seals are sound.
std::optional<Json> agreed(const Json& one, const Json& other) {
  if (!have_same_rows(one, other)) return std::nullopt;
  Json sound = has_broken_seal(one) ? other : one;
  if (has_broken_seal(sound)) return std::nullopt;
  sound["header"]["revision"] = std::to_string(std::max(revision_of(one), revision_of(other)).value);
  return sound;
}

}  // namespace

Task<Etcd::Gateway::Answer> Etcd::Gateway::Opinions::first() {
  first_ = gateway_.member_;
  heard_ = {gateway_.members_[first_].id};
  const std::optional<size_t> second = gateway_.lost_at_ || gateway_.is_alone() ? std::nullopt : untried();
  if (second) tasks_.spawn(ask(*second));
  Answer answer = co_await gateway_.keep_reading(path_, request_);
  first_ = answer.member;
  heard_ = {id_in(answer.reply)};
  co_return answer;
}

std::optional<size_t> Etcd::Gateway::Opinions::untried() const {
  std::vector<size_t> members = gateway_.others();
  const auto found = std::ranges::find_if(members, [&](size_t member) {
    const std::string& id = gateway_.members_[member].id;
    return member != first_ && !asking_.contains(member) && !failed_.contains(member) &&
           (id.empty() || !heard_.contains(id));
  });
  return found == members.end() ? std::nullopt : std::optional(*found);
}

Task<> Etcd::Gateway::Opinions::ask(size_t member) {
  asking_.insert(member);
  asked_at_ = now();
  try {
    Answer answer = co_await gateway_.ask(member, path_, request_);
    arrived_.push_back(std::move(answer));
  } catch (const Error& error) {
    spdlog::debug("{}", error.what());
    failed_.insert(member);
  }
  asking_.erase(member);
  changed_.notify();
}

// The client may know of members that have not joined yet, or of only one that is left.
Task<> Etcd::Gateway::Opinions::list_members() {
  is_listing_ = true;
  try {
    const Json::array_t listed =
        items(co_await gateway_.maintain(first_, "cluster/member/list", Json::object()), "members");
    gateway_.advertised_.clear();
    for (const Json& member : listed) {
      for (const std::string& url : field_of(member, "clientURLs", std::vector<std::string>()))
        gateway_.advertised_.push_back(gateway_.index_of(url.substr(url.rfind('/') + 1)));
    }
    gateway_.member_count_ = listed.size();
    gateway_.listed_until_ = now() + kMemberListLasts;
    changed_.notify();
  } catch (const Error& error) {
    spdlog::debug("{}", error.what());
  }
  is_listing_ = false;
}

Task<std::optional<Etcd::Gateway::Answer>> Etcd::Gateway::Opinions::next() {
  for (Duration pause = kShortestPause;;) {
    while (!arrived_.empty()) {
      Answer answer = std::move(arrived_.front());
      arrived_.pop_front();
      if (heard_.insert(id_in(answer.reply)).second) co_return answer;
    }
    if (heard_.size() == 1 && gateway_.is_alone()) co_return std::nullopt;
    const bool is_listed = now() < gateway_.listed_until_;
    if (is_listed && heard_.size() >= gateway_.member_count_)
      throw Error(ErrorCode::kUnavailable, "no two members of etcd give the same answer: some are damaged");
    if (const Duration left = asked_at_ + gateway_.head_start() - now(); !asking_.empty() && left > 0s) {
      co_await changed_.wait_for(left);
    } else if (const std::optional<size_t> member = untried()) {
      tasks_.spawn(ask(*member));
    } else {
      if (!is_listed && !is_listing_) tasks_.spawn(list_members());
      const Instant retry_at = now() + pause;
      co_await changed_.wait_for(pause);
      if (now() < retry_at) continue;
      failed_.clear();
      pause = std::min(2 * pause, kLongestPause);
    }
  }
}

bool Etcd::Gateway::is_alone() const { return member_count_ == 1 && now() < listed_until_; }

std::vector<size_t> Etcd::Gateway::others() const {
  std::vector<size_t> members = used_;
  for (const size_t member : advertised_) {
    if (std::ranges::count(members, member) == 0) members.push_back(member);
  }
  std::ranges::stable_partition(members, [&](size_t member) { return member == second_; });
  return members;
}

Task<Etcd::Gateway::Json> Etcd::Gateway::settle_range(Json request) {
  const std::string path = "kv/range";
  const auto turn = co_await reads_.acquire();
  Opinions opinions(*this, path, request);
  std::vector<Answer> answers;
  answers.push_back(co_await opinions.first());
  while (std::optional<Answer> newest = co_await opinions.next()) {
    for (size_t index = 0; index < answers.size(); ++index) {
      const Answer& earlier = answers[index];
      std::optional<Json> reply = agreed(earlier.reply, newest->reply);
      if (!reply && !request.contains("revision"))
        reply = co_await agree_at_later_revision(request, earlier, *newest);
      if (!reply) continue;
      if (index > 0 && std::ranges::count(used_, earlier.member) > 0) member_ = earlier.member;
      second_ = newest->member;
      co_return *std::move(reply);
    }
    spdlog::debug("etcd at {} differs from {}", endpoints_[newest->member], endpoints_[answers[0].member]);
    answers.push_back(*std::move(newest));
  }
  co_return answers.front().reply;
}

// A commit may have come between two answers. The later revision counts, since damage can lower a member's.
Task<std::optional<Etcd::Gateway::Json>> Etcd::Gateway::agree_at_later_revision(Json request,
                                                                                const Answer& one,
                                                                                const Answer& other) {
  if (revision_of(one.reply) == revision_of(other.reply)) co_return std::nullopt;
  const bool is_behind = revision_of(one.reply) < revision_of(other.reply);
  const auto& [behind, ahead] = is_behind ? std::tie(one, other) : std::tie(other, one);
  request["revision"] = revision_of(ahead.reply).value;
  try {
    Answer again =
        co_await with_timeout(patience_ / 4, "asking etcd", ask(behind.member, "kv/range", request));
    again.reply["header"] = ahead.reply["header"];
    co_return agreed(ahead.reply, again.reply);
  } catch (const Error& error) {
    spdlog::debug("{}", error.what());
  }
  co_return std::nullopt;
}

Task<Etcd::Gateway::Json> Etcd::Gateway::read(Json range) {
  return race(settle_range(std::move(range)), give_up<Json>());
}

Task<std::vector<Etcd::Gateway::Json>> Etcd::Gateway::ask_two(std::string path, Json request) {
  const auto turn = co_await reads_.acquire();
  Opinions opinions(*this, std::move(path), std::move(request));
  std::vector<Json> replies;
  replies.push_back((co_await opinions.first()).reply);
  if (std::optional<Answer> second = co_await opinions.next()) {
    second_ = second->member;
    replies.push_back(std::move(second->reply));
  }
  co_return replies;
}

Task<std::vector<Etcd::Gateway::Json>> Etcd::Gateway::read_from_two(std::string path, Json request) {
  return race(ask_two(std::move(path), std::move(request)), give_up<std::vector<Json>>());
}

}  // namespace varve
