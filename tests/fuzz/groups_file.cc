#include "node/admin/groups_file.h"

#include <optional>

#include "base/util/error.h"
#include "fuzz/target.h"

namespace varve::fuzz {
namespace {

void parse(const Bytes& input) {
  const PoliciesByGroup groups = parse_groups_file(input.text(), "typed");
  std::optional<PoliciesByGroup> again;
  try {
    again = parse_groups_file(format_groups_file(groups), "exported");
  } catch (const Error&) {
    again.reset();
  }
  invariant(again == groups, "an export means what was applied");
}

std::vector<Bytes> examples() {
  return {Bytes(format_groups_file({{"orders", {}}, {"mail", {.keep = {}, .bookmark_every = 90min}}})),
          Bytes(std::string("[defaults]\nkeep-all = '1.5d'\n[[group]]\nname = 'a'\nkeep = 'none'\n"))};
}

const Registration kGroupsFile("groups_file", {parse, examples});

}  // namespace
}  // namespace varve::fuzz
