// The store's disk. An object is a plain file, `objects/BUCKET/KEY+object`, and nothing else records it,
// so a test can damage or remove one with ordinary tools.
#pragma once

#include <boost/beast/core/file.hpp>
#include <chrono>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace varve::lab {

struct ObjectInfo {
  uint64_t size = 0;
  std::chrono::sys_time<std::chrono::nanoseconds> modified;
  std::string etag;  // Quoted, and not an MD5: it has the form that tells clients so.
};

using Listing = std::map<std::string, ObjectInfo>;

struct OpenObject {
  boost::beast::file file;
  ObjectInfo info;

  // Its x-amz-meta headers.
  std::map<std::string, std::string> metadata() const;
};

// A file on its way in. It vanishes unless it is published.
class Draft {
 public:
  explicit Draft(std::filesystem::path path);
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft();

  void append(std::string_view bytes);
  void append(OpenObject& object);
  // As an extended attribute. A file system that has none drops it.
  void set_metadata(const std::string& header, std::string_view value);
  // Atomic and durable.
  ObjectInfo publish_as(const std::filesystem::path& target);

 private:
  std::filesystem::path path_;
  boost::beast::file file_;
  uint64_t size_ = 0;
};

class ObjectFiles {
 public:
  explicit ObjectFiles(std::filesystem::path root);

  // Both throw S3Error for a name that S3 does not allow.
  std::filesystem::path bucket_path(const std::string& bucket) const;
  std::filesystem::path object_path(const std::string& bucket, const std::string& key) const;
  // Holds one folder for each unfinished multipart upload.
  std::filesystem::path uploads_path(const std::string& bucket) const { return root_ / "uploads" / bucket; }

  std::vector<std::string> buckets() const;
  Listing list(const std::string& bucket, const std::string& prefix) const;
  Draft new_draft() const;

  static std::optional<OpenObject> open(const std::filesystem::path& path);
  static std::optional<ObjectInfo> describe(const std::filesystem::path& path);
  // Objects and unfinished uploads. Safe to call while a store is running on `root`.
  static uint64_t stored_bytes(const std::filesystem::path& root);
  static std::string unique_name();

 private:
  std::filesystem::path root_;
};

}  // namespace varve::lab
