#include "node/etcd/bolt_file.h"

#include <cstring>
#include <fstream>
#include <optional>
#include <set>

#include "base/util/bytes.h"
#include "base/util/error.h"

namespace varve {
namespace {

// These are in the machine's order of bytes.
struct PageHead {
  uint64_t id;
  uint16_t kind;
  uint16_t count;
  uint32_t overflow;  // Further pages that belong to it.
};
struct Meta {
  uint32_t magic, version, page_size, flags;
  uint64_t root, sequence, free_list, pages, transaction, checksum;
};
struct Branch {
  uint32_t offset, key_size;
  uint64_t page;
};
struct Leaf {
  uint32_t flags, offset, key_size, value_size;  // The offset counts from this entry.
};
struct BucketHead {
  uint64_t root, sequence;  // With no root, its only page follows.
};

constexpr uint32_t kMagic = 0xED0CDAED;
constexpr uint32_t kVersion = 2;
constexpr uint16_t kBranchPage = 1;
constexpr uint16_t kLeafPage = 2;

void require(bool holds) {
  if (!holds) throw Error(ErrorCode::kDamaged, "its tree is malformed");
}

std::string_view part(std::string_view whole, uint64_t offset, uint64_t size) {
  require(offset <= whole.size() && size <= whole.size() - offset);
  return whole.substr(offset, size);
}

template <class T>
T take(std::string_view whole, uint64_t offset = 0) {
  T value{};
  std::memcpy(&value, as_view(part(whole, offset, sizeof value)).data(), sizeof value);
  return value;
}

uint64_t fnv1a(std::string_view content) {
  uint64_t hash = 0xcbf29ce484222325;
  for (const uint8_t byte : as_view(content)) hash = (hash ^ byte) * 0x100000001b3;
  return hash;
}

class BoltFile {
 public:
  explicit BoltFile(const std::filesystem::path& path) : file_(path, std::ios::binary | std::ios::ate) {
    if (file_) size_ = static_cast<uint64_t>(file_.tellg());
    // The first two pages take turns, and a power cut may have torn either.
    consider_meta(0);
    consider_meta(meta_ ? meta_->page_size : 4 * kKiB);
  }

  void visit_bucket(std::string_view name, const BoltVisitor& visit) {
    if (!meta_) return;
    std::string bucket;
    visit_tree(read_page(meta_->root), [&](std::string_view key, std::string_view value) {
      if (key == name) bucket = value;
    });
    if (bucket.empty()) return;
    const uint64_t root = take<BucketHead>(bucket).root;
    visit_tree(root == 0 ? bucket.substr(sizeof(BucketHead)) : read_page(root), visit);
  }

 private:
  std::string read(uint64_t offset, uint64_t size) {
    require(offset <= size_ && size <= size_ - offset);
    std::string content(size, '\0');
    require(
        file_.seekg(static_cast<std::streamoff>(offset)).read(content.data(), std::ssize(content)).good());
    return content;
  }

  void consider_meta(uint64_t offset) {
    if (offset + sizeof(PageHead) + sizeof(Meta) > size_) return;
    const std::string content = read(offset + sizeof(PageHead), sizeof(Meta));
    const auto meta = take<Meta>(content);
    if (meta.magic == kMagic && meta.version == kVersion &&
        meta.checksum == fnv1a(part(content, 0, offsetof(Meta, checksum))) &&
        (!meta_ || meta.transaction > meta_->transaction))
      meta_ = meta;
  }

  std::string read_page(uint64_t id) {
    require(visited_.insert(id).second);
    const uint64_t page_size = meta_.value().page_size;
    const auto head = take<PageHead>(read(id * page_size, sizeof(PageHead)));
    require(head.id == id);
    return read(id * page_size, (uint64_t{head.overflow} + 1) * page_size);
  }

  void visit_tree(std::string page, const BoltVisitor& visit) {
    for (std::vector<uint64_t> unread;; unread.pop_back()) {
      const auto head = take<PageHead>(page);
      require(head.kind == kBranchPage || head.kind == kLeafPage);
      for (uint64_t index = 0; index < head.count; ++index) {
        const uint64_t entry = sizeof(PageHead) + (index * sizeof(Leaf));
        if (head.kind == kBranchPage) {
          unread.push_back(take<Branch>(page, entry).page);
        } else {
          const auto leaf = take<Leaf>(page, entry);
          visit(part(page, entry + leaf.offset, leaf.key_size),
                part(page, entry + leaf.offset + leaf.key_size, leaf.value_size));
        }
      }
      if (unread.empty()) return;
      page = read_page(unread.back());
    }
  }

  std::ifstream file_;
  uint64_t size_ = 0;
  std::optional<Meta> meta_;
  std::set<uint64_t> visited_;
};

}  // namespace

void visit_bolt_bucket(const std::filesystem::path& file, std::string_view bucket, const BoltVisitor& visit) {
  BoltFile(file).visit_bucket(bucket, visit);
}

}  // namespace varve
