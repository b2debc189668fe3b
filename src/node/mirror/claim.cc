#include "node/mirror/claim.h"

#include <spdlog/spdlog.h>

#include "clients/s3/fit_store.h"
#include "node/catalogue/stamps.h"
#include "node/collect/roll_call.h"
#include "stored/catalogue/envelope.h"
#include "stored/catalogue/skipping.h"

namespace varve::mirror {
namespace {

[[noreturn]] void refuse(std::string_view why) { throw Error(ErrorCode::kFenced, "{}", why); }

constexpr std::string_view kKeptByAnother =
    "another `varve mirror` is keeping the target: stop that one first";

}  // namespace

Task<> prune(Bucket bucket, Series series, uint64_t newest) {
  std::vector<std::string> keys;
  for (ListedObject& object : co_await bucket.store.list(series.folder())) {
    if (series.is_superseded(object.key, newest)) keys.push_back(std::move(object.key));
  }
  if (!keys.empty()) co_await bucket.store.remove(std::move(keys));
}

Task<> Claim::take() {
  const auto stored = (co_await series_.survey()).readable;
  if (stored) {
    sequence_ = stored->sequence;
    note_ = decode<MirrorNote>(stored->content);
    co_await require_no_cluster();
  } else if (co_await to_.store.get(label_key(0), Urgency::kMetadata) ||
             !(co_await to_.store.list("")).empty()) {
    refuse(
        "the target holds objects, and is no mirror of this history, so nothing was changed: check that the "
        "two buckets are not swapped, or give an empty bucket or prefix");
  } else {
    note_.id = self_;
  }
  try {
    co_await check_first_bucket();
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kFenced || note_.owners.empty()) throw;
  }
  co_await require_fit_store(to_.store);  // No cluster could ever use it.
  if (note_.keeper != 0 && note_.keeper != self_) {
    spdlog::info("asking whether another mirror is keeping the target");
    if (co_await is_owner_alive(to_.store, self_, 0)) refuse(kKeptByAnother);
  }
  MirrorNote ours = note_;
  ours.keeper = self_;
  // A note of the last keeper may still be on its way, with the next number.
  sequence_ = std::max(sequence_, (co_await series_.survey()).highest) + (stored ? 1 : 0);
  co_await publish_skipping(to_, series_, stored ? stored->sequence : 0, ++sequence_, encode(ours));
  note_ = std::move(ours);
  if (answering_.size() == 0)
    answering_.spawn(repeat("looking for a roll call", 2s, [this] { return answer_roll_call(); }));
  if (has_checked_first_bucket_) co_await copy_labels();
}

Task<> Claim::check_first_bucket() {
  if (has_checked_first_bucket_) co_return;
  if (sequence_ > 0 && (co_await read_mirror_note(from_)).value_or(MirrorNote{}).id == note_.id)
    refuse("--from-store and --to name the same bucket");
  if ((co_await read_owners()).empty())
    throw Error(ErrorCode::kFailed, "the first bucket holds no Varve history, so there is nothing to mirror");
  has_checked_first_bucket_ = true;
}

// Those of the note, and any more that the first bucket has.
Task<std::map<uint32_t, uint64_t>> Claim::read_owners() {
  std::map<uint32_t, uint64_t> owners = note_.owners;
  const uint64_t known =
      owners.empty() ? (co_await read_roster(from_)).sequence / kEraLength : owners.rbegin()->first;
  for (uint32_t era = 0;; ++era) {
    const auto label = co_await read_label(from_, era);
    if (!label && era > known) co_return owners;
    if (label && owners.try_emplace(era, label->cluster).first->second != label->cluster)
      refuse("the target is another cluster's mirror: give an empty bucket or prefix");
  }
}

// The note comes first, so any label beyond it is an adopter's.
Task<> Claim::copy_labels() {
  co_await check_first_bucket();
  const auto owners = co_await read_owners();
  co_await confirm();
  if (owners != note_.owners) co_await change([&](MirrorNote& note) { note.owners = owners; });
  // Also for the eras whose labels are lost, since an adopter stops at the first that is missing.
  for (uint32_t era = 0; owners.lower_bound(era) != owners.end(); ++era) {
    if (!co_await find_label(to_, label_key(era)))
      co_await write_label(to_, era, {owners.lower_bound(era)->second});
  }
}

Task<> Claim::require_no_cluster() {
  if (note_.owners.empty()) co_return;
  const uint32_t era = note_.owners.rbegin()->first;
  const Label ours{note_.owners.rbegin()->second};
  co_await parallel_for(3, 3, [&](size_t part) -> Task<> {
    bool is_taken = false;
    if (part == 0)
      is_taken = (co_await to_.store.get(std::string(kMovedKey), Urgency::kMetadata)).has_value();
    if (part == 1) is_taken = (co_await to_.store.get(label_key(era + 1), Urgency::kMetadata)).has_value();
    if (part == 2)
      is_taken = (co_await find_label(to_, label_key(era))).value_or(ours).cluster != ours.cluster;
    if (is_taken && era == note_.owners.rbegin()->first)
      refuse(
          "a cluster has moved onto the target, so it is a mirror no more: mirror it to an empty bucket or "
          "prefix");
  });
}

// A later note takes away the copy of ours. It may be one of our own, whose upload seemed to fail.
Task<> Claim::require_no_successor() {
  const std::string key = series_.copy_key_of(sequence_);
  try {
    const auto copy = co_await to_.store.get(key, Urgency::kMetadata);
    if (copy && decode<MirrorNote>(unwrap(to_.key, key, *copy)).keeper == self_) co_return;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
  }
  const auto newest = (co_await series_.survey()).readable;
  if (!newest)
    refuse("the target has lost the mirror's note: it was emptied, or its address leads elsewhere");
  if (decode<MirrorNote>(newest->content).keeper != self_) refuse(kKeptByAnother);
  sequence_ = std::max(sequence_, newest->sequence);
}

Task<> Claim::confirm() {
  co_await parallel_for(
      2, 2, [&](size_t part) { return part == 0 ? require_no_cluster() : require_no_successor(); });
}

Task<> Claim::change(std::function<void(MirrorNote&)> edit) {
  const auto alone = co_await saving_.acquire();
  co_await confirm();
  MirrorNote next = note_;
  edit(next);
  const uint64_t last = sequence_;
  co_await publish_skipping(to_, series_, last, last + 1, encode(next));
  sequence_ = last + 1;
  note_ = std::move(next);
}

Task<> Claim::prune_notes() { return prune(to_, series_, sequence_); }

Task<> Claim::release() {
  answering_.cancel();
  if (note_.keeper == self_) co_await change([](MirrorNote& note) { note.keeper = 0; });
}

// As a cluster does, so that neither a second mirror nor a rehearsed `varve adopt` takes the bucket.
Task<> Claim::answer_roll_call() {
  const auto question = co_await to_.store.get(kQuestionKey, Urgency::kMetadata);
  if (!question || *question == answered_) co_return;
  co_await to_.store.put(kAnswerKey, {*question}, Urgency::kMetadata);
  answered_ = *question;
}

}  // namespace varve::mirror
