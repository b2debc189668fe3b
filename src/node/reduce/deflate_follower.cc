#include "node/reduce/deflate_follower.h"

#include "base/util/defer.h"

namespace varve {
namespace {

using fold::Parsed;

constexpr size_t kSectionText = 512 * kKiB;
constexpr size_t kSectionBytes = kMiB;
constexpr size_t kLeastSection = 256;
constexpr size_t kCostOfStart = 256;  // As so much text.

// Most starts are false or short, and most trials wrong, so it first reads few bytes.
constexpr size_t kFirstRead = 256;
constexpr size_t kLongestRead = 64 * kKiB;
constexpr size_t kLongestTrial = 8 * kKiB;

// Any bits at all decode to something. But an encoder goes on with a repeat for as long as the text repeats,
// and in the wrong bits about one repeat in twenty stops short of that.
constexpr size_t kRepeatsToJudge = 512;
constexpr size_t kMostStoppedShort = 1;

size_t count_stopped_short(const fold::Expansion& stream, size_t first_repeat) {
  const ByteView text = stream.text();
  return std::ranges::count_if(stream.repeats().subspan(first_repeat), [&](const fold::Repeat& repeat) {
    return repeat.end() < text.size() && text[repeat.end()] == text[repeat.end() - repeat.distance] &&
           repeat.length < fold::kLongestDeflateRepeat;
  });
}

}  // namespace

void DeflateFollower::begin(const DeflateCut& cut) {
  cut_ = {cut.window, {}, cut.first_bit, cut.end_address};
  bytes_.clear();
  stream_.begin(fold::kMaxText, cut.window);
  reader_.begin(cut.first_bit);
  whole_ = {};
  is_open_ = true;
  for (const Track::Leg& leg : cut.rest.legs()) feed(leg);
}

bool DeflateFollower::is_credible() const {
  return !cut_.window.empty() || reader_.position() / 8 >= kLeastSection;
}

size_t DeflateFollower::feed(const Track::Leg& leg, size_t from) {
  const ByteView all = leg.content.view().subspan(from);
  cut_.rest.append(leg.part({from, all.size()}));
  cut_.end_address = leg.address + leg.content.size();
  size_t fed = 0;
  while (is_open_ && fed < all.size()) {
    const size_t count = std::min(all.size() - fed, std::clamp(bytes_.size(), kFirstRead, kLongestRead));
    fold::append(bytes_, all.subspan(fed, count));
    fed += count;
    read_on();
  }
  return is_open_ ? fed : fed - std::min(fed, bytes_.size() - (whole_.bits / 8));
}

Parsed DeflateFollower::read_block(fold::DeflateReader& reader) {
  const size_t before = stream_.size();
  const Parsed parsed = reader.read_block(bytes_, stream_);
  text_ += stream_.size() - before + kCostOfStart;
  return parsed;
}

void DeflateFollower::read_on() {
  while (!is_spent()) {
    const Parsed parsed = read_block(reader_);
    if (parsed == Parsed::kCutShort) return;
    const size_t repeats = stream_.repeats().size();
    const size_t judged = std::min(repeats - whole_.repeats, kRepeatsToJudge);
    if (parsed == Parsed::kInvalid || count_stopped_short(stream_, repeats - judged) > kMostStoppedShort)
      break;
    whole_ = {whole_.blocks + 1, reader_.position(), stream_.size(), repeats};
    if (reader_.block().is_last) break;
    if (whole_.text >= kSectionText || whole_.bits / 8 >= kSectionBytes) begin_next_section();
  }
  close();
}

void DeflateFollower::finish_section() {
  if (whole_.bits / 8 < kLeastSection) return;
  Track bytes = cut_.rest.part({0, (whole_.bits + 7) / 8});
  if (!bytes.covers({0, bytes.size()}).empty())
    sections_.push_back({{cut_.window, std::move(bytes), cut_.first_bit}, whole_.blocks, whole_.text});
}

void DeflateFollower::begin_next_section() {
  if (whole_.blocks == 0) return;
  finish_section();
  const ByteView text = stream_.text().first(whole_.text);
  cut_.window = Bytes::copy_of(text.last(std::min<size_t>(text.size(), fold::kDeflateWindow)));
  cut_.rest = cut_.rest.part(Range::between(whole_.bits / 8, cut_.rest.size()));
  cut_.first_bit = whole_.bits % 8;
  bytes_.erase(bytes_.begin(), bytes_.begin() + static_cast<ptrdiff_t>(whole_.bits / 8));
  stream_.begin(fold::kMaxText, cut_.window);
  reader_.begin(cut_.first_bit);
  whole_ = {};
}

void DeflateFollower::close() {
  finish_section();
  is_open_ = false;
}

DeflateCut DeflateFollower::suspend() {
  begin_next_section();
  is_open_ = false;
  return {cut_.window, cut_.rest.detached(), cut_.first_bit, cut_.end_address};
}

DeflateFollower::Fit DeflateFollower::try_next(ByteView bytes) {
  const size_t first_repeat = stream_.repeats().size();
  const Defer undo([&, size = bytes_.size(), text = stream_.size()] {
    bytes_.resize(size);
    stream_.shorten(text, first_repeat);
  });
  fold::DeflateReader reader = reader_;
  size_t stopped_short = 0;
  Parsed parsed = Parsed::kCutShort;
  for (bytes = bytes.first(std::min(bytes.size(), kLongestTrial)); !is_spent();) {
    if (parsed == Parsed::kCutShort) {
      if (bytes.empty()) break;
      const size_t count = std::min(bytes.size(), kFirstRead);
      fold::append(bytes_, bytes.first(count));
      bytes = bytes.subspan(count);
    }
    const size_t judged = stream_.repeats().size();
    parsed = read_block(reader);
    stopped_short += count_stopped_short(stream_, judged);
    if (parsed == Parsed::kInvalid || stopped_short > kMostStoppedShort) return Fit::kWrong;
    if (stream_.repeats().size() - first_repeat >= kRepeatsToJudge) return Fit::kLikely;
    if (parsed == Parsed::kWhole && reader.block().is_last) return Fit::kEndsEarly;
  }
  return Fit::kPossible;
}

}  // namespace varve
