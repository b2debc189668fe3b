#include "lab/store/operations.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <charconv>
#include <regex>

#include "lab/store/xml.h"

namespace varve::lab {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void refuse_as_not_implemented() {
  throw S3Error(501, "NotImplemented", "The lab's store does not have this operation or header.");
}

struct Range {
  uint64_t offset;
  uint64_t length;
};

// Like S3, this ignores a header that is malformed or asks for several ranges.
std::optional<Range> parse_range(const std::string& header, uint64_t size) {
  static const std::regex kPattern(R"(bytes=(\d{0,18})-(\d{0,18}))");
  std::smatch match;
  if (header == "bytes=-" || !std::regex_match(header, match, kPattern)) return std::nullopt;
  uint64_t first = 0;
  uint64_t end = size;
  if (match.length(1) == 0) {
    first = size - std::min(size, parse_number(match.str(2)));
  } else {
    first = parse_number(match.str(1));
    if (match.length(2) != 0) {
      const uint64_t last = parse_number(match.str(2));
      if (last < first) return std::nullopt;
      end = std::min(size, last + 1);
    }
  }
  if (first >= size) throw S3Error(416, "InvalidRange", "The range starts past the object's end.");
  return Range{first, end - first};
}

void get_object(const Operation& operation) {
  Exchange& exchange = operation.exchange;
  auto object = ObjectFiles::open(operation.files.object_path(exchange.bucket(), exchange.key()));
  if (!object && operation.dials.forbid_list) throw S3Error(403, "AccessDenied", "Access denied.");
  if (!object) throw S3Error(404, "NoSuchKey", "The key does not exist.");
  const ObjectInfo& info = object->info;
  Headers headers = {{"ETag", info.etag},
                     {"Accept-Ranges", "bytes"},
                     {"Content-Type", "application/octet-stream"},
                     {"Last-Modified", http_date(info.modified)}};
  headers.merge(object->metadata());
  if (const auto range = parse_range(exchange.headers()["range"], info.size)) {
    headers["Content-Range"] =
        fmt::format("bytes {}-{}/{}", range->offset, range->offset + range->length - 1, info.size);
    exchange.reply_with_file(206, headers, object->file, range->offset, range->length);
  } else {
    exchange.reply_with_file(200, headers, object->file, 0, info.size);
  }
}

void put_object(const Operation& operation) {
  Exchange& exchange = operation.exchange;
  Draft draft = operation.files.new_draft();
  exchange.read_body([&](std::string_view piece) { draft.append(piece); });
  for (const auto& field : exchange.headers()) {
    const std::string name = boost::to_lower_copy(std::string(field.name_string()));
    if (name.starts_with("x-amz-meta-")) draft.set_metadata(name, field.value());
  }
  exchange.reply(200, {{"ETag", operation.index.put(exchange.bucket(), exchange.key(), draft).etag}});
}

void delete_objects(const Operation& operation) {
  Exchange& exchange = operation.exchange;
  const bool has_digest = std::ranges::any_of(exchange.headers(), [](const auto& field) {
    return field.name() == boost::beast::http::field::content_md5 ||
           boost::beast::iequals(field.name_string().substr(0, 15), "x-amz-checksum-");
  });
  if (!has_digest) throw S3Error(400, "InvalidRequest", "DeleteObjects needs Content-MD5.");
  const pugi::xml_document request = read_xml_body(exchange);
  const pugi::xpath_node_set keys = request.select_nodes("/Delete/Object/Key");
  if (keys.empty() || keys.size() > 1000) throw S3Error(400, "MalformedXML", "Name from 1 to 1000 keys.");
  const bool quiet = request.child("Delete").child("Quiet").text().as_bool();

  XmlReply reply("DeleteResult");
  for (size_t i = 0; i < keys.size(); ++i) {
    const std::string key = keys[i].node().child_value();
    if (operation.partial && i % 2 == 0) {
      reply.root().child("Error").add("Key", key).add("Code", "InternalError").add("Message", "Try again.");
      continue;
    }
    operation.index.remove(exchange.bucket(), key);
    if (!quiet) reply.root().child("Deleted").add("Key", key);
  }
  reply.send(exchange);
}

void list_buckets(const Operation& operation) {
  XmlReply reply("ListAllMyBucketsResult");
  Element buckets = reply.root().child("Buckets");
  for (const std::string& name : operation.files.buckets()) {
    const ObjectInfo folder = ObjectFiles::describe(operation.files.bucket_path(name)).value_or(ObjectInfo{});
    buckets.child("Bucket").add("Name", name).add_time("CreationDate", folder.modified);
  }
  reply.send(operation.exchange);
}

void delete_bucket(const Operation& operation) {
  const std::string& bucket = operation.exchange.bucket();
  if (!operation.files.list(bucket, "").empty())
    throw S3Error(409, "BucketNotEmpty", "The bucket has objects.");
  fs::remove_all(operation.files.bucket_path(bucket));
  fs::remove_all(operation.files.uploads_path(bucket));
  operation.exchange.reply(204);
}

void perform_on_bucket(const Operation& operation) {
  Exchange& exchange = operation.exchange;
  const auto is = [&](std::string_view method, const char* parameter) {
    return exchange.method() == method && exchange.query().contains(parameter);
  };
  if (is("POST", "delete")) return delete_objects(operation);
  if (is("GET", "location")) return XmlReply("LocationConstraint").send(exchange);
  if (is("GET", "versioning")) return XmlReply("VersioningConfiguration").send(exchange);
  if (exchange.method() == "DELETE" && exchange.query().empty()) return delete_bucket(operation);
  if (exchange.method() != "GET" && exchange.method() != "HEAD") refuse_as_not_implemented();
  if (operation.dials.forbid_list) throw S3Error(403, "AccessDenied", "This key may not list the bucket.");
  if (exchange.method() == "HEAD") return exchange.reply(200);
  if (is("GET", "uploads")) return list_multipart_uploads(operation);
  list_objects(operation);
}

void perform_on_object(const Operation& operation) {
  Exchange& exchange = operation.exchange;
  const std::string_view method = exchange.method();
  const bool may_copy = operation.dials.part_copies && exchange.query().contains("uploadId");
  if (exchange.headers().count("x-amz-copy-source") != 0 && !may_copy) refuse_as_not_implemented();
  if (exchange.query().contains("uploadId")) return continue_multipart_upload(operation);
  if (method == "POST" && exchange.query().contains("uploads")) return create_multipart_upload(operation);
  if (exchange.query().size() > exchange.query().count("x-id")) refuse_as_not_implemented();
  if (method == "GET" || method == "HEAD") return get_object(operation);
  // Some real stores have no conditional writes, and the product must do without them.
  if (exchange.headers().count("if-match") + exchange.headers().count("if-none-match") != 0) {
    refuse_as_not_implemented();
  }
  if (method == "PUT") return put_object(operation);
  if (method != "DELETE") refuse_as_not_implemented();
  operation.index.remove(exchange.bucket(), exchange.key());
  exchange.reply(204);
}

}  // namespace

uint64_t parse_number(std::string_view text) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end())
    throw S3Error(400, "InvalidArgument", "A number is malformed.");
  return number;
}

void perform(const Operation& operation) {
  Exchange& exchange = operation.exchange;
  if (exchange.path() == "/" && exchange.method() == "GET") return list_buckets(operation);
  const fs::path bucket = operation.files.bucket_path(exchange.bucket());
  if (exchange.method() == "PUT" && exchange.key().empty() && exchange.query().empty()) {
    fs::create_directories(bucket);
    return exchange.reply(200, {{"Location", "/" + exchange.bucket()}});
  }
  if (!fs::exists(bucket)) throw S3Error(404, "NoSuchBucket", "The bucket does not exist.");
  if (exchange.key().empty()) return perform_on_bucket(operation);
  perform_on_object(operation);
}

}  // namespace varve::lab
