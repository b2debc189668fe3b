// The routes that change something. Like the command line, each is a thin client of an operation, and it
// calls that with the rights of its token.
#include <boost/algorithm/hex.hpp>

#include "base/util/names.h"
#include "base/util/units.h"
#include "node/admin/groups_file.h"
#include "node/admin/report_json.h"
#include "node/control/client.h"
#include "node/control/job_json.h"
#include "node/web/routes.h"
#include "protocol/invitation_messages.h"

namespace varve {
namespace {

using nlohmann::json;

// A basis, and the operation that it was planned for. Forging one gains nothing: it only answers questions,
// and the node checks the rules when it acts.
template <class B>
using Confirmation = std::pair<uint64_t, B>;

template <class T>
T read_confirmation(const std::string& text) {
  try {
    return decode<T>(Bytes(boost::algorithm::unhex(text)));
  } catch (const std::exception&) {
    throw Error(ErrorCode::kUsage, "`confirm` must be as a plan of this request has given it");
  }
}

template <class Op>
uint64_t fingerprint_of(const Op& op) {
  return checksum(encode(op), checksum(Bytes(std::string(Op::kName))));
}

json describe_basis(const auto& /*basis*/) { return json::object(); }

json describe_basis(const control::RollbackBasis& basis) {
  return {{"time", format_time(basis.time)}, {"unproven", basis.is_unproven}, {"earlier", basis.is_earlier}};
}

class Acting {
 public:
  explicit Acting(ApiCall& call)
      : call_(call),
        cluster_(call.backend.delegates.of(call.who)),
        client_(*cluster_, [this](const std::string& warning) { warnings_.push_back(warning); }) {}
  Acting(const Acting&) = delete;
  Acting& operator=(const Acting&) = delete;

  ClusterClient& cluster() { return *cluster_; }
  control::Client& client() { return client_; }
  bool is_dry_run() const { return is_set(call_.request, "dry_run"); }

  // The same for each repeat of a request with an Idempotency-Key.
  uint64_t token() const {
    const std::string key = call_.request.header("idempotency-key");
    return (key.empty() ? runtime().random() : checksum(encode(std::pair(call_.who.name, key)))) | 1;
  }

  // Gives the answer instead if the caller only asks what it would lose, or has not agreed to that. `op` must
  // have nothing random in it yet.
  template <class Op>
  Task<std::optional<WebResponse>> agree_to(Op op, typename Op::Basis& basis) {
    if (call_.request.query.contains("confirm") && !is_dry_run()) {
      const auto given =
          read_confirmation<Confirmation<typename Op::Basis>>(call_.request.parameter("confirm"));
      if (given.first != fingerprint_of(op)) {
        throw Error(
            ErrorCode::kFailed,
            "nothing was changed: that confirmation is of another request, or what it showed has changed");
      }
      basis = given.second;
      co_return std::nullopt;
    }
    const control::Plan<Op> plan = co_await client_.plan(op);
    basis = plan.basis;
    if (plan.losses.empty() && !is_dry_run()) co_return std::nullopt;
    const Bytes confirmation = encode(std::pair(fingerprint_of(op), plan.basis));
    json shown = describe_basis(plan.basis);
    shown["losses"] = plan.losses;
    shown["confirm"] = boost::algorithm::hex_lower(std::string(confirmation.text()));
    if (is_dry_run()) co_return reply(200, shown);
    shown["error"] =
        fmt::format("{}\nNothing was changed. To go ahead, send it again with this `confirm` in its query.",
                    fmt::join(plan.losses, "\n"));
    shown["exit_code"] = exit_code_of(ErrorCode::kUsage);
    co_return reply(428, shown);
  }

  WebResponse reply(unsigned status, json body) const {
    body["warnings"] = warnings_;
    WebResponse response = json_response(body);
    response.status = status;
    return response;
  }

