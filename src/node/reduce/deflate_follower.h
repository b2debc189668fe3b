// Reads a deflate stream that comes a write at a time, cuts it into sections, and tells which write comes
// next.
#pragma once

#include "node/reduce/track.h"

namespace varve {

// A place between two blocks of a stream.
struct DeflateCut {
  Bytes window;
  Track rest;  // From the byte in which the next block begins.
  uint8_t first_bit = 0;
  uint64_t end_address = 0;  // Of `rest`, even if that is empty.
};

// Whole blocks that can be unfolded by themselves.
struct DeflateSection {
  DeflateCut cut;
  size_t blocks = 0;
  size_t text_length = 0;
};

class DeflateFollower {
 public:
  // Wrong bytes may end a stream by chance, before they have shown what they are.
  enum class Fit : uint8_t { kWrong, kEndsEarly, kPossible, kLikely };

  // All its streams and trials together stop soon after `most_text`.
  explicit DeflateFollower(size_t most_text) : most_text_(most_text) {}

  void begin(const DeflateCut& cut);

  // While it is open, the stream wants more. feed() returns how many of the bytes it took.
  bool is_open() const { return is_open_; }
  size_t feed(const Track::Leg& leg, size_t from = 0);

  // Whether these are the next bytes. The stream stays as it was.
  Fit try_next(ByteView bytes);

  // Whether it has lasted longer than false starts do.
  bool is_credible() const;

  // Closes it, and returns the place to go on from, which holds on to no write.
  DeflateCut suspend();

  uint64_t end_address() const { return cut_.end_address; }

  size_t text() const { return text_; }
  bool is_spent() const { return text_ >= most_text_; }
  std::vector<DeflateSection> take_sections() { return std::move(sections_); }

 private:
  fold::Parsed read_block(fold::DeflateReader& reader);
  void read_on();
  void begin_next_section();
  void finish_section();
  void close();

  size_t most_text_;
  size_t text_ = 0;
  std::vector<DeflateSection> sections_;
  bool is_open_ = false;

  // Of the section that is being read.
  DeflateCut cut_;
  fold::Output bytes_;  // The start of `cut_.rest`.
  fold::Expansion stream_;
  fold::DeflateReader reader_;
  struct {
    size_t blocks = 0;
    uint64_t bits = 0;
    uint32_t text = 0;
    size_t repeats = 0;
  } whole_;
};

}  // namespace varve
