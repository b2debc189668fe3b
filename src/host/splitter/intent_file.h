// A trial of what it costs to sync each write's number on the host: one block, written directly from the
// loop, two at a time. Nothing reads it.
#pragma once

#include "base/io/local_file.h"
#include "base/runtime/deferred.h"
#include "base/runtime/scope.h"

namespace varve::splitter {

class IntentFile {
 public:
  static IntentFile& of(const void* volume) {
    static auto* const files = new std::map<const void*, IntentFile>;
    return (*files)[volume];
  }

  void want(uint64_t number) {
    wanted_ = std::max(wanted_, number);
    writing_.request();
  }

  Task<> sync(uint64_t number) {
    for (want(number); synced_ < number;) co_await changed_.wait();
  }

 private:
  static std::shared_ptr<Descriptor> create() {
    auto file = std::make_shared<Descriptor>(
        fmt::format("{}/intent-{}", std::getenv("TRIAL_FOLDER"), runtime().random()), O_RDWR | O_CREAT);
    file->write(0, {Bytes(std::string(8 * kKiB, 'x'))});
    file->sync();
    return file;
  }

  Task<> write(uint64_t number) {
    Chain block{Bytes(std::string(4 * kKiB, static_cast<char>(number)))};
    co_await file_.write_synced(++turn_ % 2 * 4 * kKiB, std::move(block));
    synced_ = std::max(synced_, number);
    changed_.notify();
    writing_.request();
  }

  LocalFile file_{create()};
  uint64_t wanted_ = 0;
  uint64_t begun_ = 0;
  uint64_t synced_ = 0;
  uint64_t turn_ = 0;
  Signal changed_;
  Scope writes_;
  Deferred writing_{[this] {
    if (begun_ < wanted_ && writes_.size() < 2) writes_.spawn(write(begun_ = wanted_));
  }};
};

}  // namespace varve::splitter
