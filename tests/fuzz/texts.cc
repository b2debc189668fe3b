#include "base/util/error.h"
#include "fuzz/target.h"
#include "stored/pack/column.h"
#include "stored/pack/sorted_text.h"
#include "unit/reduce/encoders.h"
#include "unit/reduce/stored_texts.h"

namespace varve::fuzz {
namespace {

constexpr size_t kLongestText = 64 * kKiB;

const Registration kSorted("sorted_text", {[](const Bytes& input) { expand_sorted(input, kLongestText); },
                                           [] { return std::vector{stored_texts::sorted_squares()}; }});

// The input is taken both for a text and for a stored one.
const Registration kText("text",
                         {[](const Bytes& input) {
                            invariant(expand_column(compress_text_column(input, kSortingLevel),
                                                    input.size()) == input,
                                      "a text comes back");
                            expand_column({Codec::kText, input}, kLongestText);
                          },
                          [] {
                            const Bytes rows(encoders::rows(3000, 1));
                            return std::vector{
                                rows, Bytes(stored_texts::squares()), compress_text_column(rows, 3).stored,
                                compress_text_column(rows, kSortingLevel).stored,
                                compress_text_column(Bytes(std::string(40'000, 'z')), kSortingLevel).stored};
                          }});

}  // namespace
}  // namespace varve::fuzz
