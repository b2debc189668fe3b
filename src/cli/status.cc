#include "cli/command.h"
#include "cli/report_text.h"
#include "node/report_json.h"

namespace varve::cli {
namespace {

Task<> run(Invocation& invocation) {
  const ClusterReport report =
      co_await survey(invocation.cluster(), {.with_history = invocation.json(), .patience = kPatience});
  std::string text = format_nodes(report) + "\n\n" + format_groups(report);
  if (const auto reduction = reduction_of(report)) {
    text += fmt::format("\n\nReduction since the nodes started: {:.1f} to 1.", *reduction);
  }
  if (!report.etcd_answered)
    text += "\n\netcd does not answer. Writes go on, but nothing ships, and no group can fail over.";
  invocation.print(describe(report), text);
}

const Registration kStatus([](CLI::App& varve) {
  add_examples(add_runner(varve, "status", "Show the nodes, and each group's lag, backlog and gaps", run),
               {"varve status", "varve status --json | jq '.groups[] | select(.state != \"protected\")'"});
});

}  // namespace
}  // namespace varve::cli
