#include "world/sim_disk.h"

#include <algorithm>

namespace varve::sim {
namespace {

constexpr uint64_t kSector = 512;

void put(SimDisk::Content& file, uint64_t offset, ByteView content) {
  if (content.empty()) return;
  const uint64_t end = offset + content.size();
  file.size = std::max(file.size, end);
  if (offset >= file.bytes.size() && is_all_zero(content)) return;
  if (file.bytes.size() < end) file.bytes.resize(end);
  copy_bytes(content, file.bytes.data() + offset);
}

Bytes get(const SimDisk::Content& file, uint64_t offset, uint64_t length) {
  std::vector<uint8_t> bytes(std::min(length, file.size - std::min(file.size, offset)));
  if (offset < file.bytes.size()) {
    std::copy_n(file.bytes.data() + offset, std::min(bytes.size(), file.bytes.size() - offset), bytes.data());
  }
  return Bytes(std::move(bytes));
}

void apply(SimDisk::Content& file, uint64_t offset, const std::optional<Bytes>& content) {
  if (content) return put(file, offset, *content);
  file.size = offset;
  if (file.bytes.size() > offset) file.bytes.resize(offset);
}

}  // namespace

class SimDisk::Handle : public File {
 public:
  Handle(SimDisk& disk, std::shared_ptr<Inode> inode)
      : disk_(disk), inode_(std::move(inode)), boot_(disk.boots_) {}

  uint64_t size() const override { return inode_->cached.size; }

  Task<Bytes> read(uint64_t offset, size_t length) override {
    co_await sleep_for(disk_.world_.between(5us, 200us));
    check_power();
    if (disk_.unreadable_) throw Error(ErrorCode::kFailed, "cannot read: Input/output error");
    Bytes bytes = get(inode_->cached, offset, length);
    disk_.bytes_read_ += bytes.size();
    co_return bytes;
  }

  Task<> write(uint64_t offset, Chain content) override {
    co_await change(offset, flatten(content), offset + size_of(content));
  }

  void write_now(uint64_t offset, Bytes content) override {
    check_power();
    disk_.claim_space(size(), offset + content.size());
    sim::apply(inode_->cached, offset, content);
    inode_->unsynced.push_back({offset, std::move(content), now()});
  }

  Task<> resize(uint64_t size) override { co_await change(size, std::nullopt, size); }

  Task<> sync() override {
    return sync_where([began = now()](const Change& change) { return change.ends <= began; });
  }

  Task<> write_synced(uint64_t offset, Chain content) override {
    const uint64_t end = offset + size_of(content);
    co_await write(offset, std::move(content));
    co_await sync_where([&, began = now()](const Change& change) {
      if (change.ends > began) return false;
      return !change.content || (change.offset < end && offset < change.offset + change.content->size());
    });
  }

 private:
  Task<> sync_where(std::function<bool(const Change&)> covers) {
    co_await sleep_for(disk_.sync_time());
    check_power();
    ++disk_.syncs_;
    if (disk_.failing_) {
      disk_.lose_some_unsynced(*inode_);
      sync_failed_ = true;
    }
    if (sync_failed_) throw Error(ErrorCode::kFailed, "cannot sync: Input/output error");
    for (const Change& change : inode_->unsynced) {
      if (covers(change)) sim::apply(inode_->durable, change.offset, change.content);
    }
    std::erase_if(inode_->unsynced, covers);
  }

  Task<> change(uint64_t offset, std::optional<Bytes> content, uint64_t end) {
    check_power();
    disk_.claim_space(size(), end);
    const Instant ends = now() + disk_.world_.between(5us, 100us);
    sim::apply(inode_->cached, offset, content);
    inode_->unsynced.push_back({offset, std::move(content), ends});
    co_await sleep_until(ends);
    check_power();
  }

  void check_power() const {
    if (boot_ != disk_.boots_) throw Error(ErrorCode::kFailed, "the disk has lost power");
  }

