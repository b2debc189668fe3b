// Keeps what was last downloaded of packs and timelines in a file of fixed size. A standby reads the same
// segments at each step, and new data is stored as differences from what it has fetched before.
//
// Nothing can be written through it.
#pragma once

#include <deque>

#include "base/io/disk.h"
#include "history/reading_store.h"

namespace varve::standby {

class CachedStore : public ReadingStore {
 public:
  CachedStore(ObjectStore& store, File& file, uint64_t capacity)
      : store_(store), file_(file), capacity_(capacity) {}

  Task<std::vector<ListedObject>> list(std::string prefix) override { return store_.list(std::move(prefix)); }

  // For when something was damaged: the store may have a sound copy by now.
  void clear() { places_.clear(); }

 private:
  using Part = ReadObjectRequest::Part;
  using Name = std::tuple<std::string, Part, uint64_t, uint64_t>;  // As in the request.
  struct Place {
    uint64_t position = 0;  // It counts on past each turn of the file.
    uint64_t length = 0;
    uint64_t sum = 0;
  };

  Task<std::optional<Bytes>> read(ReadObjectRequest request) override;
  Task<std::optional<Bytes>> find(Name name);
  Task<> keep(Name name, Bytes content);

  ObjectStore& store_;
  File& file_;
  uint64_t capacity_;
  uint64_t end_ = 0;
  std::map<Name, Place> places_;
  std::deque<std::pair<uint64_t, Name>> oldest_first_;
};

}  // namespace varve::standby
