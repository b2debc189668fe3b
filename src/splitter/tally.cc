#include "splitter/tally.h"

#include "base/codec.h"

namespace varve::splitter {
namespace {

constexpr uint64_t kVersion = 1;
constexpr size_t kFileSize = 64;
constexpr Duration kPause = 5ms;

struct Stored {
  Session session;
  WriteId write;
  uint64_t checksum = 0;

  uint64_t expected_checksum() const { return varve::checksum(encode(std::pair(session, write)), kVersion); }
};

}  // namespace

Task<WriteId> Tally::open(Disk& disk, std::string name, Session session) {
  file_ = co_await disk.open(std::move(name));
  const Bytes content = co_await file_->read(0, kFileSize);
  writer_.spawn(repeat("noting the last write", 1s, [this] { return keep_writing(); }));
  try {
    if (content.empty() || content.data()[0] >= content.size()) co_return WriteId{};
    const auto stored = decode<Stored>(content.slice(1, content.data()[0]));
    if (stored.session == session && stored.checksum == stored.expected_checksum()) co_return stored.write;
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a power cut may leave anything.
  }
  co_return WriteId{};
}

void Tally::record(Session session, WriteId write) {
  newest_ = {session, write};
  changed_.notify();
}

Task<> Tally::keep_writing() {
  for (Entry written;; co_await sleep_for(kPause)) {
    while (written == newest_) co_await changed_.wait();
    written = newest_;
    Stored stored{written.first, written.second};
    stored.checksum = stored.expected_checksum();
    const Bytes body = encode(stored);
    co_await file_->write(0, {Bytes(std::string(1, static_cast<char>(body.size())).append(body.text()))});
  }
}

}  // namespace varve::splitter
