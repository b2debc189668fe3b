// What the tests of `protect --from` share.
#pragma once

#include "estate.h"
#include "protocol/ship_messages.h"

namespace varve::splitter {

// Past the pages that are filled, or checked, before the disk is served.
constexpr uint64_t kFar = 600 * kKiB;

inline Task<VolumeState> volume_of(Estate& estate) {
  co_return (co_await estate.state()).volumes.begin()->second;
}

inline Task<> bookmark(Estate& estate, std::string name) {
  const CreateBookmarkRequest request{.name = std::move(name)};
  co_await estate.admin.call_leader("g", request, 30s);
}

// Returns what the bookmark `then` holds.
inline Task<Bytes> make_history(Estate& estate, size_t later_writes = 0) {
  TestHost host(estate);
  host.primary->tamper(make_write(0, estate.noise(kSize - kFar)));
  co_await host.protect();
  co_await host.scribble(20);
  const Bytes then = host.primary->content();
  co_await bookmark(estate, "then");
  for (size_t i = 0; i < later_writes; ++i)
    co_await host.volume().write(kFar + (i * 100 * kKiB), estate.noise(4 * kKiB));
  co_await host.stop();
  co_await estate.ship();
  co_return then;
}

// While it is held, the long reads of a check wait, and the long edits of a fill fail.
class HeldDisk : public sim::SimPrimary {
 public:
  HeldDisk(sim::World& world, uint64_t size, const bool& is_held)
      : SimPrimary(world, size), is_held_(is_held) {}

  Task<Bytes> scan(uint64_t offset, size_t length) override {
    while (is_held_ && length > 16 * kKiB) co_await sleep_for(100ms);
    co_return co_await read(offset, length);
  }

  Task<> apply(EditBatch batch) override {
    uint64_t length = 0;
    for (const Edit& edit : batch.edits)
      length += edit.record.kind == RecordKind::kResize ? 0 : edit.record.length;
    if (is_held_ && length > 300 * kKiB) throw Error(ErrorCode::kFailed, "it is held");
    co_await SimPrimary::apply(std::move(batch));
  }

 private:
  const bool& is_held_;
};

// Without `content` it fills.
class NewHost : public TestHost {
 public:
  explicit NewHost(Estate& estate, const Bytes& content = {}, std::string name = "host")
      : TestHost(estate, 0, std::move(name)) {
    primary = std::make_unique<HeldDisk>(estate.world, content.size(), is_held);
    if (!content.empty()) primary->tamper(make_write(0, content), sim::SimPrimary::Trace::kNone);
    options = {.claims = {{"g", "then"}}, .fills = content.empty(), .checked_first = 4 * kKiB};
  }

  bool is_held = true;

  void flip(uint64_t offset) const {
    primary->tamper(
        make_write(offset, Bytes(std::string(1, static_cast<char>(~primary->peek({offset, 1}).data()[0])))));
  }
};

inline Task<> wait_until_whole(Estate& estate) {
  for (;; co_await sleep_for(50ms)) {
    const VolumeState volume = co_await volume_of(estate);
    if (!volume.is_filling && !volume.unchecked_since) co_return co_await estate.wait_until_protected();
  }
}

// What `varve wait --checked` asks.
inline Task<bool> reports_difference(Estate& estate) {
  co_return !(co_await estate.order({})).ranges.empty();
}

inline Task<size_t> count_pins(Estate& estate) {
  co_return std::ranges::count_if(co_await estate.admin.call_leader("g", ListBookmarksRequest{}, 30s),
                                  &Bookmark::pinned);
}

inline Task<bool> is_unproven(Estate& estate, Timestamp time) {
  co_return find_outage((co_await estate.state()).unproven_stretches(), time) != nullptr;
}

// Returns them. No node has them in its memory either.
inline Task<std::map<std::string, Bytes>> take_packs_away(Estate& estate) {
  co_await estate.ship();
  std::map<std::string, Bytes> packs = estate.store.objects();
  std::erase_if(packs, [](const auto& object) { return object.first.find("packs/") == std::string::npos; });
  for (const auto& [key, content] : packs) estate.store.objects().erase(key);
  for (auto& [name, machine] : estate.machines) {
    machine.node.reset();
    machine.network.reset();
    machine.index.wipe();
    co_await estate.start_node(name);
    co_await sleep_for(10s);
  }
  co_return packs;
}

inline Task<> expect_refused(TestHost& host) {
  const Bytes before = host.primary->content();
  EXPECT_EQ(co_await failure_of(host.start()), ErrorCode::kUsage);
  host.kill();
  EXPECT_TRUE(host.primary->content() == before);
}

}  // namespace varve::splitter
