// What multipart uploads can do that plain ones cannot. No object is large enough to need them for its size.
#include "clients/s3/s3_session.h"
#include "clients/s3/s3_xml.h"
#include "clients/s3/signature.h"

namespace varve {
namespace {

S3Call creation_of_upload(std::string key, std::string& id) {
  return {.method = "POST",
          .key = std::move(key),
          .query = {{"uploads", ""}},
          .accept = [&id](const HttpResponse& response, const std::string& /*error*/) {
            pugi::xml_document document;
            id = parse_xml(document, response, "InitiateMultipartUploadResult").child_value("UploadId");
            if (id.empty()) throw Error(ErrorCode::kUnavailable, "the store gave an upload no id");
          }};
}

Bytes list_of_one_part(const std::string& etag) {
  pugi::xml_document document;
  pugi::xml_node part = document.append_child("CompleteMultipartUpload").append_child("Part");
  part.append_child("PartNumber").text() = 1;
  part.append_child("ETag").text() = etag.c_str();
  return print_xml(document);
}

}  // namespace

// The store draws the upload's id, and the request that makes the object names it. Another disk does not know
// that id, and draws a new one if it is given the first request too.
Task<> S3Store::put_once(std::string key, Bytes content) {
  const std::string full_key = session_->prefix() + key;
  std::string id;
  S3Call creation = creation_of_upload(full_key, id);
  creation.is_new_version = true;
  co_await session_->call(std::move(creation));

  std::string etag;
  const Chain body = {std::move(content)};
  const std::string digest = co_await md5_of(body);
  co_await session_->call({.method = "PUT",
                           .key = full_key,
                           .query = {{"partNumber", "1"}, {"uploadId", id}},
                           .headers = {{"content-md5", digest}},
                           .body = body,
                           .expected_errors = {"NoSuchUpload"},
                           .answer = S3Call::Answer::kStored,
                           .accept = [&](const HttpResponse& response, const std::string& error) {
                             if (error.empty()) etag = response.header("etag");
                           }});
  bool is_complete = false;
  if (!etag.empty()) {
    co_await session_->call({.method = "POST",
                             .key = full_key,
                             .query = {{"uploadId", id}},
                             .body = {list_of_one_part(etag)},
                             .expected_errors = {"NoSuchUpload"},
                             .accept = [&](const HttpResponse& response, const std::string& error) {
                               pugi::xml_document document;
                               if (error.empty())
                                 parse_xml(document, response, "CompleteMultipartUploadResult");
                               is_complete = error.empty();
                             }});
  }
  // An upload is also unknown once it has been completed by a try whose answer was lost.
  if (!is_complete && !co_await get(key, Urgency::kMetadata))
    throw Error(ErrorCode::kUnavailable, "the store has forgotten the upload of {}", key);
}

}  // namespace varve
