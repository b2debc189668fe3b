#include "host/splitter/last_look.h"

#include <spdlog/spdlog.h>

#include "host/splitter/slot.h"

namespace varve::splitter {
namespace {

constexpr SealedKind kLastLook{"varve look", 2};

}  // namespace

Task<LastLook> LastLookFile::open(Disk& disk, std::string name) {
  file_ = co_await disk.open(std::move(name));
  const auto look = read_slot<LastLook>(kLastLook, co_await file_->read(0, kSlotSize));
  writer_.spawn(keep_writing());
  co_return look.value_or(LastLook{});
}

void LastLookFile::record(LastLook look) {
  unwritten_ = std::move(look);
  changed_.notify();
}

Task<> LastLookFile::keep_writing() {
  while (true) {
    while (!unwritten_) co_await changed_.wait();
    try {
      Chain content{fill_slot(kLastLook, *std::exchange(unwritten_, {}))};
      co_await file_->write(0, std::move(content));
    } catch (const Error& error) {
      spdlog::debug("cannot write the state directory: {}", error.what());  // Checkpoints report it.
    }
  }
}

}  // namespace varve::splitter
