#include "world/sim_standby.h"

namespace varve::sim {

class SimFolder::Opened : public standby::StandbyDisk {
 public:
  Opened(SimFolder& folder, std::shared_ptr<Inode> inode, std::unique_ptr<File> file)
      : folder_(folder), inode_(std::move(inode)), file_(std::move(file)) {}

  bool is_device() const override { return inode_->is_device; }
  uint64_t size() const override { return size_; }
  Task<> sync() override { return file_->sync(); }

  Task<Bytes> read(Range range) override {
    if (!range.within(inode_->bad).empty()) throw Error(ErrorCode::kFailed, "Input/output error");
    Bytes content = co_await file_->read(range.offset, range.length);
    folder_.image_bytes_read += content.size();
    co_return content;
  }

  Task<bool> reserve(std::vector<Range> ranges) override {
    ++inode_->changes;
    for (const Range& range : ranges) take_room(range.length);
    co_await sleep_for(100us);
    co_return true;
  }

  Task<> unreserve() override {
    ++inode_->changes;
    if (folder_.room != UINT64_MAX) folder_.room += std::exchange(inode_->reserved, 0);
    co_return;
  }

  Task<uint64_t> free_room() override { co_return folder_.room; }

  void require_room(uint64_t size) const override {
    if (is_device() && size > file_->size()) throw Error(ErrorCode::kNoSpace, "the device is too small");
  }

  Task<> resize(uint64_t size) override {
    if (is_device() || size == file_->size()) co_return;
    note_change();
    co_await file_->resize(size);
  }

  Task<> write(std::span<const Filled> parts) override {
    for (const auto& [spot, content] : parts) {
      require_room(spot.offset + content.size());
      take_room(content.size() - std::min<uint64_t>(content.size(), inode_->reserved));
      inode_->reserved -= std::min<uint64_t>(content.size(), inode_->reserved);
      if (const Range hit = inode_->bad.within({spot.offset, content.size()}); !hit.empty()) {
        if (hit.length < inode_->bad.length) throw Error(ErrorCode::kFailed, "Input/output error");
        inode_->bad = {};
      }
      note_change();
      co_await file_->write(spot.offset, Chain(1, content));
    }
  }

  Task<> zero(Range range) override {
    const Filled zeros{{.offset = range.offset}, Bytes(std::vector<uint8_t>(range.length))};
    co_await write({&zeros, 1});
  }

  Task<standby::DiskStamp> stamp() override {
    co_return standby::DiskStamp{inode_->file, std::to_string(inode_->changes)};
  }

 private:
  void take_room(uint64_t bytes) {
    if (folder_.room == UINT64_MAX) return;
    if (bytes > folder_.room) throw Error(ErrorCode::kNoSpace, "No space left on device");
    folder_.room -= bytes;
    inode_->reserved += bytes;
  }

  void note_change() {
    ++inode_->changes;
    folder_.changed.notify();
  }

  SimFolder& folder_;
  std::shared_ptr<Inode> inode_;
  std::unique_ptr<File> file_;
  uint64_t size_ = file_->size();
};

class SimFolder::Handle : public standby::Folder {
 public:
  explicit Handle(SimFolder& folder) : folder_(folder) {}

  std::string path_of(const std::string& name) const override { return name; }
  bool is_begun() const override { return folder_.is_begun_; }
  bool is_released() const override { return folder_.is_released; }
  Disk& state() override { return folder_.disk; }
  bool has(const std::string& name) const override { return folder_.names_.contains(name); }

  Task<> end_release() override {
    folder_.is_released = false;
    co_return;
  }

  Task<> lock() override {
    folder_.is_begun_ = true;
    co_return;
  }

  Task<std::unique_ptr<standby::StandbyDisk>> open(std::string name) override {
    if (!has(name) && !name.starts_with(standby::kStateFolder))
      throw Error(ErrorCode::kNotFound, "cannot open {}", name);
    const auto inode = folder_.find_or_make(name);
    auto file = co_await folder_.disk.open(inode->file);
    co_return std::make_unique<Opened>(folder_, inode, std::move(file));
  }

  Task<> rename(std::string from, std::string to) override {
    co_await sleep_for(100us);
    if (!has(from)) co_return;
    if (has(to)) throw Error(ErrorCode::kExists, "{} is in the way", to);
    folder_.names_[to] = folder_.names_.extract(from).mapped();
    folder_.changed.notify();
    co_await sleep_for(100us);
  }

  Task<> remove(std::string name) override {
    if (has(name)) co_await folder_.disk.remove(folder_.names_.extract(name).mapped()->file);
  }

 private:
  SimFolder& folder_;
};

std::unique_ptr<standby::Folder> SimFolder::attach() { return std::make_unique<Handle>(*this); }

std::shared_ptr<SimFolder::Inode> SimFolder::find_or_make(const std::string& name) {
  auto& inode = names_[name];
  if (!inode) inode = std::make_shared<Inode>(Inode{fmt::format("inode-{}", ++inodes_)});
  return inode;
}

Task<> SimFolder::put(std::string name, Bytes content, bool is_device) {
  const auto inode = find_or_make(name);
  inode->is_device = inode->is_device || is_device;
  ++inode->changes;
  const auto file = co_await disk.open(inode->file);
  co_await file->write_synced(0, Chain(1, content));
}

Task<> SimFolder::change_unseen(std::string name, uint64_t offset, Bytes content) {
  const auto file = co_await disk.open(names_.at(name)->file);
  co_await file->write_synced(offset, Chain(1, content));
}

Task<Bytes> SimFolder::content(std::string name) {
  const auto file = co_await disk.open(names_.at(name)->file);
  co_return co_await file->read(0, file->size());
}

std::vector<std::string> SimFolder::names() const {
  std::vector<std::string> names;
  for (const auto& [name, inode] : names_) names.push_back(name);
  return names;
}

Task<std::optional<standby::Held>> SimFolder::finish() {
  Handle folder(*this);
  standby::StandbyNote note = co_await standby::load_note(folder);
  co_await standby::finish_step(folder, note);
  co_return note.whole_moment();
}

}  // namespace varve::sim