 private:
  ApiCall& call_;
  std::shared_ptr<ClusterClient> cluster_;
  std::vector<std::string> warnings_;
  control::Client client_;
};

GroupPolicy with_changes(GroupPolicy policy, const json& body) {
  const json settings = body.value("policy", json::object());
  const auto text_of = [](const json& value) {
    if (value.is_structured() || value.is_null())
      throw Error(ErrorCode::kUsage, "this needs text, a whole number, true or false");
    return value.is_string() ? value.get<std::string>() : value.dump();
  };
  for (const auto& [name, value] : settings.items()) {
    try {
      std::vector<std::string> texts;
      for (const json& item : value.is_array() ? value : json::array({value})) texts.push_back(text_of(item));
      change_setting(policy, name, texts);
    } catch (const Error& error) {
      throw Error(error.code(), "policy.{}: {}", name, error.what());
    }
  }
  return policy;
}

// A node's own time zone is nothing that a caller could know.
std::string point_in(const json& body) {
  std::string at = body.value("at", "");
  if (body.contains("at") && at.empty()) throw Error(ErrorCode::kUsage, "`at` is empty");
  if (!has_form_of_time(at)) return at;
  const std::string zone = body.value("zone", "");
  if (zone.empty() && parse_time(at, "UTC") != parse_time(at, "Asia/Tokyo"))
    throw Error(ErrorCode::kUsage, "{:?} has no time zone: end it with Z or an offset, or give `zone`", at);
  return format_time(parse_time(at, zone));
}

json describe_group(const std::string& name, const GroupPolicy& policy) {
  return {{"name", name}, {"policy", describe(policy)}};
}

json describe_bookmark(const std::string& group, const Bookmark& bookmark) {
  json result = describe(bookmark);
  result["group"] = group;
  return result;
}

Task<WebResponse> create_group(ApiCall& call) {
  Acting acting(call);
  control::CreateGroup op{.group = call.body["name"], .policy = with_changes({}, call.body)};
  Done basis;
  if (auto plan = co_await acting.agree_to(op, basis)) co_return *plan;
  op.id = GroupId{runtime().random() | 1};
  co_await acting.client().act(op);
  WebResponse response = acting.reply(201, describe_group(op.group, op.policy));
  response.headers["location"] = "/api/v1/groups/" + op.group;
  co_return response;
}

Task<WebResponse> change_group(ApiCall& call) {
  Acting acting(call);
  const Inventory inventory =
      co_await call.backend.cluster.call_any(InventoryRequest{call.group()}, kWebPatience);
  if (!inventory.etcd_answered) throw Error(ErrorCode::kUnavailable, "etcd does not answer");
  const GroupInfo& group = inventory.groups.at(0);
  const control::SetPolicy op{group.name, group.id, group.policy, with_changes(group.policy, call.body)};
  if (op.policy != op.was || acting.is_dry_run()) {
    Done basis;
    if (auto plan = co_await acting.agree_to(op, basis)) co_return *plan;
    co_await acting.client().act(op);
  }
  co_return acting.reply(200, describe_group(op.group, op.policy));
}

Task<WebResponse> delete_group(ApiCall& call) {
  Acting acting(call);
  const control::DeleteGroup op{call.group()};
  control::DeleteGroup::Basis basis;
  if (auto plan = co_await acting.agree_to(op, basis)) co_return *plan;
  co_await acting.client().act(op, basis);
  co_return acting.reply(200, {{"name", op.group}, {"deleted", true}});
}

Task<WebResponse> create_bookmark(ApiCall& call) {
  Acting acting(call);
  const json& body = call.body;
  control::CreateBookmark op{call.group(), body["name"], body.value("pinned", false), point_in(body),
                             body.value("unproven", false)};
  const bool freezes = body.value("freeze", false);
  if (freezes && !op.at.empty()) throw Error(ErrorCode::kUsage, "freeze excludes at");
  if (op.accepts_unproven && op.at.empty()) throw Error(ErrorCode::kUsage, "unproven needs at");
  control::CreateBookmark::Basis basis;
  if (auto plan = co_await acting.agree_to(op, basis)) co_return *plan;
  op.token = (acting.token() ^ fingerprint_of(op)) | 1;
  const Bookmark made =
      co_await (freezes ? acting.client().create_frozen(op) : acting.client().act(op, basis));
  co_return acting.reply(201, describe_bookmark(op.group, made));
}

Task<WebResponse> change_bookmark(ApiCall& call) {
  Acting acting(call);
  const control::SetPin op{call.group(), call.names.at("bookmark"), call.body["pinned"]};
  control::SetPin::Basis basis;
  if (auto plan = co_await acting.agree_to(op, basis)) co_return *plan;
  co_return acting.reply(200, describe_bookmark(op.group, co_await acting.client().act(op, basis)));
}

Task<WebResponse> delete_bookmark(ApiCall& call) {
  Acting acting(call);
  control::DeleteBookmark op{call.group(), call.names.at("bookmark")};
  Done basis;
  // It loses nothing, and a plan would refuse a repeat.
  if (acting.is_dry_run()) co_return *co_await acting.agree_to(op, basis);
  op.token = (acting.token() ^ fingerprint_of(op)) | 1;
  co_await acting.client().act(op);
  co_return acting.reply(200, {{"group", op.group}, {"name", op.name}, {"deleted", true}});
}

// A repeat is not planned again, since its first copy has changed what a plan would find.
Task<std::optional<control::JobRecord>> find_first_copy(Acting& acting, control::JobTicket ticket) {
  try {
    const auto job = co_await acting.cluster().call_any(control::GetJobRequest{ticket.id}, kWebPatience);
    if (job.fingerprint == ticket.fingerprint) co_return job;
    throw Error(ErrorCode::kExists, "that key has been used for another request");
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound) throw;
  }
  co_return std::nullopt;
}

Task<WebResponse> roll_back(ApiCall& call) {
  Acting acting(call);
  const json& body = call.body;
  control::RollBackGroup op{call.group(), point_in(body), body.value("or_earlier", false),
                            body.value("unproven", false), body.value("no_undo_check", false)};
  const control::JobTicket ticket{acting.token(), fingerprint_of(op)};
  std::optional<control::JobRecord> job;
  if (!acting.is_dry_run()) job = co_await find_first_copy(acting, ticket);
  if (!job) {
    control::RollbackBasis basis;
    if (auto plan = co_await acting.agree_to(op, basis)) co_return *plan;
    op.ticket = ticket;
    job = co_await acting.client().act(op, basis);
  }
  WebResponse response = acting.reply(202, describe(*job));
  response.headers["location"] = "/api/v1/jobs/" + control::format_job_id(job->id);
  co_return response;
}

Task<WebResponse> list_jobs(ApiCall& call) {
  Acting acting(call);
  const auto jobs = co_await acting.cluster().call_any(control::ListJobsRequest{}, kWebPatience);
  co_return co_await large_json_response([&] {
    json list = json::array();
    for (const control::JobRecord& job : jobs) list.push_back(describe(job));
    return list;
  });
}

Task<WebResponse> get_job(ApiCall& call) {
  Acting acting(call);
  const control::GetJobRequest request{control::parse_job_id(call.names.at("job"))};
  co_return json_response(describe(co_await acting.cluster().call_any(request, kWebPatience)));
}

Task<WebResponse> cancel_job(ApiCall& call) {
  Acting acting(call);
  const control::CancelJobRequest request{control::parse_job_id(call.names.at("job"))};
  co_return acting.reply(202, describe(co_await acting.cluster().call_any(request, kWebPatience)));
}

Task<WebResponse> invite_host(ApiCall& call) {
  Acting acting(call);
  InviteRequest request{call.body["host"], call.body.value("groups", std::vector<std::string>())};
  // Left out, it means all that the caller may manage. A script's empty list must not come to that.
  if (call.body.contains("groups") && request.groups.empty())
    throw Error(ErrorCode::kUsage, "`groups` is empty: name some, or leave it out for all");
  if (call.body.contains("valid")) request.lifetime = parse_duration(call.body.value("valid", ""));
  const auto [listed, token] = co_await acting.cluster().call_any(request, kWebPatience);
  co_return acting.reply(201, {{"token", token},
                               {"id", listed.id},
                               {"name", request.host},
                               {"groups", listed.holder.is_limited() ? json(listed.holder.groups) : json()},
                               {"expires", format_time(listed.expires)}});
}

}  // namespace

