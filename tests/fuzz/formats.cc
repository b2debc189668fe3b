// Stored formats are fuzzed behind their encryption, which random bytes would never pass.
#include <boost/endian/conversion.hpp>

#include "base/util/units.h"
#include "fuzz/target.h"
#include "history/point.h"
#include "protocol/frames.h"
#include "stored/catalogue/catalogue.h"
#include "stored/pack/frame.h"
#include "stored/pack/pack_file.h"
#include "stored/timeline/block.h"
#include "stored/timeline/segment.h"

namespace varve::fuzz {
namespace {

constexpr PackId kPack{7, 1};
constexpr uint32_t kFrameLength = 64;
constexpr uint32_t kStripedLength = 128 * kKiB;
constexpr std::array<uint32_t, 2> kBaseLengths{100, 4096};

Bytes text(std::string content) { return Bytes(std::move(content)); }

template <class T>
void decode_and_encode(const Bytes& input) {
  const Bytes encoded = encode(decode<T>(input));
  invariant(encode(decode<T>(encoded)) == encoded, "what was decoded encodes to the same again");
}

const Registration kMessages("codec_message", {decode_and_encode<std::vector<Record>>, [] {
                                                 return std::vector{encode(std::vector{
                                                     make_write(512, text("content")), make_zero(0, 9)})};
                                               }});

Bytes frame_of(const WireFrame& frame, std::span<const Record> records) {
  Chain chain;
  for (const ByteView piece : lay_out_frame(frame, records)) chain.emplace_back(nullptr, piece);
  return Bytes::copy_of(flatten(chain));
}

void parse_and_lay_out(const Bytes& input) {
  std::vector<Record> records;
  const WireFrame frame = parse_frame(input, records);
  const Bytes again = frame_of(frame, records);
  invariant(again.size() == input.size(), "all of a frame is parsed");
  const WireFrame reparsed = parse_frame(again, records);
  invariant(frame_of(reparsed, records) == again, "what was parsed is laid out the same again");
  for (const Record& record : records) check_record({.size = kGiB}, record);
}

std::vector<Bytes> example_frames() {
  std::vector records{make_write(512, text("content")), make_zero(0, 9),
                      make_record(RecordKind::kVouch, encode(Vouch{}))};
  for (uint64_t i = 0; i < records.size(); ++i) {
    records[i].write = {i};
    records[i].position = {i};
  }
  return {frame_of({.body = WritesFrame{}}, records), frame_of({.body = AppendFrame{}}, records),
          frame_of({.body = WriteReply{}}, {}), frame_of({.body = SyncedFrame{}}, {}),
          frame_of({.body = RefusalFrame{.reason = text("why")}}, {})};
}

const Registration kDataPlane("data_plane_frame", {parse_and_lay_out, example_frames});

const Registration kCatalogue("codec_catalogue",
                              {decode_and_encode<Catalogue>, [] {
                                 return std::vector{
                                     encode(Catalogue{.state = {.volumes = {{{1}, {"v", "h"}}}, .gaps = {{}}},
                                                      .bookmarks = {{"b"}}})};
                               }});

const Registration kUnits("units", {[](const Bytes& input) {
                                      if (input.empty()) return;
                                      const std::string_view rest = input.text().substr(1);
                                      const auto round_trip = [&](auto parse, auto format) {
                                        const auto value = parse(rest);
                                        try {
                                          invariant(parse(format(value)) == value,
                                                    "what is printed parses to the same");
                                        } catch (const Error& error) {
                                          panic(error.what());
                                        }
                                      };
                                      if (input.text()[0] == 's') parse_size(rest);
                                      if (input.text()[0] == 'r') parse_rate(rest);
                                      if (input.text()[0] == 'p') parse_group_point(rest);
                                      if (input.text()[0] == 'd') round_trip(parse_duration, format_duration);
                                      if (input.text()[0] == 't')
                                        round_trip([](std::string_view text) { return parse_time(text); },
                                                   format_time);
                                    },
                                    [] {
                                      return std::vector{text("s1.5 GiB"), text("r10Gbit/s"),
                                                         text("d1h30.5m"), text("pg@-15m"),
                                                         text("t2027-01-04T22:51:33.000000001+05:30")};
                                    }});

const Registration kFrame(
    "pack_frame",
    {[](const Bytes& input) {
       const Frame frame = decode_frame(input, kFrameLength, kBaseLengths);
       invariant(frame.length() == kFrameLength, "the steps add up");
       frame.for_each_step(0, kFrameLength, [&](const Step& step) {
         if (step.source == Step::kFolded) {
           const Fold& fold = frame.view().fold_of(step);
           invariant(step.from - fold.from + step.length <= fold.length &&
                         fold.content_start + fold.content_length <= step.start,
                     "a step stays inside its fold");
           return true;
         }
         uint64_t source_length = step.source == Step::kLiteral ? frame.literals.size() : kFrameLength;
         if (step.source >= Step::kFirstBase) source_length = kBaseLengths.at(step.source - Step::kFirstBase);
         invariant(step.source == Step::kZeros || uint64_t{step.from} + step.length <= source_length,
                   "a step stays inside its source");
         return true;
       });
     },
     [] {
       const std::string literals(40, 'a');
       const Frame frame{
           {{0, 40, 0}, {40, 8, 0, Step::kZeros}, {48, 8, 3, Step::kSelf}, {56, 8, 90, Step::kFirstBase}},
           as_view(literals)};
       const Frame folded{.steps = {{0, 40, 0}, {40, 24, 2, Step::kFolded}},
                          .literals = as_view(literals),
                          .folds = {{0, 30, 0, 40, 35}}};
       return std::vector{flatten(encode_frame(folded, std::nullopt)),
                          flatten(encode_frame(frame, std::nullopt)), flatten(encode_frame(frame, 1))};
     }});

// The input is what a head holds, so its strips never pass their tags.
const Registration kStripHead(
    "pack_strip_head",
    {[](const Bytes& input) {
       const Bytes sealed = encrypt({}, "", input);
       std::vector<uint8_t> stored(5);
       boost::endian::store_little_u32(&stored[1], 5 + sealed.size());
       std::ranges::copy(sealed.view(), std::back_inserter(stored));
       const FrameEntry entry{{kPack, 0, kStripedLength},
                              {0, stored.size() + kStripedLength + (8 * kTagSize)}};
       const StripHead head({}, "", entry, stored);
       const Range all{0, kStripedLength};
       for (const size_t strip : head.strips_of({&all, 1}))
         invariant(head.place_of(strip).end() <= entry.stored.length, "a strip lies inside its frame");
     },
     [] {
       const std::vector<uint8_t> literals(kStripedLength, 1);
       const Bytes stored =
           flatten(seal_in_strips({}, "", {{{0, kStripedLength, 0}}, literals}, std::nullopt).value());
       return std::vector{decrypt({}, "", stored.slice(5, head_size(stored) - 5))};
     }});

const Registration kSums("block_sums",
                         {[](const Bytes& input) {
                            BlockSums::decode(BlockSums::decode(input).affordable(100).encode());
                          },
                          [] {
                            BlockSums sums;
                            sums.add({0, 100}, {1, {}});
                            sums.add({200, 5000}, {2, {3, 4}});
                            return std::vector{sums.encode()};
                          }});

const Registration kDirectory(
    "pack_directory",
    {[](const Bytes& input) { decode_directory(kPack, input).frames_of({kPack, 50, 100}); },
     [] {
       return std::vector{encode_directory(
           {{{{kPack, 0, 100}, {0, 60}}, {{kPack, 100, 100}, {60, 40}, {{kPack, 0, 100}, {{9, 2}, 0, 50}}}},
            {100, 40}})};
     }});

const Registration kSegment(
    "timeline_segment",
    {[](const Bytes& input) {
       Replay replay({});
       replay.apply(unpack_segment(decode<Segment>(input)), {});
       replay.flatten();
     },
     [] {
       const auto at = [](uint64_t position) { return Mark{Timestamp(Duration(position)), {position}}; };
       const Changes changes{
           {{.kind = Change::Kind::kAdd, .volume = {1}, .mark = at(1), .length = kMiB},
            {.volume = {1}, .mark = at(2), .offset = 512, .length = 4096, .pieces = 1},
            {.kind = Change::Kind::kZero, .volume = {1}, .mark = at(3), .offset = 1000, .length = 9}},
           {{kPack, 0, 4096, 5}},
           {"v"}};
       return std::vector{encode(pack_segment(changes))};
     }});

const Registration kLeaf("timeline_leaf",
                         {[](const Bytes& input) { flatten_extents(decode_block(input, 0).extents); },
                          [] {
                            return std::vector{encode_leaf(
                                Extents{{{1}, 5, 0, 100, {kPack, 0, 4096, 5}}, {{2}, 0, 4096, 512}})};
                          }});

}  // namespace
}  // namespace varve::fuzz
