#include "node/index/sampled_hooks.h"

#include <spdlog/spdlog.h>

#include "base/runtime/offload.h"
#include "node/index/hook_files.h"

namespace varve {
namespace {

constexpr size_t kPacksInMove = 256;

std::string file_name(uint32_t number) { return hook_file_name({.number = number}); }

// Returns the length of the sound records.
size_t replay(ByteView file, Generation& generation) {
  return read_hook_records(file, [&](PackId pack, const std::vector<HookEntry>& entries) {
    if (entries.size() > generation.room()) return false;
    for (const HookEntry& entry : entries) generation.add(entry.hook, {pack, entry.frame});
    return true;
  });
}

}  // namespace

size_t SampledHooks::memory() const {
  size_t total = 0;
  for (const Generation& generation : generations_) total += generation.memory();
  return total;
}

Task<bool> SampledHooks::load_generation(uint32_t number, bool is_last) {
  file_ = co_await disk_.open(file_name(number));
  const Bytes content = co_await file_->read(0, file_->size());
  file_end_ =
      co_await offload(Pool::kCompute, [&] { return replay(content, generations_.emplace_back(number)); });
  if (file_end_ < content.size()) co_await file_->resize(file_end_);
  co_await drop_oldest();
  // A crash may tear the end of the last file, which costs little.
  co_return is_last ? content.size() - file_end_ <= std::min<size_t>(file_end_, kMiB)
                    : file_end_ == content.size();
}

Task<bool> SampledHooks::load() {
  const auto turn = co_await files_.acquire();
  const Defer end([&] { loaded_ = true; });
  bool is_whole = true;
  try {
    std::set<uint32_t> numbers;
    for (const HookFile& file : co_await list_hook_files(disk_)) {
      if (!file.is_spare) numbers.insert(file.number);
    }
    for (const uint32_t number : numbers)
      is_whole &= co_await load_generation(number, number == *numbers.rbegin());
  } catch (const Error& error) {
    spdlog::warn("reading the index: {}", error.what());
    file_ = nullptr;
    is_whole = false;
  }
  co_return is_whole;
}

Task<std::vector<std::optional<FrameId>>> SampledHooks::find(std::span<const Hook> hooks) {
  std::vector<std::optional<FrameId>> found(hooks.size());
  if (!loaded_ || hooks.empty()) co_return found;
  const auto turn = co_await tables_.acquire();
  co_await offload(Pool::kCompute, [&] {
    constexpr size_t kAhead = 16;
    for (auto generation = generations_.rbegin(); generation != generations_.rend(); ++generation) {
      for (size_t i = 0; i < hooks.size(); ++i) {
        if (i + kAhead < hooks.size()) generation->prefetch(hooks[i + kAhead]);
        if (!found[i]) found[i] = generation->find(hooks[i]);
      }
    }
  });
  co_return found;
}

Task<> SampledHooks::append(Bytes records) {
  if (records.empty()) co_return;
  try {
    if (!file_) file_ = co_await disk_.open(file_name(generations_.back().number()));
    co_await file_->write(file_end_, {records});
    file_end_ += records.size();
    if (generations_.back().room() == 0) co_await file_->sync();
    co_await drop_oldest();
  } catch (const Error& error) {
    spdlog::debug("writing the index: {}", error.what());
  }
}

Task<> SampledHooks::drop_oldest() {
  while (generations_.size() > 1 && memory() > memory_limit_) {
    const uint32_t number = generations_.front().number();
    {
      const auto turn = co_await tables_.acquire();
      generations_.pop_front();
    }
    co_await disk_.remove(file_name(number));
  }
}

Task<> SampledHooks::start_generation() {
  const uint32_t number = generations_.empty() ? 0 : generations_.back().number() + 1;
  Generation next = co_await offload(Pool::kCompute, [&] { return Generation(number); });
  const auto turn = co_await tables_.acquire();
  generations_.push_back(std::move(next));
  file_ = nullptr;
  file_end_ = 0;
}

Task<> SampledHooks::add(std::span<const AddHooksRequest> packs) {
  const auto writing = co_await files_.acquire();
  Chain records;
  for (const AddHooksRequest& request : packs) {
    for (std::span entries = request.entries; !entries.empty();) {
      if (generations_.empty() || generations_.back().room() == 0) {
        co_await append(flatten(std::exchange(records, {})));
        co_await start_generation();
      }
      const auto some = entries.first(std::min(entries.size(), generations_.back().room()));
      entries = entries.subspan(some.size());
      const auto turn = co_await tables_.acquire();
      for (const HookEntry& entry : some) generations_.back().add(entry.hook, {request.pack, entry.frame});
      records.push_back(encode_hook_record(request.pack, some));
    }
  }
  co_await append(flatten(records));
}

// A hook that has moved must not hide a newer pack's.
Task<> SampledHooks::add_unknown(std::span<AddHooksRequest> packs, const IsCondemned& is_condemned) {
  std::vector<Hook> hooks;
  for (const AddHooksRequest& request : packs) {
    for (const HookEntry& entry : request.entries) hooks.push_back(entry.hook);
  }
  const std::vector<std::optional<FrameId>> known = co_await find(hooks);
  auto next = known.begin();
  for (AddHooksRequest& request : packs) {
    for (const HookEntry& entry : std::exchange(request.entries, {})) {
      const std::optional<FrameId> frame = *next++;
      if (!frame || is_condemned(frame->pack)) request.entries.push_back(entry);
    }
  }
  co_await add(packs);
}

// The table goes first, so that the move pushes no other out. The file goes last, so that a crash loses
// nothing.
Task<> SampledHooks::forget(const IsCondemned& is_condemned) {
  if (!loaded_) co_return;
  std::vector<uint32_t> full;
  for (size_t index = 0; index + 1 < generations_.size(); ++index)
    full.push_back(generations_[index].number());
  for (const uint32_t number : full) {
    if (number < generations_.front().number()) continue;
    auto survivors = co_await read_survivors(disk_, {.number = number}, is_condemned);
    if (!survivors) continue;
    {
      const auto writing = co_await files_.acquire();
      const auto turn = co_await tables_.acquire();
      std::erase_if(generations_, [&](const Generation& each) { return each.number() == number; });
    }
    for (std::span<AddHooksRequest> left = *survivors; !left.empty();) {
      const size_t count = std::min(left.size(), kPacksInMove);
      co_await add_unknown(left.first(count), is_condemned);
      left = left.subspan(count);
    }
    const auto writing = co_await files_.acquire();
    if (file_) co_await file_->sync();
    co_await disk_.remove(file_name(number));
  }
}

}  // namespace varve
