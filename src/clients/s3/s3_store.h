// An ObjectStore on any S3-compatible service. Use it on one event loop, and let it outlive its calls.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <pugixml.hpp>
#include <string>

#include "clients/s3/versioned_store.h"

namespace varve {

struct S3Options {
  std::string url;  // http[s]://HOST[:PORT]/BUCKET[/PREFIX]
  std::string region = "us-east-1";
  std::string access_key;
  std::string secret_key;
  std::string session_token;
  std::string credential_process;  // A command that gives those three, if there is no `access_key`.
  std::string ca;                  // PEM. If empty, the system's authorities.
  std::string proxy;               // The environment's proxy variables are ignored.
  std::string proxy_ca;            // PEM. If empty, `ca`.
  // Set for a recovery kit, whose proxy may have been lost with its site. A node never goes around its proxy.
  // See journal/real-networks.md.
  bool may_go_direct = false;
  // Address the bucket as BUCKET.HOST. Off, since that needs a name in DNS for each bucket. Set it for a
  // store that refuses the bucket in the path. It gains nothing else, and has no journal entry.
  bool virtual_host = false;
  // These two ask the store to encrypt each new object, for a bucket whose policy demands that. Unset, since
  // objects are encrypted already, and some stores refuse the request. See journal/store-dialects.md.
  std::string server_side_encryption;
  std::string kms_key;
  Duration patience = 20s;  // A call gives up after failing for this long.
  Duration stall = 10s;     // A request that moves no byte for this long has failed.
  // Each put asks for Object Lock in compliance mode, for this long, so a stolen key cannot erase history.
  // Off, since the bucket must allow it, and garbage is billed until its lock ends: one run held 130 MB for
  // 64 that were visible. Set it against ransomware, unless the bucket's default retention does that already.
  // See journal/object-lock.md.
  Duration lock{};
  bool verify_in_place = true;
  std::optional<std::array<uint8_t, 32>> signing_key;  // See object_signature.h.

  bool takes_keys_from_process() const { return access_key.empty() && !credential_process.empty(); }
};

// Since the start, retries included.
struct StoreTraffic {
  uint64_t uploaded_bytes = 0;
  uint64_t downloaded_bytes = 0;
  uint64_t requests = 0;
  uint64_t retries = 0;
};

struct S3Call;

class S3Store : public ObjectStore, public VersionedStore {
 public:
  // Throws kUsage for a malformed URL. Sends nothing yet.
  explicit S3Store(S3Options options);
  ~S3Store() override;

  Task<> put(std::string key, Chain content, Urgency urgency) override;
  Task<std::optional<Bytes>> get(std::string key, Urgency urgency) override;
  Task<std::optional<Bytes>> get_range(std::string key, Range range, Urgency urgency) override;
  Task<std::optional<Bytes>> get_tail(std::string key, uint64_t length, Urgency urgency) override;
  Task<> remove(std::vector<std::string> keys) override;
  Task<std::vector<ListedObject>> list(std::string prefix) override;
  Task<> put_once(std::string key, Bytes content) override;
  Task<bool> can_put_once() override;
  // All that it returns were on one disk of the store.
  Task<std::vector<ListedObject>> verify_in_place(std::vector<std::string> keys) override;
  Task<LifecycleRules> lifecycle_rules() override;
  std::optional<StoreDate> last_date() const override;

  Task<> list_versions(std::string prefix, Urgency urgency, TakeHistories take) override;
  Task<std::optional<Bytes>> read(VersionName version, ObjectPart part, Urgency urgency) override;
  Task<std::optional<ObjectVersion>> find_unlisted(std::string key) override;
  Task<bool> is_signed(VersionName version, Timestamp time, bool with_content) override;
  Task<bool> keeps_versions() override;
  Task<> hide(std::vector<std::string> keys) override;
  Task<> repeat_version(VersionName version) override;
  Task<std::vector<VersionName>> erase(std::vector<VersionName> versions) override;
  // Once it has found one, remove() only hides. Otherwise that deletes a key's versions too.
  Task<std::optional<LockRule>> lock_rule() override;
  Task<bool> is_locked(std::string key) override;
  Task<> lock(VersionName version, Timestamp until, bool is_governance) override;
  Timestamp time() const override;

