#include "base/names.h"
#include "base/units.h"
#include "cli/command.h"
#include "hosts/frozen_bookmark.h"
#include "node/report_json.h"

namespace varve::cli {
namespace {

struct Options {
  std::string group;
  std::string name;
  bool pin = false;
  bool freeze = false;
};

template <class Request>
Task<typename Request::Reply> ask(Invocation& invocation, const Options& options, Request request) {
  check_name("group", options.group);
  if constexpr (requires { request.name; }) check_name("bookmark", request.name = options.name);
  return invocation.cluster().call_leader(options.group, request, kPatience);
}

void print_bookmark(Invocation& invocation, const Options& options, const Bookmark& bookmark) {
  Json result = describe(bookmark);
  result["group"] = options.group;
  invocation.print(result, fmt::format("{}@{} is {}{}.", options.group, bookmark.name,
                                       format_time(bookmark.time), bookmark.pinned ? ", pinned" : ""));
}

Task<> create(Invocation& invocation, const Options& options) {
  if (options.freeze) {
    check_name("group", options.group);
    const Bookmark made = co_await create_frozen_bookmark(invocation.cluster(), options.group,
                                                          {.name = options.name, .pinned = options.pin});
    co_return print_bookmark(invocation, options, made);
  }
  const CreateBookmarkRequest request{.pinned = options.pin, .token = runtime().random()};
  print_bookmark(invocation, options, co_await ask(invocation, options, request));
}

template <bool kPinned>
Task<> pin(Invocation& invocation, const Options& options) {
  print_bookmark(invocation, options,
                 co_await ask(invocation, options, PinBookmarkRequest{.pinned = kPinned}));
}

Task<> remove(Invocation& invocation, const Options& options) {
  co_await ask(invocation, options, DeleteBookmarkRequest{.token = runtime().random()});
  invocation.print({{"group", options.group}, {"name", options.name}, {"deleted", true}},
                   fmt::format("Deleted the bookmark {}@{}.", options.group, options.name));
}

Task<> list(Invocation& invocation, const Options& options) {
  Json result = Json::array();
  Table rows = {{"BOOKMARK", "TIME", ""}};
  for (const Bookmark& bookmark : co_await ask(invocation, options, ListBookmarksRequest{})) {
    result.push_back(describe(bookmark));
    rows.push_back({bookmark.name, format_time(bookmark.time), bookmark.pinned ? "pinned" : ""});
  }
  invocation.print(result, result.empty() ? options.group + " has no bookmarks." : format_table(rows));
}

const Registration kBookmark([](CLI::App& varve) {
  CLI::App& family = add_family(varve, "bookmark", "Name moments, and keep them past their retention");
  const auto add = [&](const char* name, const char* summary, Task<> (*run)(Invocation&, const Options&)) {
    const auto added = add_command(family, name, summary, run);
    added.first.add_option("GROUP", added.second.group, "The group's name")->required();
    if (run != list) added.first.add_option("NAME", added.second.name, "The bookmark's name")->required();
    return added;
  };
  auto [command, options] = add("create", "Name the present moment of a group", create);
  command.add_flag("--pin", options.pin, "Keep it until it is unpinned, whatever the retention");
  command.add_flag("--freeze", options.freeze, "Run the hosts' freeze commands before, and thaw after");
  add_examples(command, {"varve bookmark create orders before-upgrade --pin"});
  add("list", "List a group's bookmarks", list);
  add("pin", "Keep a bookmark's moment until it is unpinned", pin<true>);
  accept_yes(add("unpin", "Let a bookmark's moment expire with the rest", pin<false>).first);
  accept_yes(add("delete", "Delete a bookmark that is not pinned", remove).first);
});

}  // namespace
}  // namespace varve::cli
