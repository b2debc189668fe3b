#include "base/io/paced_disk.h"

#include "base/runtime/runtime.h"

namespace varve {
namespace {

constexpr size_t kPiece = 256 * kKiB;

class PacedFile : public File {
 public:
  PacedFile(std::unique_ptr<File> file, Semaphore& writing) : file_(std::move(file)), writing_(writing) {}

  uint64_t size() const override { return file_->size(); }
  Task<Bytes> read(uint64_t offset, size_t length) override { return file_->read(offset, length); }
  Task<> write(uint64_t offset, Chain content) override { return file_->write(offset, std::move(content)); }
  void write_now(uint64_t offset, Bytes content) override { file_->write_now(offset, std::move(content)); }
  Task<> sync() override { return file_->sync(); }
  Task<> resize(uint64_t size) override { return file_->resize(size); }

  Task<> write_synced(uint64_t offset, Chain content) override {
    for (Bytes rest : content) {
      while (!rest.empty()) {
        const Bytes piece = rest.slice(0, std::min(rest.size(), kPiece));
        const auto turn = co_await writing_.acquire();
        const Instant began = now();
        co_await file_->write_synced(offset, {piece});
        co_await sleep_for(now() - began);
        offset += piece.size();
        rest = rest.slice(piece.size());
      }
    }
  }

 private:
  std::unique_ptr<File> file_;
  Semaphore& writing_;
};

}  // namespace

Task<std::unique_ptr<File>> PacedDisk::open(std::string name) {
  co_return std::make_unique<PacedFile>(co_await disk_.open(std::move(name)), writing_);
}

}  // namespace varve
