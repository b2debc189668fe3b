// A splitter that starts knows of saved writes that the log lacks, though no recovery has cast doubt.
#include "story.h"

namespace varve::splitter {
namespace {

// No node can be taken back with its memory here, so the state directory is moved forward instead.
TEST(LostWrites, TheGapBeginsAtTheDeadSplittersLastRecord) {
  tell([](Story& story) -> Task<> {
    co_await story.remember();
    co_await story.write(kHot);
    story.host.kill();
    Note note = open_note((co_await story.host.state.load("g@v.note")).value());
    note.acknowledged = note.acknowledged + 20;
    co_await story.host.state.save("g@v.note", seal_note(note));
    co_await sleep_for(10ms);
    const Timestamp lost = co_await Estate::moment();
    co_await sleep_for(1min);
    co_await story.estate.ship();
    co_await story.host.start();
    co_await story.expect_gap_at(lost);
  });
}

// The log goes on without a write and is shipped. Then it is lost itself, before it has heard the splitter.
TEST(LostWrites, TheGapBeginsBeforeThemThoughALaterLossHasOpenedOne) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await sleep_for(1s);
    std::map<NodeName, sim::SimDisk::Image> disks;
    for (auto& [name, machine] : estate.machines) disks[name] = machine.journal.take_copy();
    estate.etcd.faults().down = true;
    co_await host.volume().write(kMiB, estate.noise(4 * kKiB));
    host.cut_off();
    const auto restart_nodes = [&](std::function<void(const NodeName&, sim::SimDisk&)> harm) -> Task<> {
      for (auto& [name, machine] : estate.machines) machine.node.reset();
      estate.etcd.faults().down = false;
      for (auto& [name, machine] : estate.machines) {
        harm(name, machine.journal);
        co_await estate.start_node(name);
      }
      co_await sleep_for(10s);
    };
    co_await restart_nodes([&](const NodeName& name, sim::SimDisk& disk) { disk.put_back(disks[name]); });
    const Timestamp lacking = co_await Estate::moment();
    co_await sleep_for(2min);
    // etcd notes a recovery that is not shipped, so the loss of that opens a gap.
    estate.store.faults().down = true;
    co_await restart_nodes([](const NodeName&, sim::SimDisk& disk) { disk.power_cut(); });
    co_await restart_nodes([](const NodeName&, sim::SimDisk& disk) { disk.wipe(); });
    estate.store.faults().down = false;
    EXPECT_GT((co_await estate.state()).gaps.at(0).from, lacking);
    estate.network.heal();
    co_await host.expect_mirrored();
    EXPECT_NE(find_outage((co_await estate.state()).gaps, lacking), nullptr);
  });
}

TEST(LostWrites, AStateDirectoryKnowsOfEachEpochThatItsSplitterHasVouchedIn) {
  tell([](Story& story) -> Task<> {
    Estate& estate = story.estate;
    const LogStatus before = co_await estate.admin.call_leader("g", LogStatusRequest{}, 5s);
    estate.machines.at(before.leader).node.reset();
    while (!(co_await estate.state()).unproven_stretches().empty()) co_await sleep_for(1ms);
    story.host.power_cut();
    const Note note = open_note((co_await story.host.state.load("g@v.note")).value());
    EXPECT_EQ(note.epoch, (co_await estate.admin.locate("g", 5s)).epoch);
  });
}

}  // namespace
}  // namespace varve::splitter
