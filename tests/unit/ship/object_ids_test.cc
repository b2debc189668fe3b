// A node whose machine goes back to a snapshot, with its memory, draws the ids of stored objects again.
#include "stored/pack/pack_file.h"
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

// A process cannot be copied here. So the test plays what the node did after its snapshot, and has forgotten.
TEST(ObjectIds, ANodeReplacesNoObjectThatItStoredAndHasForgotten) {
  for (const bool loses_a_reply : {false, true}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("g");
      const KnownPoint before = co_await site.fill("g", 1);
      const std::string leader = co_await site.leader("g");
      const Catalogue catalogue = co_await site.admin.call_any(CatalogueRequest{"g"}, kPatience);
      std::map<std::string, Bytes> forgotten;
      for (ObjectId id = catalogue.timeline.open.segments.back().id; forgotten.size() < 40;) {
        ++id.serial;
        for (const std::string& key : {pack_key(id), timeline_key(id)}) {
          if (!store.objects().contains(key)) forgotten[key] = store.objects()[key] = Bytes(key);
        }
      }
      const auto etcd = site.kv.attach();
      co_await etcd->commit({.changes = {{"uploads/" + leader, encode(uint64_t{7})}}});
      site.hook = [&, is_lost = std::make_shared<bool>(!loses_a_reply)](Request request) -> Task<> {
        if (request.is_done && request.what.starts_with("commit uploads/") && !std::exchange(*is_lost, true))
          throw Error(ErrorCode::kUnavailable, "the connection was reset");
        co_return;
      };

      co_await site.expect_exact(co_await site.fill("g", 2));
      co_await site.expect_exact(before);
      for (const auto& [key, content] : forgotten) EXPECT_TRUE(store.objects().at(key) == content) << key;
    });
  }
}

TEST(ObjectIds, ALostReplyOfEtcdIsNotTakenForThat) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    int replies = 0;
    site.hook = [&](Request request) -> Task<> {
      if (request.is_done && request.what.starts_with("commit uploads/") && ++replies % 2 == 1)
        throw Error(ErrorCode::kUnavailable, "the connection was reset");
      co_return;
    };
    co_await site.expect_exact(co_await site.fill("g", 2));
    site.hook = {};
    const Span open = (co_await site.admin.call_any(CatalogueRequest{"g"}, kPatience)).timeline.open;
    EXPECT_EQ(open.segments.front().id.writer, open.segments.back().id.writer);
  });
}

}  // namespace
}  // namespace varve::rig