std::vector<ApiRoute> acting_routes() {
  using enum ApiAccess;
  const ApiField dry_run{"dry_run", "boolean", "Change nothing, and give the plan"};
  const std::vector<ApiField> planned = {
      dry_run,
      {"confirm", "string",
       "From the plan of this request: agrees to its losses, and binds it to that plan"}};
  const ApiField zone{"zone", "string", "For a time without one, such as Europe/Berlin"};
  const ApiField unproven{"unproven", "boolean", "Take a moment that is not shown to be exact"};
  return {
      {.method = "POST",
       .path = "/api/v1/groups",
       .name = "createGroup",
       .summary = "Create a group",
       .access = kToken,
       .query = {dry_run},
       .body = {{"name", "string", "The group's name", true},
                {"policy", "Settings", "What differs from the defaults"}},
       .status = 201,
       .reply = "GroupPolicy",
       .handle = create_group},
      {.method = "PATCH",
       .path = "/api/v1/groups/{group}",
       .name = "changeGroup",
       .summary = "Change the parts of a group's policy that are named",
       .access = kGroup,
       .right = control::SetPolicy::right(),
       .query = planned,
       .body = {{"policy", "Settings", "The settings to change", true}},
       .reply = "GroupPolicy",
       .handle = change_group},
      {.method = "DELETE",
       .path = "/api/v1/groups/{group}",
       .name = "deleteGroup",
       .summary = "Delete a group and all of its history",
       .access = kGroup,
       .right = control::DeleteGroup::right(),
       .query = planned,
       .handle = delete_group},
      // For these two the right depends on the body, so the operation asks for more.
      {.method = "POST",
       .path = "/api/v1/groups/{group}/bookmarks",
       .name = "createBookmark",
       .summary = "Name the present moment, or an earlier one",
       .access = kGroup,
       .right = Right::kSee,
       .query = planned,
       .body = {{"name", "string", "The bookmark's name", true},
                {"pinned", "boolean", "Keep it until it is unpinned, whatever the retention"},
                {"at", "string", "An earlier point, such as -15m"},
                zone,
                unproven,
                {"freeze", "boolean", "Run the hosts' freeze commands before, and thaw after"}},
       .takes_key = true,
       .status = 201,
       .reply = "Bookmark",
       .handle = create_bookmark},
      {.method = "PATCH",
       .path = "/api/v1/groups/{group}/bookmarks/{bookmark}",
       .name = "changeBookmark",
       .summary = "Pin or unpin a bookmark",
       .access = kGroup,
       .right = Right::kSee,
       .query = planned,
       .body = {{"pinned", "boolean", "Whether its moment is kept past the retention", true}},
       .reply = "Bookmark",
       .handle = change_bookmark},
      {.method = "DELETE",
       .path = "/api/v1/groups/{group}/bookmarks/{bookmark}",
       .name = "deleteBookmark",
       .summary = "Delete a bookmark that is not pinned",
       .access = kGroup,
       .right = control::DeleteBookmark::right(),
       .query = planned,
       .takes_key = true,
       .handle = delete_bookmark},
      {.method = "POST",
       .path = "/api/v1/groups/{group}/rollback",
       .name = "rollBack",
       .summary = "Start a job that takes the live volumes back to a point",
       .access = kGroup,
       .right = control::RollBackGroup::right(),
       .query = planned,
       .body = {{"at", "string", "The point: a bookmark, a time, position:N, or a while ago such as -15m",
                 true},
                zone,
                unproven,
                {"or_earlier", "boolean", "If the point is refused, take the last exact one before it"},
                {"no_undo_check", "boolean", "Overwrite the present without reading it back from the store"}},
       .takes_key = true,
       .status = 202,
       .reply = "Job",
       .handle = roll_back},
      {.method = "GET",
       .path = "/api/v1/jobs",
       .name = "listJobs",
       .summary = "The running jobs and the last that have ended, oldest first",
       .access = kToken,
       .reply = "Job[]",
       .handle = list_jobs},
      {.method = "GET",
       .path = "/api/v1/jobs/{job}",
       .name = "getJob",
       .summary = "A job's state and progress",
       .access = kToken,
       .reply = "Job",
       .handle = get_job},
      {.method = "POST",
       .path = "/api/v1/jobs/{job}/cancel",
       .name = "cancelJob",
       .summary = "Cancel a job that has changed nothing yet",
       .access = kToken,
       .status = 202,
       .reply = "Job",
       .handle = cancel_job},
      {.method = "POST",
       .path = "/api/v1/invitations",
       .name = "inviteHost",
       .summary = "Make a token with which one host can join, once",
       .access = kToken,
       .body = {{"host", "string", "The host's name", true},
                {"groups", "string[]", "Patterns such as dev-*. If left out, all that the caller may manage"},
                {"valid", "string", "How long the token can be used. If left out, 1h"}},
       .status = 201,
       .reply = "Invitation",
       .handle = invite_host},
  };
}

}  // namespace varve
