#include "history/reading_store.h"

namespace varve {
namespace {

using Part = ReadObjectRequest::Part;

Error read_only() { return {ErrorCode::kDenied, "the store can only be read this way"}; }

}  // namespace

Task<std::optional<Bytes>> read_object(ObjectStore& store, ReadObjectRequest request) {
  if (request.part == Part::kRange)
    return store.get_range(std::move(request.key), {request.offset, request.length}, request.urgency);
  if (request.part == Part::kTail)
    return store.get_tail(std::move(request.key), request.length, request.urgency);
  return store.get(std::move(request.key), request.urgency);
}

Task<std::optional<Bytes>> ReadingStore::get(std::string key, Urgency urgency) {
  return read({.key = std::move(key), .urgency = urgency});
}

Task<std::optional<Bytes>> ReadingStore::get_range(std::string key, Range range, Urgency urgency) {
  return read({std::move(key), Part::kRange, range.offset, range.length, urgency});
}

Task<std::optional<Bytes>> ReadingStore::get_tail(std::string key, uint64_t length, Urgency urgency) {
  return read({std::move(key), Part::kTail, 0, length, urgency});
}

Task<> ReadingStore::put(std::string /*key*/, Chain /*content*/, Urgency /*urgency*/) { throw read_only(); }
Task<> ReadingStore::remove(std::vector<std::string> /*keys*/) { throw read_only(); }
Task<std::vector<ListedObject>> ReadingStore::list(std::string /*prefix*/) { throw read_only(); }

}  // namespace varve
