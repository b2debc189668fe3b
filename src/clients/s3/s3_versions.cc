// S3Store's calls about versions and their locks.

#include <curl/curl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>

#include "base/util/units.h"
#include "clients/s3/object_signature.h"
#include "clients/s3/s3_session.h"
#include "clients/s3/s3_xml.h"
#include "clients/s3/signature.h"

namespace varve {
namespace {

constexpr Duration kDay = 24h;

// By which the date in a store's answers may lead that of its versions.
constexpr Duration kDateError = 1min;

// Each probe stays in the bucket until its lock ends.
constexpr Duration kProbeLocksEvery = 1h;

std::string new_probe() { return fmt::format("doctor/{:016x}", runtime().random()); }

// SeaweedFS dates a version anew whenever its lock is set, or a later one takes its place. But its id begins
// with the nanosecond of its writing, which newer releases count down from the largest number.
Timestamp date_on_seaweedfs(std::string_view id, Timestamp stated) {
  constexpr size_t kDigits = 16;
  const std::string_view digits = id.substr(0, kDigits);
  int64_t count = 0;
  if (id.size() != 2 * kDigits ||
      std::from_chars(digits.begin(), digits.end(), count, 16).ptr != digits.end() || count <= 0)
    return stated;
  return Timestamp(Duration(std::min(count, INT64_MAX - count)));
}

}  // namespace

Task<> S3Store::list_versions(std::string prefix, Urgency urgency, TakeHistories take) {
  std::vector<KeyHistory> whole;
  std::map<std::string, std::vector<ObjectVersion>> open;
  const auto close = [&](size_t but) {
    while (open.size() > but) {
      auto key = open.extract(open.begin());
      // Some stores list all of a page's markers apart from its versions. The current one is first already.
      std::stable_sort(key.mapped().begin() + 1, key.mapped().end(),
                       [](const auto& first, const auto& second) { return first.written > second.written; });
      whole.push_back({std::move(key.key()), std::move(key.mapped())});
    }
  };
  const auto read_page = [&](pugi::xml_node page) {
    for (const pugi::xml_node entry : page.children()) {
      const std::string_view kind = entry.name();
      const std::string key = entry.child_value("Key");
      if ((kind != "Version" && kind != "DeleteMarker") || !key.starts_with(session_->prefix())) continue;
      std::vector<ObjectVersion>& versions = open[key.substr(session_->prefix().size())];
      ObjectVersion version{entry.child_value("VersionId"), parse_time(entry.child_value("LastModified")),
                            entry.child("Size").text().as_ullong(), kind == "DeleteMarker"};
      if (session_->is_seaweedfs()) version.written = date_on_seaweedfs(version.id, version.written);
      versions.insert(entry.child("IsLatest").text().as_bool() ? versions.begin() : versions.end(),
                      std::move(version));
    }
    close(page.child("IsTruncated").text().as_bool() ? 1 : 0);
  };
  co_await read_pages(
      kVersionListing,
      {.query = {{"prefix", session_->prefix() + prefix}, {"versions", ""}}, .urgency = urgency}, read_page,
      [&] { return take(std::exchange(whole, {})); });
}

// MinIO leaves `a/b` out of its listings while there is an object `a`.
Task<std::optional<ObjectVersion>> S3Store::find_unlisted(std::string key) {
  std::optional<ObjectVersion> shown;
  bool is_empty = false;
  S3Call call{.key = session_->prefix() + key,
              .headers = {{"range", "bytes=0-0"}},
              .expected_errors = {"NoSuchKey", "InvalidRange"},
              .answer = S3Call::Answer::kObject};
  call.accept = [&](const HttpResponse& response, const std::string& error) {
    is_empty = error == "InvalidRange";
    const std::string id = response.header("x-amz-version-id");
    if (response.header("x-amz-delete-marker") == "true" && !id.empty()) shown = {id, time(), 0, true};
    if (!error.empty()) return;
    const time_t date = curl_getdate(response.header("last-modified").c_str(), nullptr);
    shown = {id, date > 0 && date < UINT32_MAX ? Timestamp(std::chrono::seconds(date)) : time()};
    if (session_->is_seaweedfs()) shown->written = date_on_seaweedfs(shown->id, shown->written);
  };
  co_await session_->call(call);
  call.headers.clear();
  if (is_empty) co_await session_->call(call);
  co_return shown;
}

// Empty if it has none, or is gone.
Task<std::string> S3Store::read_signature(VersionName version) {
  std::string signature;
  bool is_empty = false;
  S3Call call{.key = session_->prefix() + version.key,
              .headers = {{"range", "bytes=0-0"}},
              .expected_errors = {"NoSuchKey", "NoSuchVersion", "InvalidRange"},
              .answer = S3Call::Answer::kObject};
  if (!version.id.empty()) call.query["versionId"] = version.id;
  call.accept = [&](const HttpResponse& response, const std::string& error) {
    is_empty = error == "InvalidRange";
    signature = response.header(kSignatureHeader);
  };
  co_await session_->read(call);
  call.headers.clear();
  if (is_empty) co_await session_->read(call);
  co_return signature;
}

Task<bool> S3Store::is_signed(VersionName version, Timestamp time, bool with_content) {
  if (!session_->signing_key()) co_return true;
  const auto object = open_signature(*session_->signing_key(), version.key, co_await read_signature(version));
  if (object && object->not_before - kDateError > time) co_return false;
  bool is_ours = object.has_value();
  if (is_ours && with_content) {
    const Chain content = {(co_await read(version, {}, Urgency::kData)).value_or(Bytes())};
    is_ours = co_await sha256_of(content) == object->sha256;
  }
  if (!is_ours && !std::exchange(has_met_unsigned_, true)) {
    spdlog::warn(
        "versions that are not signed are passed over, such as one of {}. They are forged or damaged, unless "
        "a node lacked store.signing_key, or a copy of the bucket dropped its metadata: then read it with a "
        "kit that lacks that key too",
        version.key);
  }
  co_return is_ours;
}

// GetBucketVersioning would take one more right. Without versioning, or while it is suspended, a new object
// has no id, or "null".
Task<bool> S3Store::keeps_versions() {
  const std::string key = new_probe();
  std::string id;
  co_await session_->call({.method = "PUT",
                           .key = session_->prefix() + key,
                           .is_new_version = true,
                           .answer = S3Call::Answer::kStored,
                           .accept = [&](const HttpResponse& response, const std::string& /*error*/) {
                             id = response.header("x-amz-version-id");
                           }});
  const bool is_kept = !id.empty() && id != "null" && co_await outlives_overwriting({key, id});
  co_await remove(std::vector(1, key));
  co_return is_kept;
}

// R2 gives each upload an id, but keeps no versions. Keys that may not read a version must go by its id.
Task<bool> S3Store::outlives_overwriting(VersionName empty) {
  co_await put(empty.key, {Bytes(std::string("later"))}, Urgency::kMetadata);
  bool is_kept = false;
  co_await session_->call(
      {.key = session_->prefix() + empty.key,
       .query = {{"versionId", empty.id}},
       .expected_errors = {"AccessDenied", "NoSuchKey", "NoSuchVersion", "NotImplemented", "InvalidArgument"},
       .answer = S3Call::Answer::kObject,
       .accept = [&](const HttpResponse& response, const std::string& error) {
         is_kept = error.empty() ? response.body.empty() : error == "AccessDenied";
       }});
  co_return is_kept;
}

Task<> S3Store::hide(std::vector<std::string> keys) {
  std::vector<VersionName> objects;
  for (std::string& key : keys) objects.push_back({std::move(key)});
  co_await remove_all(std::move(objects), false);
}

Task<std::vector<VersionName>> S3Store::erase(std::vector<VersionName> versions) {
  co_return (co_await remove_all(std::move(versions), true)).kept;
}

// SeaweedFS copies a version onto its own key only if the metadata is replaced.
Task<> S3Store::repeat_version(VersionName version) {
  const std::string key = session_->prefix() + version.key;
  const std::string source =
      fmt::format("/{}/{}?versionId={}", session_->bucket(), uri_encode(key, "/"), uri_encode(version.id));
  HttpHeaders headers = {{"x-amz-copy-source", source}, {"x-amz-metadata-directive", "REPLACE"}};
  if (session_->signing_key()) {
    const std::string signature = co_await read_signature(version);
    if (!signature.empty()) headers[kSignatureHeader] = signature;
  }
  co_await session_->call({.method = "PUT",
                           .key = key,
                           .headers = std::move(headers),
                           .urgency = Urgency::kData,
                           .is_new_version = true,
                           .accept = [](const HttpResponse& response, const std::string& /*error*/) {
                             pugi::xml_document document;
                             parse_xml(document, response, "CopyObjectResult");
                           }});
}

Task<std::optional<LockRule>> S3Store::lock_rule() {
  std::optional<LockRule> rule;
  bool is_denied = false;
  const auto accept = [&](const HttpResponse& response, const std::string& error) {
    is_denied = error == "AccessDenied";
    if (!error.empty()) return;
    // A store that does not know the call lists the bucket.
    pugi::xml_document document;
    document.load_buffer(response.body.data(), response.body.size());
    if (!document.child("ListBucketResult")) parse_xml(document, response, "ObjectLockConfiguration");
    const pugi::xml_node usual =
        document.first_element_by_path("ObjectLockConfiguration/Rule/DefaultRetention");
    const int days = usual.child("Days").text().as_int() + (365 * usual.child("Years").text().as_int());
    if (days > 0) rule = {days * kDay, usual.child_value("Mode") == lock_mode(true)};
  };
  if (session_->lock_period() > 0s) {
    rule = {session_->lock_period()};
  } else {
    co_await session_->call(
        {.query = {{"object-lock", ""}},
         .expected_errors = {"ObjectLockConfigurationNotFoundError", "ObjectLockConfigurationNotFound",
                             "NotImplemented", "AccessDenied", "InvalidRequest", "MethodNotAllowed"},
         .accept = accept});
  }
  // Only a bucket that keeps versions can have a lock.
  if (is_denied && !keeps_versions_) keeps_versions_ = co_await keeps_versions();
  if (is_denied && keeps_versions_) {
    if (!probed_at_ || now() > *probed_at_ + kProbeLocksEvery) {
      probed_rule_ = co_await lock_of_new_object();
      probed_at_ = now();
    }
    rule = probed_rule_;
    if (!rule) {
      throw Error(ErrorCode::kDenied,
                  "the keys may not ask whether the bucket has Object Lock, and a new object shows no lock: "
                  "allow s3:GetBucketObjectLockConfiguration, or set store.lock");
    }
  }
  is_locked_ = rule.has_value();
  co_return rule;
}

// A default retention is in whole days. Keys without s3:GetObjectRetention are shown no lock.
Task<std::optional<LockRule>> S3Store::lock_of_new_object() {
  const std::string key = new_probe();
  co_await put(key, {}, Urgency::kMetadata);
  std::string until;
  std::string mode;
  co_await session_->call({.key = session_->prefix() + key,
                           .answer = S3Call::Answer::kObject,
                           .accept = [&](const HttpResponse& response, const std::string& /*error*/) {
                             until = response.header("x-amz-object-lock-retain-until-date");
                             mode = response.header("x-amz-object-lock-mode");
                           }});
  const auto days = round<std::chrono::days>(until.empty() ? 0s : parse_time(until) - time());
  if (days <= 0s) {
    co_await remove(std::vector(1, key));
    co_return std::nullopt;
  }
  co_await hide(std::vector(1, key));
  co_return LockRule{days, mode == lock_mode(true)};
}

Task<bool> S3Store::is_locked(std::string key) {
  std::string until;
  co_await session_->call({.key = session_->prefix() + key,
                           .expected_errors = {"NoSuchKey"},
                           .answer = S3Call::Answer::kObject,
                           .accept = [&](const HttpResponse& response, const std::string& /*error*/) {
                             until = response.header("x-amz-object-lock-retain-until-date");
                           }});
  co_return !until.empty() && parse_time(until) > time();
}

Task<> S3Store::set_retention(VersionName version, Timestamp until, bool is_governance) {
  pugi::xml_document request;
  pugi::xml_node retention = request.append_child("Retention");
  retention.append_attribute("xmlns") = "http://s3.amazonaws.com/doc/2006-03-01/";
  retention.append_child("Mode").text() = lock_mode(is_governance).c_str();
  retention.append_child("RetainUntilDate").text() = lock_date(until).c_str();
  const Chain body = {print_xml(request)};
  const std::string digest = co_await md5_of(body);
  co_await session_->call({.method = "PUT",
                           .key = session_->prefix() + version.key,
                           .query = {{"retention", ""}, {"versionId", version.id}},
                           .headers = {{"content-md5", digest}},
                           .body = body,
                           .urgency = Urgency::kData,
                           .expected_errors = {"NoSuchKey", "NoSuchVersion"},
                           .answer = S3Call::Answer::kEmpty});
}

// A store refuses to shorten a lock or to change its mode, and it says that as it says much else.
Task<> S3Store::lock(VersionName version, Timestamp until, bool is_governance) {
  std::exception_ptr refusal;
  try {
    co_return co_await set_retention(version, until, is_governance);
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kUnavailable) throw;
    refusal = std::current_exception();
  }
  std::optional<std::pair<Timestamp, bool>> present;
  co_await session_->call(
      {.key = session_->prefix() + version.key,
       .query = {{"retention", ""}, {"versionId", version.id}},
       .urgency = Urgency::kData,
       .expected_errors = {"NoSuchObjectLockConfiguration", "AccessDenied", "InvalidRequest"},
       .accept = [&](const HttpResponse& response, const std::string& error) {
         if (!error.empty()) return;
         pugi::xml_document document;
         const pugi::xml_node retention = parse_xml(document, response, "Retention");
         present = {parse_time(retention.child_value("RetainUntilDate")),
                    retention.child_value("Mode") == lock_mode(true)};
       }});
  if (present && present->first >= until) co_return;
  if (!present || present->second == is_governance) std::rethrow_exception(refusal);
  co_await set_retention(std::move(version), until, present->second);
}

Timestamp S3Store::time() const { return session_->time(); }

std::optional<StoreDate> S3Store::last_date() const { return session_->last_date(); }

}  // namespace varve
