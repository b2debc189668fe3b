// A host's own copy of a volume: a file, with a page cache that a power cut drops in part.
#pragma once

#include "simulator/truth.h"
#include "splitter/primary.h"
#include "world/world.h"

namespace varve::sim {

class FilePrimary : public splitter::Primary {
 public:
  FilePrimary(World& world, Image content, Duration latency)
      : world_(world), latency_(latency), cached_(content), durable_(std::move(content)) {}

  std::string identity() const override { return "file"; }
  uint64_t size() const override { return cached_.size(); }
  Task<splitter::Stamp> stamp() override { co_return splitter::Stamp{modified_}; }
  Task<Bytes> read(uint64_t offset, size_t length) override;
  Task<std::vector<nbd::Extent>> extents(Range range, size_t at_most) override;
  Task<> apply(std::vector<splitter::Edit> edits) override;
  Task<> sync(bool with_stamp) override;
  Task<> prepare_resize(uint64_t /*size*/) override { co_return; }

  const Image& content() const { return cached_; }
  void power_cut();

 private:
  Task<> take_time() { return sleep_for(world_.between({}, latency_ / 4)); }

  World& world_;
  Duration latency_;
  Image cached_;
  Image durable_;
  Timestamp modified_;
  Timestamp durably_modified_;
  std::deque<Record> unsynced_;
  uint64_t synced_ = 0;  // How many edits have left unsynced_.
};

}  // namespace varve::sim