  // As remove(), but the store takes none of its requests after `deadline`, by its own clock. That must be
  // under 15 minutes away. Returns false if the store refuses such requests.
  Task<bool> remove_before(std::vector<std::string> keys, Timestamp deadline);

  // As put(), in parts of 5 MiB that are each tried again by themselves. put() does so where uploads are cut.
  Task<> put_in_parts(std::string key, Chain content, Urgency urgency);

  // Does nothing if these credentials own it already.
  Task<> create_bucket();

  // Caps this process's uploads, those under way too. Zero for no cap.
  void set_upload_rate(uint64_t bytes_per_second);

  // Signs with the keys and session token of `fresh` from now on, if they are new and for the same URL.
  // Returns whether it does.
  bool take_keys(const S3Options& fresh);

  StoreTraffic traffic() const;

  // Of the puts that have begun and not ended.
  uint64_t queued_bytes() const { return queued_bytes_; }

 private:
  class Session;

  struct Listing {
    const char* root;
    // Sets the query for the page after this one, and says whether it could.
    bool (*go_on)(pugi::xml_node page, std::map<std::string, std::string>& query);
  };
  static const Listing kVersionListing;
  Task<> read_pages(const Listing& kind, S3Call call, std::function<void(pugi::xml_node)> take,
                    std::function<Task<>()> after_each = {});

  struct Removal {
    std::vector<std::string> hidden;  // The keys that the bucket put a marker on.
    std::vector<VersionName> kept;
    std::optional<Timestamp> deadline;
  };
  // Unless it `may_keep` some, a refusal throws.
  Task<Removal> remove_all(std::vector<VersionName> objects, bool may_keep,
                           std::optional<Timestamp> deadline = {});
  Task<> remove_batch(std::vector<VersionName> objects, bool may_keep, Removal& removal);
  Task<> remove_one(VersionName object, bool may_keep, Removal& removal);
  Task<> remove_keys(std::vector<std::string> keys, std::optional<Timestamp> deadline);
  Task<> remove_versions(std::string key);

  Task<std::string> read_signature(VersionName version);
  Task<> set_retention(VersionName version, Timestamp until, bool is_governance);
  Task<std::optional<LockRule>> lock_of_new_object();
  Task<bool> outlives_overwriting(VersionName empty);

  Task<std::optional<std::string>> begin_upload(std::string full_key,
                                                std::map<std::string, std::string> headers = {});
  Task<bool> finish_upload(std::string full_key, std::string id, std::vector<Chain> parts, Urgency urgency);
  Task<> abort_uploads_older_than(Duration age, std::string full_prefix);
  Task<std::optional<uint64_t>> verify_by_copy(std::string key, std::string upload);

  std::unique_ptr<Session> session_;
  Instant verifies_from_ = Instant::min();  // Later, while the store is known to be unable to.
  bool copies_with_sha256_ = true;
  bool has_begun_upload_ = false;
  Instant tidies_from_ = Instant::min();
  Instant tidies_parts_from_ = Instant::min();
  std::string expiration_;  // What the store said of the last upload, if a rule will expire it.
  uint64_t queued_bytes_ = 0;
  bool is_locked_ = false;
  bool has_met_unsigned_ = false;
  std::optional<LockRule> probed_rule_;
  std::optional<Instant> probed_at_;
  bool keeps_versions_ = false;     // It has been seen to.
  Instant quiet_until_;             // About versions that cannot be deleted.
  bool deletes_in_batches_ = true;  // Until the store says that it lacks DeleteObjects.
};

}  // namespace varve
