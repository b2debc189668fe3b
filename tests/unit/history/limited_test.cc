// Someone who is limited to groups reads history through the nodes.
#include "history/limited_reader.h"
#include "node/admin/messages.h"
#include "reader.h"

namespace varve {
namespace {

struct Limited {
  Limited(Estate& estate, std::vector<std::string> grants, Role role = Role::kOperator)
      : network(estate.network.attach({.role = role, .name = "ada", .groups = std::move(grants)})) {
    archive.limited = &reader;
  }

  template <class Request>
  Task<bool> is_denied(Request request) {
    co_return co_await failure_of(rpc.call("n1:1", std::move(request), 30s)) == ErrorCode::kDenied;
  }

  std::unique_ptr<Network> network;
  RpcClient rpc{*network};
  ClusterClient cluster{rpc, Estate::seeds()};
  LimitedReader reader{cluster, "a test"};
  Archive archive{{reader, kRelayKey}, 64 * kMiB};
  Source source{archive, "g", &cluster};
};

TEST(LimitedReader, ReadsEachMomentOfATimelineWithPagesAndBranchesWhileANodeDies) {
  simulate(
      [](Estate& estate) -> Task<> {
        TestHost host(estate);
        co_await host.protect();
        std::map<Timestamp, Bytes> moments;
        const auto is_deep = [](const Timeline& timeline) {
          return !timeline.pages.empty() &&
                 std::ranges::any_of(timeline.open.base.layers,
                                     [](const LayerRef& layer) { return layer.height > 0; });
        };
        while (!is_deep((co_await estate.admin.call_any(CatalogueRequest{"g"}, 30s)).timeline)) {
          for (int left = 40; left > 0; --left)
            co_await host.make(make_write(estate.world.random() % (2 * kMiB), estate.noise(16)));
          const Timestamp time = co_await Estate::moment();
          moments[time] = host.primary->content();
          co_await estate.ship();
        }
        Limited ada(estate, {"g:read"});
        for (const auto& [time, content] : moments) {
          const auto moment = co_await Moment::open(ada.source, {co_await resolve_point(ada.source, time)});
          EXPECT_TRUE(co_await read_whole(*moment) == content);
          estate.machines.at("n1").node.reset();
        }
      },
      {}, 1);
}

TEST(LimitedReader, GetsNoKeyNoPackAndNothingOfAnotherGroup) {
  simulate(
      [](Estate& estate) -> Task<> {
        TestHost host(estate);
        co_await host.protect();
        co_await host.scribble(20);
        co_await estate.ship();
        const OpenedCatalogue opened = co_await estate.admin.call_any(OpenCatalogueRequest{{"g"}}, 30s);
        const GroupInfo& group = opened.catalogue.group;
        const TimelinePass pass = opened.passes.at(0);

        Limited everywhere(estate, {"*"}, Role::kAdmin);
        EXPECT_TRUE(co_await everywhere.is_denied(BucketKeyRequest{}));
        const ReadObjectRequest object{timeline_key(pass.place.object)};
        EXPECT_TRUE(co_await everywhere.is_denied(object));
        EXPECT_TRUE(co_await everywhere.is_denied(ReadRecentRequest{object}));
        EXPECT_FALSE(co_await everywhere.is_denied(ReadTimelineRequest{"g", {pass}}));
        EXPECT_TRUE(co_await everywhere.is_denied(ReadTimelineRequest{"other", {pass}}));
        TimelinePass moved = pass;
        ++moved.place.object.serial;
        EXPECT_TRUE(co_await everywhere.is_denied(ReadTimelineRequest{"g", {moved}}));

        Limited outsider(estate, {"other"}, Role::kAdmin);
        EXPECT_TRUE(co_await outsider.is_denied(OpenCatalogueRequest{{"g"}}));
        EXPECT_TRUE(co_await outsider.is_denied(ReadTimelineRequest{"g", {pass}}));
        EXPECT_TRUE(co_await outsider.is_denied(ReadMomentRequest{"g", group.id}));
        EXPECT_TRUE(co_await outsider.is_denied(CreateGroupRequest{{.id = group.id, .name = "other"}}));
        for (const Address& node : Estate::seeds()) {
          EXPECT_EQ(co_await failure_of(outsider.rpc.call(node, ReadLogRequest{group.id}, 30s)),
                    ErrorCode::kNotLeader);
        }

        Limited roller(estate, {"g:rollback,clone"});
        EXPECT_TRUE(co_await roller.is_denied(ReadMomentRequest{"g", group.id}));
        EXPECT_TRUE(co_await roller.is_denied(ReadLogRequest{group.id}));
        EXPECT_TRUE(co_await roller.is_denied(ReadVolumeRequest{"g"}));
      },
      {}, 1);
}

}  // namespace
}  // namespace varve
