#include "catalogue/object_set.h"

#include "base/error.h"

namespace varve {

bool ObjectSet::contains(PackId id) const {
  const auto found = serials_.find(id.writer);
  return found != serials_.end() && found->second.contains(id.serial);
}

uint64_t ObjectSet::size() const {
  uint64_t size = 0;
  for (const auto& [writer, serials] : serials_) size += serials.cardinality();
  return size;
}

ObjectSet& ObjectSet::operator+=(const ObjectSet& other) {
  for (const auto& [writer, serials] : other.serials_) serials_[writer] |= serials;
  return *this;
}

ObjectSet& ObjectSet::operator-=(const ObjectSet& other) {
  for (const auto& [writer, serials] : other.serials_) {
    const auto found = serials_.find(writer);
    if (found != serials_.end() && (found->second -= serials).isEmpty()) serials_.erase(found);
  }
  return *this;
}

std::vector<uint64_t> ObjectSet::writers() const {
  std::vector<uint64_t> writers;
  writers.reserve(serials_.size());
  for (const auto& [writer, serials] : serials_) writers.push_back(writer);
  return writers;
}

std::vector<PackId> ObjectSet::of_writer(uint64_t writer) const {
  std::vector<PackId> ids;
  for (const uint32_t serial : serials_.at(writer)) ids.push_back({writer, serial});
  return ids;
}

Bytes ObjectSet::encode_writer(uint64_t writer) const {
  Roaring serials = serials_.at(writer);
  serials.runOptimize();
  std::string encoded(serials.getSizeInBytes(), '\0');
  serials.write(encoded.data());
  return Bytes(std::move(encoded));
}

void ObjectSet::add_encoded(uint64_t writer, const Bytes& encoded) {
  try {
    serials_[writer] |= Roaring::readSafe(encoded.text().data(), encoded.size());
  } catch (const std::runtime_error&) {
    throw Error(ErrorCode::kDamaged, "a set of objects is malformed");
  }
}

}  // namespace varve
