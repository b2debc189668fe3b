#include "host/splitter/last_look.h"

#include <spdlog/spdlog.h>

#include "base/util/sealed.h"

namespace varve::splitter {
namespace {

constexpr SealedKind kLastLook{"varve look", 1};
constexpr size_t kLongestFile = 4 * kKiB;
constexpr Duration kBetweenSyncs = 1s;

// It is written in place, over what may have been longer, so its length comes first.
Bytes seal(const LastLook& look) {
  const Bytes sealed = kLastLook.seal(encode(look));
  std::string file{static_cast<char>(sealed.size() % 256), static_cast<char>(sealed.size() / 256)};
  return Bytes(std::move(file.append(sealed.text())));
}

LastLook unseal(const Bytes& file) {
  const size_t length = file.size() < 2 ? 0 : file.data()[0] + (size_t{256} * file.data()[1]);
  if (length == 0 || length + 2 > file.size()) return {};
  try {
    return decode<LastLook>(kLastLook.open(file.slice(2, length)));
  } catch (const Error&) {
    return {};  // A power cut may leave anything.
  }
}

}  // namespace

Task<LastLook> LastLookFile::open(Disk& disk, std::string name) {
  file_ = co_await disk.open(std::move(name));
  const LastLook look = unseal(co_await file_->read(0, kLongestFile));
  writer_.spawn(keep_writing());
  co_return look;
}

void LastLookFile::record(LastLook look) {
  needs_sync_ = needs_sync_ || look.own_pages != newest_.own_pages;
  newest_ = std::move(look);
  is_written_ = false;
  changed_.notify();
}

Task<> LastLookFile::record_flush(LastLook look) {
  newest_ = std::move(look);
  needs_sync_ = true;
  return write(false);
}

Task<> LastLookFile::record_count(uint64_t sectors, uint64_t bytes_to_come) {
  if (newest_.session == Session{}) co_return;
  newest_.sectors = sectors;
  newest_.bytes_to_come = bytes_to_come;
  co_await write(false);
}

Task<> LastLookFile::keep_writing() {
  for (Instant next_sync = now();;) {
    while (std::exchange(is_written_, true)) co_await changed_.wait();
    const bool is_synced = now() >= next_sync && std::exchange(needs_sync_, false);
    co_await write(is_synced);
    if (is_synced) next_sync = now() + kBetweenSyncs;
  }
}

Task<> LastLookFile::write(bool is_synced) {
  try {
    Chain content{seal(newest_)};
    co_await (is_synced ? file_->write_synced(0, std::move(content)) : file_->write(0, std::move(content)));
  } catch (const Error& error) {
    spdlog::debug("cannot write the state directory: {}", error.what());  // Checkpoints report it.
  }
}

}  // namespace varve::splitter
