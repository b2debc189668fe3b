#include "node/index/spare_hooks.h"

#include <spdlog/spdlog.h>

#include "node/index/hook_files.h"

namespace varve {
namespace {

constexpr uint64_t kFilesInLimit = 64;

}  // namespace

// Returns the number of the next file.
Task<uint32_t> SpareHooks::keep_newest(uint64_t bytes) {
  const std::set<HookFile> files = co_await list_hook_files(disk_);
  uint64_t newer = 0;
  uint32_t next = 0;
  for (auto file = files.rbegin(); file != files.rend() && file->is_spare; ++file) {
    next = std::max(next, file->number + 1);
    newer += (co_await disk_.open(hook_file_name(*file)))->size();
    if (newer >= bytes) co_await disk_.remove(hook_file_name(*file));
  }
  co_return next;
}

Task<> SpareHooks::add(std::span<const AddHooksRequest> packs) {
  Chain records;
  for (const AddHooksRequest& request : packs) {
    if (!request.spares.empty()) records.push_back(encode_hook_record(request.pack, request.spares));
  }
  if (records.empty()) co_return;
  const Bytes content = flatten(records);
  const auto turn = co_await writing_.acquire();
  const uint64_t file_size = limit_ / kFilesInLimit;
  try {
    if (!file_ || file_end_ >= file_size) {
      const uint32_t number = co_await keep_newest(limit_ - file_size);
      file_ = co_await disk_.open(hook_file_name({true, number}));
      file_end_ = 0;
    }
    co_await file_->write(file_end_, {content});
    file_end_ += content.size();
  } catch (const Error& error) {
    spdlog::debug("writing the index's spares: {}", error.what());
  }
}

Task<> SpareHooks::forget(const IsCondemned& is_condemned) {
  const std::set<HookFile> files = co_await list_hook_files(disk_);
  for (const HookFile& file : files) {
    if (!file.is_spare || file == *files.rbegin()) continue;
    const auto survivors = co_await read_survivors(disk_, file, is_condemned);
    if (!survivors) continue;
    co_await add(*survivors);
    const auto turn = co_await writing_.acquire();
    co_await disk_.remove(hook_file_name(file));
  }
}

Task<> SpareHooks::clear() {
  const auto turn = co_await writing_.acquire();
  file_ = nullptr;
  co_await keep_newest(0);
}

}  // namespace varve
