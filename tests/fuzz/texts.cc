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

std::vector<Bytes> texts() { return {Bytes(encoders::rows(3000, 1)), Bytes(stored_texts::squares())}; }

std::vector<Bytes> compressed_texts() {
  const Bytes rows = texts().front();
  return {compress_text_column(rows, 3).stored, compress_text_column(rows, kSortingLevel).stored,
          compress_text_column(Bytes(std::string(40'000, 'z')), kSortingLevel).stored};
}

// No text may be refused.
void round_trip(const Bytes& input) noexcept {  // NOLINT(bugprone-exception-escape)
  invariant(expand_column(compress_text_column(input, kSortingLevel), input.size()) == input,
            "a text comes back");
}

const Registration kText("text", {round_trip, texts});
const Registration kStoredText("stored_text", {[](const Bytes& input) {
                                                 expand_column({Codec::kText, input}, kLongestText);
                                               },
                                               compressed_texts});

}  // namespace
}  // namespace varve::fuzz
