#include "history/fill_plan.h"

#include <boost/endian/conversion.hpp>

#include "base/util/codec.h"
#include "base/util/sealed.h"

namespace varve {

FillPlan open_plan(const Bytes& sealed) { return decode<FillPlan>(SealedKind{"varve fill", 1}.open(sealed)); }

// An entry is an offset, a length, and the checksum of the two, which a torn one fails. One of length zero
// follows each sync, so a bad entry before it is not torn but damaged.
RangeSet read_changed_ranges(Bytes log) {
  constexpr size_t kEntrySize = 24;
  RangeSet changed;
  for (bool is_torn = false; log.size() >= kEntrySize; log = log.slice(kEntrySize)) {
    const auto word = [&](size_t index) { return boost::endian::load_little_u64(log.data() + (8 * index)); };
    if (word(2) != checksum(log.view().first(16))) {
      is_torn = true;
    } else if (word(1) > 0) {
      changed.add({word(0), word(1)});
    } else if (is_torn) {
      throw Error(ErrorCode::kDamaged,
                  "the fill's list of changes is damaged, so going on could overwrite them");
    }
  }
  return changed;
}

}  // namespace varve
