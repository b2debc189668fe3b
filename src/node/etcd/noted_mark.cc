#include "node/etcd/noted_mark.h"

#include <spdlog/spdlog.h>

#include "base/util/codec.h"
#include "base/util/sealed.h"

namespace varve {
namespace {

constexpr SealedKind kMarkKind{"varve etcd mark", 1};
constexpr Duration kLongestWaitForDisk = 100ms;

bool reaches(const EtcdMark& known, const EtcdMark& mark) {
  return known.cluster_id == mark.cluster_id && known.revision >= mark.revision;
}

}  // namespace

Task<> NotedMark::load() {
  try {
    if (const auto stored = co_await with_timeout(10s, "reading it", disk_.load(file_)))
      saved_ = value_ = decode<EtcdMark>(kMarkKind.open(*stored));
  } catch (const Error& error) {
    spdlog::warn("cannot use {}: {}", file_, error.what());
  }
  tasks_.spawn(keep_saved());
}

bool NotedMark::covers(const EtcdMark& mark) const { return reaches(saved_, mark); }

void NotedMark::raise(EtcdMark mark) {
  if (reaches(value_, mark)) return;
  value_ = std::move(mark);
  changed_.notify();
}

Task<> NotedMark::wait_until_it_covers(EtcdMark mark) {
  const Instant deadline = saving_since_.value_or(now()) + kLongestWaitForDisk;
  while (!covers(mark) && now() < deadline) co_await changed_.wait_for(deadline - now());
}

// Only the first of a run of failures is logged.
Task<> NotedMark::keep_saved() {
  for (bool has_failed = false;;) {
    while (covers(value_)) co_await changed_.wait();
    const EtcdMark newest = value_;
    saving_since_ = now();
    try {
      co_await disk_.overwrite(file_, kMarkKind.seal_in_pages(encode(newest)));
      has_failed = false;
    } catch (const Error& error) {
      if (!std::exchange(has_failed, true)) spdlog::warn("cannot write {}: {}", file_, error.what());
    }
    saving_since_.reset();
    saved_ = newest;
    changed_.notify();
  }
}

}  // namespace varve
