// A trial: every hook in a hash table on disk, behind a Bloom filter of ten bits a hook.
#pragma once

#include <cstring>

#include "base/disk.h"
#include "index/index.h"

namespace varve::bench {

class DenseIndex : public Index {
 public:
  static constexpr size_t kHooks = 4'000'000;
  uint64_t lookups = 0;
  uint64_t lookup_reads = 0;
  uint64_t added = 0;  // Each costs a read and a write too.

  // The filter starts as full as the table is built for, so that it lets through as much as it would then.
  Task<> open(Disk& disk) {
    file_ = co_await disk.open("dense");
    co_await file_->resize(kPages * sizeof(Page));
    for (size_t i = 0; i < kHooks; ++i) test_filter(runtime().random(), true);
  }

  Task<std::vector<Hit>> find(std::vector<Hook> hooks) override {
    std::vector<Hit> hits;
    for (const Hook hook : hooks) {
      ++lookups;
      if (!test_filter(hook, false)) continue;
      ++lookup_reads;
      const Page page = co_await read(hook);
      const auto* entry = std::ranges::find(page, hook, &Entry::hook);
      if (entry != page.end()) hits.push_back({entry->frame, kBytesPerHook});
    }
    co_return hits;
  }

  Task<> add(PackId pack, PackHooks hooks) override {
    for (size_t frame = 0; frame < hooks.size(); ++frame) {
      for (const Hook hook : hooks[frame]) {
        ++added;
        Page page = co_await read(hook);
        std::shift_right(page.begin(), page.end(), 1);
        page[0] = {hook, {pack, static_cast<uint8_t>(frame)}};
        const Chain stored{Bytes::copy_of({reinterpret_cast<const uint8_t*>(&page), sizeof page})};
        co_await file_->write(offset_of(hook), stored);
        test_filter(hook, true);
      }
    }
  }

 private:
  struct Entry {
    Hook hook = 0;
    FrameId frame;
  };
  using Page = std::array<Entry, 128>;
  static constexpr size_t kPages = kHooks / 100;

  static uint64_t offset_of(Hook hook) { return (hook >> 32) % kPages * sizeof(Page); }

  Task<Page> read(Hook hook) {
    Page page;
    std::memcpy(static_cast<void*>(&page), (co_await file_->read(offset_of(hook), sizeof page)).data(),
                sizeof page);
    co_return page;
  }

  bool test_filter(Hook hook, bool sets) {
    bool all = true;
    for (uint64_t i = 0; i < 7; ++i) {
      auto bit = filter_[((hook >> 8) + i * (hook >> 36)) % filter_.size()];
      all = all && bit;
      bit = bit || sets;
    }
    return all;
  }

  std::unique_ptr<File> file_;
  std::vector<bool> filter_ = std::vector<bool>(10 * kHooks);
};

}  // namespace varve::bench
