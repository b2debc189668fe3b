#include "node/control/bookmark_operations.h"

#include "base/util/names.h"
#include "base/util/units.h"
#include "history/point.h"
#include "node/admin/report.h"
#include "node/control/context.h"
#include "protocol/origin_messages.h"
#include "stored/format/doubts.h"

namespace varve::control {
namespace {

// Most doubts are settled later, so the bookmark is made all the same.
Task<> warn_of_doubt(ClusterClient& cluster, std::string group, Bookmark made,
                     std::vector<std::string>& warnings) {
  const LogStatus log = co_await cluster.call_leader(group, LogStatusRequest{.quick = true}, 2s);
  if (find_outage(doubtful_stretches(log.state), made.time) == nullptr) co_return;
  warnings.push_back(fmt::format("{}@{} is refused for as long as it is unproven: {}", group, made.name,
                                 explain_doubt(log.state, made.time)));
}

Task<std::vector<Bookmark>> list_bookmarks(Context& context, std::string group) {
  return context.node.own.call_leader(std::move(group), ListBookmarksRequest{}, kStepPatience);
}

const Bookmark& find_bookmark(const std::vector<Bookmark>& bookmarks, const std::string& group,
                              const std::string& name) {
  const auto found = std::ranges::find(bookmarks, name, &Bookmark::name);
  if (found == bookmarks.end())
    throw Error(ErrorCode::kNotFound, "{0} has no bookmark {1}: see `varve bookmark list {0}`", group, name);
  return *found;
}

// Whether that bookmark's pin is all that keeps its moment.
Task<bool> rests_on_its_pin(Context& context, std::string name_of_group, const Bookmark& bookmark,
                            const std::vector<Bookmark>& all) {
  if (!bookmark.pinned) co_return false;
  std::vector<Timestamp> others;
  for (const Bookmark& other : all) {
    if (other.pinned && other.name != bookmark.name) others.push_back(other.time);
  }
  const ClusterReport report = co_await survey(
      context.node.own, {.group = name_of_group, .with_history = true, .patience = kStepPatience});
  const GroupReport& group = report.groups.at(0);
  const StoredHistory stored = group.stored.value_or(StoredHistory{});
  const Retention left = plan_retention(group.group.policy, group.state(), stored.retention,
                                        group.state().time, others, {}, stored.calendar);
  co_return !left.keeps(bookmark.time);
}

}  // namespace

Right CreateBookmark::right() const {
  return name.starts_with(bookmark_for_host("")) ? Right::kClone : Right::kBookmark;
}

Task<std::vector<std::string>> check_new_bookmark(ClusterClient& cluster, std::string group, Bookmark made) {
  std::vector<std::string> warnings;
  co_await deliver(warn_of_doubt(cluster, group, made, warnings), Promise<>());
  if (made.pinned) co_await cluster.call_any(ConfirmBucketRequest{}, kStepPatience);
  co_return warnings;
}

Task<Plan<CreateBookmark>> plan(Context& context, CreateBookmark op) {
  check_name("bookmark", op.name);
  Plan<CreateBookmark> plan;
  if (op.at.empty()) co_return plan;
  const Point point = parse_point(op.at);
  co_await with_history(context, op.group, {op.accepts_unproven}, [&](Source& source) -> Task<> {
    plan.basis = co_await resolve_point(source, point);
    context.warnings = caveats_of(source, point, *plan.basis).warnings;
  });
  co_return plan;
}

Task<Bookmark> act(Context& context, CreateBookmark op, CreateBookmark::Basis time) {
  check_name("bookmark", op.name);
  const CreateBookmarkRequest request{.name = op.name, .pinned = op.pinned, .token = op.token, .time = time};
  const Bookmark made = co_await context.cluster.call_leader(op.group, request, kStepPatience);
  // Any other changes nothing that is kept, and scripts make enough of those to push all else out of the log.
  if (op.pinned || op.accepts_unproven) {
    const std::string detail =
        fmt::format("{}@{}, at {}{}{}", op.group, op.name, format_time(made.time), op.pinned ? " --pin" : "",
                    op.accepts_unproven ? " --unproven" : "");
    co_await context.node.audit.record(context.who, "create-bookmark", detail);
  }
  context.warnings = co_await check_new_bookmark(context.node.own, op.group, made);
  co_return made;
}

Task<Plan<SetPin>> plan(Context& context, SetPin op) {
  check_name("bookmark", op.name);
  const std::vector<Bookmark> all = co_await list_bookmarks(context, op.group);
  const Bookmark& bookmark = find_bookmark(all, op.group, op.name);
  Plan<SetPin> plan{.basis = bookmark.time};
  if (op.pinned) co_return plan;
  if (co_await rests_on_its_pin(context, op.group, bookmark, all)) {
    plan.losses.push_back(fmt::format(
        "Only its pin keeps {0}@{1}, so the next collection drops that moment for good. Until then, "
        "`varve bookmark pin {0} {1}` saves it.",
        op.group, op.name));
  }
  co_return plan;
}

Task<Bookmark> act(Context& context, SetPin op, SetPin::Basis time) {
  check_name("bookmark", op.name);
  if (!op.pinned) {
    const std::vector<Bookmark> all = co_await list_bookmarks(context, op.group);
    if (find_bookmark(all, op.group, op.name).time != time) {
      throw Error(ErrorCode::kFailed, "nothing was changed: {}@{} names another moment now", op.group,
                  op.name);
    }
  }
  const PinBookmarkRequest request{.name = op.name, .pinned = op.pinned, .warrant = op.warrant};
  const Bookmark bookmark = co_await context.cluster.call_leader(op.group, request, kStepPatience);
  if (bookmark.pinned) co_await context.node.own.call_any(ConfirmBucketRequest{}, kStepPatience);
  co_return bookmark;
}

Task<Plan<DeleteBookmark>> plan(Context& context, DeleteBookmark op) {
  check_name("bookmark", op.name);
  const std::vector<Bookmark> all = co_await list_bookmarks(context, op.group);
  if (find_bookmark(all, op.group, op.name).pinned)
    throw Error(ErrorCode::kFailed, "{1} is pinned: run `varve bookmark unpin {0} {1}` first", op.group,
                op.name);
  co_return {};
}

Task<Done> act(Context& context, DeleteBookmark op, Done) {
  check_name("bookmark", op.name);
  const DeleteBookmarkRequest request{.name = op.name, .token = op.token, .warrant = op.warrant};
  co_return co_await context.cluster.call_leader(op.group, request, kStepPatience);
}

}  // namespace varve::control
