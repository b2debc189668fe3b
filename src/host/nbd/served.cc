#include "host/nbd/served.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "clients/s3/object_refused.h"
#include "history/outage.h"
#include "history/patient_store.h"

namespace varve::nbd {
namespace {

// Only time tells a rotten object from a part of the store that is down.
constexpr Duration kPatienceWithRefusal = 2min;

}  // namespace

class Served::Volume : public Export {
 public:
  Volume(Served& served, VolumeId id, uint64_t size, std::unique_ptr<Overlay> overlay)
      : served_(served), id_(id), size_(size), overlay_(std::move(overlay)) {}

  uint64_t size() const override { return size_; }
  bool writable() const override { return overlay_ != nullptr; }

  // A scratch layer's path is new each time.
  std::string description() const override {
    const std::string moment = "as of " + format_time(served_.reader_.moment().mark().time);
    return overlay_ ? fmt::format("{}, with its changes in {:?}", moment,
                                  absolute(overlay_->path()).lexically_normal().string())
                    : moment;
  }

  Task<Bytes> read(uint64_t offset, size_t length) override {
    const auto changed = overlay_ ? overlay_->held(offset, length) : std::vector<Range>();
    const auto original = gaps_between(changed, {offset, length});
    std::map<uint64_t, Bytes> parts;
    // One read of the moment covers all that it shows through the changes.
    if (!original.empty()) {
      const uint64_t first = original.front().offset;
      const Bytes below = co_await from_history(
          [&] { return served_.reader_.read(id_, first, original.back().end() - first); });
      for (const Range& range : original)
        parts[range.offset] = below.slice(range.offset - first, range.length);
    }
    if (!changed.empty()) {
      const uint64_t first = changed.front().offset;
      const Bytes above = co_await noting_failure(overlay_->read({first, changed.back().end() - first}));
      for (const Range& range : changed)
        parts[range.offset] = above.slice(range.offset - first, range.length);
    }
    Chain ordered;
    for (auto& [start, part] : parts) ordered.push_back(std::move(part));
    co_return flatten(ordered);
  }

  Task<> write(uint64_t offset, Bytes content) override {
    return noting_failure(overlay_->write(offset, std::move(content)));
  }
  Task<> zero(uint64_t offset, uint64_t length, bool /*keep_allocated*/) override {
    return noting_failure(overlay_->zero(offset, length));
  }
  Task<> flush() override { co_return; }

  Task<std::vector<Extent>> extents(uint64_t offset, uint64_t length) override {
    const Scan scan = co_await from_history(
        [&] { return served_.reader_.moment().scan(range_of(id_, offset, offset + length)); });
    const Range known{offset, scan.end.offset - offset};
    std::vector<Range> data;
    for (const varve::Extent& extent : scan.extents) data.push_back({extent.offset, extent.length});
    std::vector<Extent> extents;
    uint64_t at = offset;
    for (const Range& empty : gaps_between(data, known)) {
      const auto changed = overlay_ ? overlay_->held(empty.offset, empty.length) : std::vector<Range>();
      for (const Range& hole : gaps_between(changed, empty)) {
        if (at < hole.offset) extents.push_back({hole.offset - at, false});
        extents.push_back({hole.length, true});
        at = hole.end();
      }
    }
    if (at < known.end()) extents.push_back({known.end() - at, false});
    co_return extents;
  }

 private:
  template <class T>
  Task<T> noting_failure(Task<T> task) {
    try {
      co_return co_await task;
    } catch (const Error& error) {
      if (!served_.read_failure_) served_.read_failure_ = error;
      throw;
    }
  }

  template <class Read>
  std::invoke_result_t<Read> from_history(Read read) {
    const Instant began = now();
    for (bool has_waited = false;; has_waited = true) {
      std::optional<Error> failure;
      try {
        co_return co_await noting_failure(read());
      } catch (const Error& error) {
        if (!served_.options_.outlasts_outages) throw;
        failure = error;
      }
      if (is_refusal(*failure)) {
        const Duration patience =
            is_busy_refusal(*failure) ? PatientStore::kLongestOutage : kPatienceWithRefusal;
        if (now() - began >= patience) throw Error(*failure);
      } else if (!co_await is_outage(served_.reader_.moment().source(), failure->code())) {
        throw Error(*failure);
      }
      if (!has_waited) spdlog::warn("a read waits: {}", failure->what());
      co_await sleep_for(1s);
    }
  }

  Served& served_;
  VolumeId id_;
  uint64_t size_;
  std::unique_ptr<Overlay> overlay_;
};

Served::Served(Moment& moment, const Shapes& volumes, size_t memory, const MakeOverlay& make_overlay,
               ServedOptions options)
    : options_(options), reader_(moment, memory, options.warms_up ? volumes : Shapes()) {
  for (const auto& [id, shape] : volumes) {
    volumes_.push_back(std::make_unique<Volume>(*this, id, shape.size, make_overlay(shape)));
    exports_[fmt::format("{}/{}", moment.source().group(), shape.name)] = volumes_.back().get();
  }
}

Served::~Served() = default;

Served::MakeOverlay scratch_overlays(std::filesystem::path folder) {
  return [folder = std::move(folder)](const VolumeShape& volume) {
    return std::make_unique<Overlay>(folder / (volume.name + ".changes"), volume.size);
  };
}

}  // namespace varve::nbd
