#include "lab/store/object_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <boost/algorithm/string.hpp>
#include <functional>
#include <random>
#include <regex>

#include "lab/store/encoding.h"
#include "lab/store/s3_error.h"

namespace varve::lab {
namespace {

namespace fs = std::filesystem;
using boost::beast::file_mode;

// Escaping leaves no '+' in a key's own text, so these marks cannot collide with it.
constexpr std::string_view kObjectMark = "+object";
constexpr std::string_view kContinuedMark = "+more/";  // A name too long for one folder goes on in the next.
constexpr std::string_view kFolderMark = "+folder/";   // After a name that no folder may have, such as "..".
constexpr std::string_view kAttributes = "user.";
constexpr size_t kLongestName = 200;

std::string key_to_path(std::string_view key) {
  std::string path;
  std::string name;
  for (const char c : percent_encode(key, "/")) {
    if (c == '/') {
      path += name;
      path += name.empty() || name == "." || name == ".." ? kFolderMark : "/";
      name.clear();
    } else if ((name += c).size() == kLongestName) {
      path += std::exchange(name, "");
      path += kContinuedMark;
    }
  }
  return path + name;
}

std::string path_to_key(std::string path) {
  boost::erase_all(path, kContinuedMark);
  boost::replace_all(path, kFolderMark, "/");
  return percent_decode(path.substr(0, path.size() - kObjectMark.size()));
}

ObjectInfo info_of(const struct stat& status) {
  const auto modified =
      std::chrono::seconds(status.st_mtim.tv_sec) + std::chrono::nanoseconds(status.st_mtim.tv_nsec);
  return {static_cast<uint64_t>(status.st_size), decltype(ObjectInfo::modified)(modified),
          fmt::format("\"{:016x}{:016x}-1\"", modified.count(), status.st_ino)};
}

[[noreturn]] void fail_on_disk(const boost::system::error_code& error) {
  throw S3Error(500, "InternalError", "The store's disk failed: " + error.message());
}

void sync_or_fail(int descriptor) {
  if (fsync(descriptor) != 0) fail_on_disk({errno, boost::system::system_category()});
}

// Files and folders may vanish during the walk.
void walk(const fs::path& folder, const std::function<void(const fs::path&, const ObjectInfo&)>& visit) {
  std::error_code gone;
  for (const auto& entry : fs::directory_iterator(folder, gone)) {
    if (entry.is_directory(gone)) {
      walk(entry.path(), visit);
    } else if (const auto info = ObjectFiles::describe(entry.path())) {
      visit(entry.path(), *info);
    }
  }
}

}  // namespace

Draft::Draft(fs::path path) : path_(std::move(path)) {
  boost::system::error_code error;
  file_.open(path_.c_str(), file_mode::write_new, error);
  if (error) fail_on_disk(error);
}

Draft::~Draft() { unlink(path_.c_str()); }

void Draft::append(std::string_view bytes) {
  boost::system::error_code error;
  file_.write(bytes.data(), bytes.size(), error);
  if (error) fail_on_disk(error);
  // A lab's journals share this disk. Flushing a whole pack at once would stall their syncs.
  constexpr uint64_t kStride = uint64_t{256} << 10;
  const uint64_t from = size_ / kStride * kStride;
  size_ += bytes.size();
  if (const uint64_t length = (size_ - from) / kStride * kStride) {
    sync_file_range(file_.native_handle(), static_cast<off_t>(from), static_cast<off_t>(length),
                    SYNC_FILE_RANGE_WRITE);
  }
}

void Draft::append(OpenObject& object) {
  std::string piece(size_t{1} << 20, '\0');
  boost::system::error_code error;
  while (const size_t size = object.file.read(piece.data(), piece.size(), error))
    append({piece.data(), size});
  if (error) fail_on_disk(error);
}

void Draft::set_metadata(const std::string& header, std::string_view value) {
  fsetxattr(file_.native_handle(), (std::string(kAttributes) + header).c_str(), value.data(), value.size(),
            0);
}

std::map<std::string, std::string> OpenObject::metadata() const {
  std::map<std::string, std::string> headers;
  std::array<char, 2048> names{};  // S3's limit for all of an object's metadata.
  std::array<char, 2048> value{};
  const ssize_t end = flistxattr(file.native_handle(), names.data(), names.size());
  for (ssize_t at = 0; at < end;) {
    const std::string name = &names.at(at);
    at += std::ssize(name) + 1;
    const ssize_t size = fgetxattr(file.native_handle(), name.c_str(), value.data(), value.size());
    if (size >= 0 && name.starts_with(kAttributes))
      headers[name.substr(kAttributes.size())].assign(value.data(), size);
  }
  return headers;
}

ObjectInfo Draft::publish_as(const fs::path& target) {
  sync_or_fail(file_.native_handle());
  struct stat status{};
  fstat(file_.native_handle(), &status);
  fs::create_directories(target.parent_path());
  fs::rename(path_, target);
  if (auto folder = ObjectFiles::open(target.parent_path())) sync_or_fail(folder->file.native_handle());
  return info_of(status);
}

ObjectFiles::ObjectFiles(fs::path root) : root_(std::move(root)) {
  fs::remove_all(root_ / "drafts");
  for (const char* folder : {"objects", "uploads", "drafts"}) fs::create_directories(root_ / folder);
}

fs::path ObjectFiles::bucket_path(const std::string& bucket) const {
  static const std::regex kName("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");
  if (!std::regex_match(bucket, kName))
    throw S3Error(400, "InvalidBucketName", "The bucket's name is not valid.");
  return root_ / "objects" / bucket;
}

fs::path ObjectFiles::object_path(const std::string& bucket, const std::string& key) const {
  if (key.size() > 1024) throw S3Error(400, "KeyTooLongError", "A key has at most 1024 bytes.");
  return bucket_path(bucket) / key_to_path(key).append(kObjectMark);
}

std::vector<std::string> ObjectFiles::buckets() const {
  std::vector<std::string> names;
  for (const auto& entry : fs::directory_iterator(root_ / "objects"))
    names.push_back(entry.path().filename());
  std::ranges::sort(names);
  return names;
}

Listing ObjectFiles::list(const std::string& bucket, const std::string& prefix) const {
  const fs::path top = bucket_path(bucket);
  Listing listing;
  walk(object_path(bucket, prefix).parent_path(), [&](const fs::path& path, const ObjectInfo& info) {
    if (!path.native().ends_with(kObjectMark)) return;
    std::string key = path_to_key(path.native().substr(top.native().size() + 1));
    if (key.starts_with(prefix)) listing.emplace(std::move(key), info);
  });
  return listing;
}

Draft ObjectFiles::new_draft() const { return Draft(root_ / "drafts" / unique_name()); }

std::optional<OpenObject> ObjectFiles::open(const fs::path& path) {
  OpenObject object;
  boost::system::error_code error;
  object.file.open(path.c_str(), file_mode::scan, error);
  if (error == boost::system::errc::no_such_file_or_directory) return std::nullopt;
  if (error) fail_on_disk(error);
  struct stat status{};
  fstat(object.file.native_handle(), &status);
  object.info = info_of(status);
  return object;
}

std::optional<ObjectInfo> ObjectFiles::describe(const fs::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return std::nullopt;
  return info_of(status);
}

uint64_t ObjectFiles::stored_bytes(const fs::path& root) {
  uint64_t total = 0;
  for (const char* folder : {"objects", "uploads"}) {
    walk(root / folder, [&](const fs::path&, const ObjectInfo& info) { total += info.size; });
  }
  return total;
}

std::string ObjectFiles::unique_name() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}", random(), random(), random());
}

}  // namespace varve::lab
