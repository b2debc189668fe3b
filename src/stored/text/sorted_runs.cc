#include "stored/text/sorted_runs.h"

#include <boost/endian/conversion.hpp>

#include "base/util/varint.h"
#include "stored/text/run_model.h"

namespace varve::text {
namespace {

// Undoing the sort waits for memory at each byte, so it goes on in all parts at once. Parts whose size is a
// power of two would push each other out of the processor's cache.
constexpr uint32_t kPartSize = 257 * 64;

constexpr uint64_t kLeastState = uint64_t{1} << 31;

size_t count_parts(size_t size) { return (size + kPartSize - 1) / kPartSize; }

void require(bool holds) {
  if (!holds) throw Error(ErrorCode::kDamaged, "a text's runs are malformed");
}

// A number as the coder takes it: its class's slots, and the bits that follow.
struct CodedNumber {
  uint32_t start : kSlotBits;
  uint32_t size : kSlotBits;
  uint32_t bits : 4;
  uint32_t rest : 8;
};

constexpr auto kClassOf = [] {
  std::array<uint8_t, kLargestNumber + 1> classes{};
  for (uint32_t number = 2; number <= kLargestNumber; ++number)
    classes[number] = classes[number - 1] + (number == kFirstOfClass[classes[number - 1] + 1] ? 1 : 0);
  return classes;
}();

// Returns the end. There is room for two numbers for each byte.
CodedNumber* model_runs(ByteView sorted, CodedNumber* out) {
  const auto odds = std::make_unique<RunOdds<false>>();
  RecentBytes recent;
  uint32_t mean = 0;
  const auto put = [&](ClassOdds<false>& its_odds, uint32_t number) {
    const uint32_t kind = kClassOf[number];
    *out++ = {its_odds.start(kind), its_odds.size(kind), kBitsOfClass[kind], number - kFirstOfClass[kind]};
    its_odds.learn(kind);
    return kind;
  };
  std::array<uint32_t, 4096> ends;
  for (uint32_t at = 0, done = 0; at < sorted.size();) {
    size_t count = 0;
    const uint8_t* bytes = sorted.data();
    for (const size_t stop = std::min(at + ends.size() - 1, sorted.size() - 1); at < stop; ++at) {
      ends[count] = at + 1;
      count += bytes[at] != bytes[at + 1];
    }
    if (at == sorted.size() - 1) ends[count++] = ++at;
    for (const uint32_t end : std::span(ends).first(count)) {
      const uint8_t byte = bytes[done];
      do {
        const uint32_t rank = recent.rank_of(byte);
        recent.move_to_front(rank, byte);
        const uint32_t rank_class = put(odds->for_rank(mean), static_cast<uint8_t>(rank - 1) + 1);
        mean = odds->next_mean(mean, rank_class);
        const uint32_t length = std::min(end - done, kLargestNumber);
        odds->note_length(byte, put(odds->for_length(byte, rank_class), length));
        done += length;
      } while (done < end);
    }
  }
  return out;
}

// rANS: numbers are put from the last to the first, and words towards the front.
void put_number(CodedNumber number, uint64_t& state, uint8_t*& front) {
  const uint32_t is_full = state >> (63 - kSlotBits - number.bits) >= number.size;
  boost::endian::store_little_u32(front - 4, static_cast<uint32_t>(state));
  front -= 4 * is_full;
  state = ((state >> (32 * is_full)) << number.bits) | number.rest;
  state = ((state / number.size) << kSlotBits) + (state % number.size) + number.start;
}

struct Number {
  uint32_t kind;
  uint32_t value;
};

// It may read four bytes at `next`.
[[gnu::always_inline]] inline Number get_number(ClassOdds<true>& odds, uint64_t& state,
                                                const uint8_t*& next) {
  const uint32_t slot = state % kSlots;
  const uint32_t kind = odds.class_at(slot);
  state = ((state >> kSlotBits) * odds.size(kind)) + slot - odds.start(kind);
  const uint32_t value = kFirstOfClass[kind] + (state & ((1U << kBitsOfClass[kind]) - 1));
  state >>= kBitsOfClass[kind];
  const uint64_t is_low = state < kLeastState;
  state = (state << (32 * is_low)) | (boost::endian::load_little_u32(next) & (0 - is_low));
  next += 4 * is_low;
  odds.learn(kind);
  return {kind, value};
}

// A link has a sorted byte, and above it how many equal ones came before. `counts` gets their totals.
std::unique_ptr<uint32_t[]> read_links(ByteView coded, uint32_t size, std::array<uint32_t, 256>& counts) {
  constexpr size_t kStatesSize = 16;
  require(coded.size() >= kStatesSize);
  std::vector<uint8_t> padded(coded.size() + 8);
  const uint8_t* const end = copy_bytes(coded, padded.data());
  const uint8_t* next = &padded[kStatesSize];
  uint64_t of_ranks = boost::endian::load_little_u64(padded.data());
  uint64_t of_lengths = boost::endian::load_little_u64(&padded[8]);

  using Links [[gnu::vector_size(16)]] = uint32_t;
  constexpr uint32_t kAtOnce = 16;
  auto links = std::make_unique_for_overwrite<uint32_t[]>(size + kLargestNumber);
  const auto odds = std::make_unique<RunOdds<true>>();
  RecentBytes recent;
  uint32_t mean = 0;
  uint32_t done = 0;
  while (done < size && next <= end) {
    const Number rank = get_number(odds->for_rank(mean), of_ranks, next);
    mean = odds->next_mean(mean, rank.kind);
    const uint8_t byte = recent.at(rank.value % 256);
    recent.move_to_front(rank.value % 256, byte);
    const Number length = get_number(odds->for_length(byte, rank.kind), of_lengths, next);
    odds->note_length(byte, length.kind);
    Links four = Links{0, 1 << 8, 2 << 8, 3 << 8} + ((counts[byte] << 8) | byte);
    uint32_t at = 0;
    do {
      for (uint32_t i = 0; i < kAtOnce; i += 4, four += 4 << 8)
        std::memcpy(&links[done + at + i], &four, sizeof four);
    } while ((at += kAtOnce) < length.value);
    counts[byte] += length.value;
    done += length.value;
  }
  require(done == size && next == end && of_ranks == kLeastState && of_lengths == kLeastState);
  return links;
}

}  // namespace

// Row 0 stands for the empty suffix. The whole text has no byte before it, so its row is left out of the
// sorted bytes.
Bytes sort_into_runs(ByteView bytes) {
  std::vector<uint32_t> rows(count_parts(bytes.size()));
  Buffer sorted(bytes.size() + 1);
  {
    const auto suffixes = sort_suffixes(bytes);
    uint8_t* out = sorted.data();
    *out++ = bytes.back();
    for (uint32_t i = 0; i < bytes.size(); ++i) {
      const Suffix suffix = suffixes[i];
      *out++ = suffix.before();
      if (suffix.start() % kPartSize != 0) [[likely]]
        continue;
      rows[suffix.start() / kPartSize] = i + 1;
      if (suffix.start() == 0) --out;
    }
  }
  const auto numbers = std::make_unique_for_overwrite<CodedNumber[]>(2 * bytes.size());
  const CodedNumber* number = model_runs(sorted.span().first(bytes.size()), numbers.get());

  VarintWriter head;
  head.put(bytes.size());
  for (const uint32_t row : rows) head.put(row);
  Buffer stored(head.view().size() + 16 + (3 * (number - numbers.get())) + 4);
  uint8_t* front = stored.data() + stored.size();
  uint64_t of_ranks = kLeastState;
  uint64_t of_lengths = kLeastState;
  while (number != numbers.get()) {
    put_number(*--number, of_lengths, front);
    put_number(*--number, of_ranks, front);
  }
  boost::endian::store_little_u64(front -= 8, of_lengths);
  boost::endian::store_little_u64(front -= 8, of_ranks);
  copy_bytes(head.view(), front -= head.view().size());
  return stored.share().slice(front - stored.data());
}

Bytes unsort_runs(ByteView stored, size_t limit) {
  VarintReader head(stored);
  const auto size = static_cast<uint32_t>(head.get_below(std::min(limit, kMaxSorted) + 1));
  require(size > 0);
  std::vector<uint32_t> places(count_parts(size));
  for (uint32_t& row : places) require((row = head.get_below(size + 1)) > 0);
  std::array<uint32_t, 256> first_rows{};
  const auto owned_links = read_links(head.rest(), size, first_rows);
  std::exclusive_scan(first_rows.begin(), first_rows.end(), first_rows.begin(), 1);

  // Each part is made from its end, where the next one begins.
  const uint32_t whole = places.front();
  const auto place_of = [whole](uint32_t row) { return row - static_cast<uint32_t>(row >= whole); };
  std::transform(places.begin() + 1, places.end(), places.begin(), place_of);
  places.back() = 0;
  Buffer bytes(size);
  const uint32_t* links = owned_links.get();
  for (uint32_t at = std::min(size, kPartSize); at-- > 0;) {
    uint8_t* const out = bytes.data() + at;
    uint32_t* const next = places.data();
    for (size_t part = 0, parts = count_parts(size - at); part < parts; ++part) {
      const uint32_t link = links[next[part]];
      const uint32_t place = place_of(first_rows[link % 256] + (link >> 8));
      __builtin_prefetch(links + place);
      next[part] = place;
      out[part * kPartSize] = link;
    }
  }
  return bytes.share();
}

}  // namespace varve::text
