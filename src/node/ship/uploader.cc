#include "node/ship/uploader.h"

#include <spdlog/spdlog.h>

#include "stored/pack/pack_file.h"

namespace varve {

Uploader::Uploader(Bucket bucket, Tenancy& tenancy, Uplink& uplink, ObjectIds& ids, uint64_t max_bytes,
                   std::function<void(PackId)> on_stored)
    : bucket_(bucket),
      tenancy_(tenancy),
      uplink_(uplink),
      ids_(ids),
      max_bytes_(max_bytes),
      on_stored_(std::move(on_stored)) {}

PackId Uploader::next_pack() {
  const PackId pack = ids_.draw();
  unstored_.insert(pack);
  return pack;
}

Uploader::Hold Uploader::hold() {
  first_open();
  auto hold = std::make_shared<const PackId>(ids_.next());
  holds_.push_back(hold);
  return hold;
}

PackId Uploader::first_open() {
  while (!holds_.empty() && holds_.front().expired()) holds_.pop_front();
  return holds_.empty() ? ids_.next() : *holds_.front().lock();
}

bool Uploader::has_room(uint64_t reducing) const {
  const uint64_t bytes = under_way(reducing);
  return bytes <= max_bytes_ && uplink_.has_room(bytes);
}

void Uploader::upload(NewPack pack) { tasks_.spawn(send(std::move(pack))); }

void Uploader::drop(PackId pack) {
  unstored_.erase(pack);
  on_stored_(pack);
}

Task<> Uploader::send(NewPack pack) {
  const uint64_t size = size_of(pack.content);
  pending_bytes_ += size;
  Instant began;
  uint64_t sent_before = 0;
  while (true) {
    try {
      if (!is_confirmed_) co_await tenancy_.confirm();
      is_confirmed_ = true;
      const bool is_ours = co_await ids_.may_store(pack_key(pack.id), pack.content);
      began = now();
      sent_before = sent_bytes_;
      // If it is not, the commits that wait for it are refused, and made again.
      if (is_ours) co_await bucket_.store.put(pack_key(pack.id), pack.content, Urgency::kData);
      break;
    } catch (const Error& error) {
      if (trouble_.empty()) spdlog::warn("uploading a pack: {}", error.what());
      trouble_ = error.what();
    }
    co_await sleep_for(250ms);
  }
  trouble_.clear();
  pending_bytes_ -= size;
  sent_bytes_ += size;
  uplink_.uploaded(size, sent_bytes_ - sent_before, now() - began);
  unstored_.erase(pack.id);
  on_stored_(pack.id);
}

}  // namespace varve
