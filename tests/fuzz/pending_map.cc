// The maps by which a half-filled disk is told from a whole one.
#include "host/splitter/pending_map.h"

#include "fuzz/target.h"
#include "history/fill_plan.h"

namespace varve::fuzz {
namespace {

std::vector<Bytes> example_maps() {
  std::string file =
      splitter::make_entry({.map = 1, .file_size = 200, .added = {{0, 9000}}}) +
      splitter::make_entry({.map = 1, .file_size = 200, .removed = {{5, 9}}, .sums = {{{5, 9}, 7}}});
  file.resize(200);
  return {Bytes(std::move(file))};
}

const Registration kPending("pending_map",
                            {[](const Bytes& input) { splitter::read_pending(input, 1); }, example_maps});

const Registration kOlderFill("older_fill", {[](const Bytes& input) { read_changed_ranges(input); },
                                             [] { return std::vector{Bytes(std::string(48, 1))}; }});

}  // namespace
}  // namespace varve::fuzz
