// An unfinished upload is a folder that holds its key, in the file `key`, and one file for each part.
#include <boost/algorithm/string/trim.hpp>
#include <fstream>

#include "lab/store/encoding.h"
#include "lab/store/operations.h"
#include "lab/store/xml.h"

namespace varve::lab {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMostParts = 10'000;
constexpr uint64_t kSmallestPart = uint64_t{5} << 20;

std::string key_of(const fs::path& upload) {
  std::ifstream file(upload / "key");
  return {std::istreambuf_iterator<char>(file), {}};
}

std::string unquoted(const std::string& etag) {
  return boost::trim_copy_if(etag, [](char c) { return c == '"'; });
}

// As lazy as a store may be: it repeats a whole object's ETag from its records, and reads only to copy a
// range. It keeps no such part, so the upload cannot be completed.
void copy_part(const Operation& operation) {
  std::string source = percent_decode(std::string(operation.exchange.headers()["x-amz-copy-source"]));
  if (source.starts_with('/')) source.erase(0, 1);
  const size_t slash = source.find('/');
  auto object =
      ObjectFiles::open(operation.files.object_path(source.substr(0, slash), source.substr(slash + 1)));
  if (!object) throw S3Error(404, "NoSuchKey", "The key does not exist.");
  constexpr std::string_view kFromStart = "bytes=0-";
  const std::string range(operation.exchange.headers()["x-amz-copy-source-range"]);
  if (!range.empty() && !range.starts_with(kFromStart))
    throw S3Error(501, "NotImplemented", "The lab's store copies only from an object's start.");
  uint64_t left = range.empty() ? object->info.size : parse_number(range.substr(kFromStart.size())) + 1;
  if (left > object->info.size)
    throw S3Error(400, "InvalidArgument", "The range goes past the object's end.");
  XmlReply reply("CopyPartResult");
  if (left == object->info.size) {
    reply.root().add("ETag", object->info.etag);
    return reply.send(operation.exchange);
  }
  Digest digest(EVP_sha256());
  std::string piece(size_t{256} << 10, '\0');
  boost::system::error_code error;
  while (const size_t size = object->file.read(piece.data(), std::min(left, piece.size()), error)) {
    digest.add({piece.data(), size});
    left -= size;
  }
  if (error) throw S3Error(500, "InternalError", "The store's disk failed: " + error.message());
  reply.root().add("ETag", ObjectFiles::unique_name()).add("ChecksumSHA256", base64(digest.finish()));
  reply.send(operation.exchange);
}

void upload_part(const Operation& operation, const fs::path& upload) {
  const uint64_t number = parse_number(operation.exchange.parameter("partNumber"));
  if (number < 1 || number > kMostParts) throw S3Error(400, "InvalidArgument", "Parts go from 1 to 10000.");
  if (operation.exchange.headers().count("x-amz-copy-source") != 0) return copy_part(operation);
  Draft draft = operation.files.new_draft();
  operation.exchange.read_body([&](std::string_view piece) { draft.append(piece); });
  operation.exchange.reply(200, {{"ETag", draft.publish_as(upload / std::to_string(number)).etag}});
}

void list_parts(const Operation& operation, const fs::path& upload) {
  XmlReply reply("ListPartsResult");
  reply.root().add("Key", operation.exchange.key()).add("IsTruncated", false);
  for (uint64_t number = 1; number <= kMostParts; ++number) {
    if (const auto part = ObjectFiles::describe(upload / std::to_string(number))) {
      reply.root().child("Part").add("PartNumber", number).add("ETag", part->etag).add("Size", part->size);
    }
  }
  reply.send(operation.exchange);
}

void complete(const Operation& operation, const fs::path& upload) {
  Exchange& exchange = operation.exchange;
  const pugi::xml_document request = read_xml_body(exchange);
  Draft draft = operation.files.new_draft();
  uint64_t last_number = 0;
  uint64_t last_size = kSmallestPart;
  for (const pugi::xml_node& named : request.child("CompleteMultipartUpload").children("Part")) {
    const uint64_t number = parse_number(named.child_value("PartNumber"));
    if (number <= last_number) throw S3Error(400, "InvalidPartOrder", "The parts are not in order.");
    if (last_size < kSmallestPart)
      throw S3Error(400, "EntityTooSmall", "Only the last part may be under 5 MiB.");
    auto part = ObjectFiles::open(upload / std::to_string(number));
    if (!part || unquoted(part->info.etag) != unquoted(named.child_value("ETag"))) {
      throw S3Error(400, "InvalidPart", "A part is missing, or has another ETag.");
    }
    draft.append(*part);
    last_number = number;
    last_size = part->info.size;
  }
  if (last_number == 0) throw S3Error(400, "MalformedXML", "Name at least one part.");
  const ObjectInfo info = operation.index.put(exchange.bucket(), exchange.key(), draft);
  fs::remove_all(upload);
  XmlReply reply("CompleteMultipartUploadResult");
  reply.root().add("Bucket", exchange.bucket()).add("Key", exchange.key()).add("ETag", info.etag);
  reply.send(exchange);
}

}  // namespace

void create_multipart_upload(const Operation& operation) {
  Exchange& exchange = operation.exchange;
  const std::string id = ObjectFiles::unique_name();
  Draft key = operation.files.new_draft();
  key.append(exchange.key());
  key.publish_as(operation.files.uploads_path(exchange.bucket()) / id / "key");
  XmlReply reply("InitiateMultipartUploadResult");
  reply.root().add("Bucket", exchange.bucket()).add("Key", exchange.key()).add("UploadId", id);
  reply.send(exchange);
}

void list_multipart_uploads(const Operation& operation) {
  Exchange& exchange = operation.exchange;
  XmlReply reply("ListMultipartUploadsResult");
  reply.root().add("Bucket", exchange.bucket()).add("IsTruncated", false);
  std::error_code none_yet;
  for (const auto& upload :
       fs::directory_iterator(operation.files.uploads_path(exchange.bucket()), none_yet)) {
    const std::string key = key_of(upload);
    const auto started = ObjectFiles::describe(upload.path() / "key");
    if (!started || !key.starts_with(exchange.parameter("prefix"))) continue;
    Element element = reply.root().child("Upload");
    element.add("Key", key)
        .add("UploadId", upload.path().filename().string())
        .add_time("Initiated", started->modified);
  }
  reply.send(exchange);
}

void continue_multipart_upload(const Operation& operation) {
  Exchange& exchange = operation.exchange;
  const fs::path upload =
      operation.files.uploads_path(exchange.bucket()) / percent_encode(exchange.parameter("uploadId"));
  if (key_of(upload) != exchange.key()) throw S3Error(404, "NoSuchUpload", "The upload does not exist.");
  if (exchange.method() == "PUT") return upload_part(operation, upload);
  if (exchange.method() == "POST") return complete(operation, upload);
  if (exchange.method() != "DELETE") return list_parts(operation, upload);
  fs::remove_all(upload);
  exchange.reply(204);
}

}  // namespace varve::lab
