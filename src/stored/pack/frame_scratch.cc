#include "stored/pack/frame_scratch.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include "base/io/scratch_file.h"
#include "base/runtime/offload.h"
#include "base/util/error.h"
#include "stored/pack/compact_frame.h"

namespace varve {
namespace {

constexpr uint64_t kMostMapped = 16 * kKiB * kGiB;

// An open frame is read fastest, but takes several times the room.
constexpr uint64_t kRoomPerOpenByte = 8;

template <class T>
Bytes bytes_of(const std::vector<T>& values) {
  return {nullptr, {reinterpret_cast<const uint8_t*>(values.data()), values.size() * sizeof(T)}};
}

}  // namespace

FrameScratch::FrameScratch(std::filesystem::path folder, uint64_t promised)
    : folder_(std::move(folder)), limit_(std::min(scratch_room(folder_, promised), kMostMapped)) {}

std::optional<FrameView> FrameScratch::find(FrameVersion frame) const {
  const auto found = offered_.find(frame);
  return found == offered_.end() ? std::nullopt : found->second;
}

std::optional<ByteView> FrameScratch::find_compact(FrameVersion frame) const {
  const auto found = compact_.find(frame);
  return found == compact_.end() ? std::nullopt : std::optional(found->second);
}

void FrameScratch::open() {
  open_unnamed(folder_, file_);
  void* start = ::mmap(nullptr, limit_, PROT_READ, MAP_SHARED, file_->number(), 0);
  if (start == MAP_FAILED) throw_errno("cannot map a scratch file");
  ::madvise(start, limit_, MADV_RANDOM);
  mapping_.reset(static_cast<uint8_t*>(start), [size = limit_](uint8_t* mapped) { ::munmap(mapped, size); });
}

std::optional<Bytes> FrameScratch::find_stored(PackId pack, uint32_t version, Range range) const {
  const auto found = stored_.lower_bound({pack, version, range.end()});
  if (found == stored_.end()) return std::nullopt;
  const auto& [its_pack, its_version, end] = found->first;
  if (its_pack != pack || its_version != version || end - range.offset > found->second.size())
    return std::nullopt;
  return Bytes(mapping_, found->second.last(end - range.offset).first(range.length));
}

Task<const uint8_t*> FrameScratch::append(Chain content) {
  const uint64_t at = (used_ + sizeof(Step) - 1) / sizeof(Step) * sizeof(Step);
  try {
    if (at + size_of(content) > limit_)
      throw Error(ErrorCode::kNoSpace, "{} has little room", folder_.string());
    if (!mapping_) open();
    used_ = at + size_of(content);
    co_await offload(Pool::kBlocking, [&] { file_->write(at, content); });
  } catch (const Error& error) {
    if (!std::exchange(has_given_up_, true))
      spdlog::warn("{}: without scratch space, some data is fetched many times", error.what());
    co_return nullptr;
  }
  co_return mapping_.get() + at;
}

Task<> FrameScratch::keep_stored(const FrameEntry& entry, uint32_t version, Bytes stored) {
  const PackId pack = entry.content.pack;
  if (find_stored(pack, version, entry.stored)) co_return;
  Chain content{stored};
  if (const uint8_t* kept = co_await append(std::move(content)))
    stored_[{pack, version, entry.stored.end()}] = {kept, stored.size()};
}

Task<> FrameScratch::keep_compact(FrameVersion which, const Frame& frame) {
  const Bytes compact = co_await offload(Pool::kCompute, [&] { return compact_frame(frame); });
  Chain content{compact};
  if (const uint8_t* kept = co_await append(std::move(content))) compact_[which] = {kept, compact.size()};
}

Task<> FrameScratch::keep_ahead(const FrameEntry& entry, uint32_t version, Bytes stored) {
  ahead_ += stored.size();
  offered_.try_emplace({entry.content, version});
  co_await keep_stored(entry, version, std::move(stored));
}

void FrameScratch::forget_stored(const FrameEntry& entry, uint32_t version) {
  stored_.erase({entry.content.pack, version, entry.stored.end()});
}

Task<> FrameScratch::offer(const FrameEntry& entry, uint32_t version, Bytes stored, const Frame& frame,
                           bool is_in_demand) {
  const FrameVersion which{entry.content, version};
  if (has_given_up_ || has_unpacked(which)) co_return;
  const bool is_new = offered_.try_emplace(which).second && !is_in_demand;
  if (is_new && used_ + stored.size() > std::min(eager_limit_, limit_ / 2)) co_return;
  if (is_new || entry.head_size > 0) co_return co_await keep_stored(entry, version, std::move(stored));
  if ((open_ + frame.memory()) * kRoomPerOpenByte > limit_) co_return co_await keep_compact(which, frame);
  open_ += frame.memory();
  const Chain content{bytes_of(frame.steps), bytes_of(frame.signposts), bytes_of(frame.folds),
                      Bytes(nullptr, frame.literals)};
  const uint8_t* steps = co_await append(content);
  if (steps == nullptr) co_return;
  const uint8_t* signposts = steps + content[0].size();
  const uint8_t* folds = signposts + content[1].size();
  offered_[which] = {{reinterpret_cast<const Step*>(steps), frame.steps.size()},
                     {reinterpret_cast<const uint32_t*>(signposts), frame.signposts.size()},
                     {folds + content[2].size(), frame.literals.size()},
                     {},
                     {reinterpret_cast<const Fold*>(folds), frame.folds.size()}};
}

}  // namespace varve