  SimDisk& disk_;
  std::shared_ptr<Inode> inode_;
  uint64_t boot_;
  bool sync_failed_ = false;
};

Task<std::unique_ptr<File>> SimDisk::open(std::string name) {
  if (unopenable_) throw Error(ErrorCode::kFailed, "cannot open {}: Too many open files", name);
  auto& inode = files_[name];
  if (!inode) inode = std::make_shared<Inode>();
  auto file = std::make_unique<Handle>(*this, inode);
  co_await sleep_for(world_.between(5us, 200us));
  co_return file;
}

Task<std::vector<std::string>> SimDisk::list() {
  co_await sleep_for(world_.between(5us, 200us));
  std::vector<std::string> names;
  for (const auto& [name, inode] : files_) names.push_back(name);
  co_return names;
}

Task<> SimDisk::remove(std::string name) {
  co_await sleep_for(sync_time() / 2);
  files_.erase(name);
  co_await sleep_for(sync_time() / 2);
}

Task<> SimDisk::save(std::string name, Bytes content) {
  co_await sleep_for(sync_time() / 2);
  claim_space(0, content.size());
  const bool fails = failing_;
  if (!fails || world_.chance(0.5)) {
    const Content saved{content.size(), {content.view().begin(), content.view().end()}};
    files_[name] = std::make_shared<Inode>(Inode{saved, saved});
  }
  co_await sleep_for(sync_time() / 2);
  if (fails) throw Error(ErrorCode::kFailed, "cannot sync {}: Input/output error", name);
}

Task<std::optional<Bytes>> SimDisk::load(std::string name) {
  co_await sleep_for(world_.between(5us, 200us));
  const auto file = files_.find(name);
  if (file == files_.end()) co_return std::nullopt;
  if (unreadable_) throw Error(ErrorCode::kFailed, "cannot read {}: Input/output error", name);
  co_return get(file->second->cached, 0, UINT64_MAX);
}

void SimDisk::lose_some_unsynced(Inode& inode) {
  constexpr std::array kShares{0.0, 0.1, 0.5, 0.9, 0.99, 1.0};
  if (inode.unsynced.empty()) return;
  for (const Change& change : std::exchange(inode.unsynced, {})) {
    const double kept = kShares.at(world_.below(kShares.size()));
    if (!change.content) {
      if (world_.chance(kept)) sim::apply(inode.durable, change.offset, std::nullopt);
      continue;
    }
    const uint64_t end = change.offset + change.content->size();
    for (uint64_t at = change.offset; at < end;) {
      const uint64_t length = std::min(end - at, kSector - (at % kSector));
      if (world_.chance(kept)) put(inode.durable, at, change.content->slice(at - change.offset, length));
      at += length;
    }
  }
  inode.cached = inode.durable;
}

void SimDisk::power_cut() {
  ++boots_;
  for (auto& [name, inode] : files_) lose_some_unsynced(*inode);
}

SimDisk::Image SimDisk::take_copy() const {
  Image image;
  for (const auto& [name, inode] : files_) image[name] = inode->durable;
  return image;
}

void SimDisk::put_back(const Image& image) {
  ++boots_;
  files_.clear();
  for (const auto& [name, content] : image) files_[name] = std::make_shared<Inode>(Inode{content, content});
}

bool SimDisk::flip_bit() {
  uint64_t written = 0;
  for (const auto& [name, inode] : files_) written += inode->cached.bytes.size();
  if (written == 0) return false;
  uint64_t offset = world_.below(written);
  auto file = files_.begin();
  for (; offset >= file->second->cached.bytes.size(); ++file) offset -= file->second->cached.bytes.size();
  flip_bit(file->first, offset);
  return true;
}

void SimDisk::flip_bit(const std::string& name, uint64_t offset) {
  Inode& inode = *files_.at(name);
  const auto bit = static_cast<uint8_t>(1U << world_.below(8));
  inode.cached.bytes.at(offset) ^= bit;
  if (offset < inode.durable.bytes.size()) inode.durable.bytes[offset] ^= bit;
}

void SimDisk::claim_space(uint64_t from, uint64_t to) const {
  if (to > from && bytes_used() + (to - from) > space_)
    throw Error(ErrorCode::kNoSpace, "No space left on device");
}

uint64_t SimDisk::bytes_used() const {
  uint64_t used = 0;
  for (const auto& [name, inode] : files_) used += inode->cached.size;
  return used;
}

}  // namespace varve::sim
