// A zone's notes are fuzzed behind their checksum, which random bytes would never pass.
#include <boost/endian/conversion.hpp>

#include "base/util/error.h"
#include "fuzz/target.h"
#include "node/reduce/zone_notes.h"

namespace varve::fuzz {
namespace {

void parse_notes(const Bytes& input) {
  std::array<uint8_t, ZoneNotes::kPage> page{};
  std::copy_n(input.data(), std::min(input.size(), page.size()), page.data());
  boost::endian::store_little_u64(page.data(), checksum(ByteView(page).subspan(sizeof(uint64_t)), 0));
  const auto notes = ZoneNotes::from_page(page, 0);
  invariant(notes && ZoneNotes::from_page(notes->to_page(0), 0), "notes that were read can be saved again");
}

const Registration kZoneNotes(
    "zone_notes",
    {parse_notes, [] { return std::vector{ZoneNotes{7, 3, {{{1, 2}, 3}}, {{kGiB, 64, 1024}}}.to_page(0)}; }});

}  // namespace
}  // namespace varve::fuzz
