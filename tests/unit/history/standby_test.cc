#include "base/util/varint.h"
#include "history/standby/rereading.h"
#include "node/collect/jobs.h"
#include "standby_sites.h"
#include "stored/pack/column.h"

namespace varve {
namespace {

using State = standby::GroupStatus::State;
using testing::HasSubstr;
using namespace standby_sites;

TEST(Standby, MovesOnlyTheChangesAndReadsNoDisk) {
  simulate([](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    EXPECT_EQ((co_await sites.catch_up()).sum.moved_bytes, kVolume);
    co_await sites.write_pages(20);
    const uint64_t read = sites.folder.image_bytes_read;
    EXPECT_LE((co_await sites.catch_up()).sum.moved_bytes, 80 * kKiB);
    EXPECT_EQ(sites.folder.image_bytes_read, read);
    EXPECT_TRUE(co_await sites.is_current());
  });
}

TEST(Standby, IsWholeWithNoStoreAfterAPowerCutAtEachWrite) {
  simulate([](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    co_await sites.catch_up();
    for (int writes = 1; writes <= 8; ++writes) {
      co_await sites.write_pages(6);
      co_await sites.with_service({}, [&](standby::Service& service) -> Task<> {
        service.start();
        for (int left = std::min(writes, 5); left > 0; --left) co_await sites.folder.changed.wait();
        if (writes > 5) co_await sleep_for((writes - 5) * 700us);
      });
      sites.folder.disk.power_cut();
      EXPECT_TRUE(co_await sites.folder.finish());
      EXPECT_TRUE(co_await sites.is_current());
    }
  });
}

TEST(Standby, CatchesUpByWhatDiffersOnceItsMomentHasExpired) {
  const auto body = [](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    const Timestamp first = (co_await sites.catch_up()).held.value().time;
    for (bool is_kept = true; is_kept;) {
      co_await sites.write_pages(5);
      co_await sleep_for(20s);
      co_await await_job(estate.admin, CollectRequest{}, 15s);
      TestReader reader(estate, false);
      is_kept = co_await failure_of(reader.open(Resolved{first})) != ErrorCode::kNotRetained;
    }
    const standby::GroupStatus status = co_await sites.catch_up();
    EXPECT_LT(status.sum.moved_bytes, kVolume / 50);
    EXPECT_TRUE(status.sum.saved.empty());
    EXPECT_TRUE(co_await sites.is_current());
  };
  simulate(body, {.keep_all = 1s, .keep = {}});
}

TEST(Standby, FollowsADeadHostsLatestOnceItsOwnDateOfThatMomentHasExpired) {
  const auto body = [](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    co_await sleep_for(5s);
    co_await sites.write_pages(5);
    sites.host.kill();
    co_await sleep_for(300ms);
    co_await estate.ship();
    const Timestamp first = (co_await sites.catch_up()).held.value().time;
    for (int round = 0; round < 8; ++round) {
      co_await sleep_for(40s);
      co_await await_job(estate.admin, CollectRequest{}, 15s);
    }
    const standby::GroupStatus status = co_await sites.catch_up();
    EXPECT_FALSE(status.trouble) << status.trouble->what();
    EXPECT_LT(status.held.value().time, first);
    EXPECT_TRUE(co_await sites.is_current());
  };
  simulate(body, {.keep_all = 1s, .keep = {}});
}

TEST(Standby, SavesAllThatItOverwritesOnAnOldDisk) {
  simulate([](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    const Bytes old =
        with_text(with_text(sites.host.primary->content(), 70'000, "unshipped"), kVolume, "grown");
    co_await sites.folder.put("v.img", old);
    co_await sites.host.make(make_zero(kMiB + 5, 9000));
    co_await sites.write_pages(20);
    const standby::GroupStatus status = co_await sites.catch_up();
    EXPECT_LT(status.sum.moved_bytes, kVolume / 50);
    EXPECT_TRUE(co_await sites.is_current());
    EXPECT_TRUE(co_await sites.with_saved(status) == old);
  });
}

TEST(Standby, LeavesADiskThatAnotherHasWrittenUntilItIsTakenBack) {
  simulate([](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    co_await sites.catch_up();
    co_await sites.folder.put("v.img", sites.host.primary->content());
    co_await sites.write_pages(3);
    EXPECT_EQ(co_await sites.refusal(), "none");

    const Bytes used = with_text(sites.host.primary->content(), estate.world.below(kVolume - 4), "mine");
    co_await sites.folder.put("v.img", used);
    co_await sites.write_pages(3);
    for (int run = 0; run < 2; ++run) {
      const std::string refusal = co_await sites.refusal();
      EXPECT_THAT(refusal, HasSubstr("another program has written v.img"));
    }
    EXPECT_TRUE(co_await sites.holds(used));
    EXPECT_FALSE(co_await sites.folder.finish());

    const standby::GroupStatus status = co_await sites.catch_up({.takes_back = true});
    EXPECT_TRUE(co_await sites.is_current());
    EXPECT_TRUE(co_await sites.with_saved(status) == used);
  });
}

TEST(Standby, DoesNotFollowABucketThatHasGoneBack) {
  simulate([](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    const auto old = estate.store.objects();
    co_await sites.write_pages(3);
    co_await sites.catch_up();
    for (auto& [name, machine] : estate.machines) machine.node.reset();
    estate.store.objects() = old;
    EXPECT_EQ((co_await sites.catch_up()).state, State::kFailing);
    EXPECT_TRUE(co_await sites.is_current());
  });
}

TEST(Standby, StaysBehindByItsDelayAndLetsGoWhenReleased) {
  simulate([](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    co_await sites.with_service({.delay = 5min}, [&](standby::Service& service) -> Task<> {
      service.start();
      co_await sleep_for(6min);
      const Bytes before = sites.host.primary->content();
      co_await sites.write_pages(3);
      co_await sleep_for(4min);
      EXPECT_TRUE(co_await sites.holds(before));
      co_await sleep_for(70s);
      EXPECT_TRUE(co_await sites.is_current());

      sites.folder.is_released = true;
      const Bytes released = sites.host.primary->content();
      co_await sites.write_pages(3);
      co_await sleep_for(6min);
      EXPECT_TRUE(co_await sites.holds(released));
      EXPECT_EQ(service.groups().at("g").state, State::kReleased);
    });
  });
}

// Two contents that differ in their first bytes, and have one checksum.
std::pair<Bytes, Bytes> twins(Estate& estate, size_t length) {
  const Bytes base = unique_bytes(estate.world, length);
  const auto numbered = [&](int number) { return with_text(base, 0, fmt::format("{:08}", number)); };
  std::map<uint32_t, int> seen;
  for (int number = 0;; ++number) {
    const auto [earlier, is_new] = seen.emplace(piece_checksum(numbered(number).view()), number);
    if (!is_new) return {numbered(earlier->second), numbered(number)};
  }
}

// The old disk has a twin of the volume's first block.
void compare_with_a_twin_block(bool has_changed_neighbour) {
  simulate([=](Estate& estate) -> Task<> {
    Sites sites(estate);
    const auto [right, wrong] = twins(estate, 4 * kKiB);
    sites.host.primary->tamper(make_write(0, right));
    co_await sites.begin();
    const Bytes old = with_text(sites.host.primary->content(), 0, wrong.text());
    co_await sites.folder.put("v.img", with_text(old, 5000, has_changed_neighbour ? "other" : ""));
    co_await sites.catch_up();
    EXPECT_TRUE(co_await sites.is_current()) << "the twin stays";
  });
}

TEST(Comparison, FetchesAPieceThatDiffersThoughAllItsBlocksMatch) { compare_with_a_twin_block(false); }

TEST(Comparison, FetchesAChanceMatchBesideAChangedBlock) { compare_with_a_twin_block(true); }

TEST(Comparison, FetchesAChanceMatchInAPieceThatIsOverwrittenInPart) {
  simulate([](Estate& estate) -> Task<> {
    Sites sites(estate);
    const auto [right, wrong] = twins(estate, 4 * kKiB);
    sites.host.primary->tamper(make_write(0, right));
    co_await sites.begin();
    co_await sites.host.make(make_write(8 * kKiB, unique_bytes(estate.world, 4 * kKiB)));
    co_await estate.ship();
    const Bytes old = with_text(sites.host.primary->content(), 0, wrong.text());
    co_await sites.folder.put("v.img", with_text(old, 5000, "other"));
    co_await sites.catch_up();
    EXPECT_TRUE(co_await sites.is_current());
  });
}

void compare_with_a_twin_page(size_t length) {
  simulate([=](Estate& estate) -> Task<> {
    Sites sites(estate);
    const auto pages = twins(estate, length);
    co_await sites.begin();
    co_await parallel_for(32, 32, [&](size_t page) {
      return sites.host.make(
          make_write(page * 64 * kKiB, page == 16 ? pages.first : unique_bytes(estate.world, length)));
    });
    co_await estate.ship();
    co_await sites.folder.put("v.img", with_text(sites.host.primary->content(), kMiB, pages.second.text()));
    EXPECT_EQ((co_await sites.catch_up()).sum.moved_bytes, 4 * kKiB);
    EXPECT_TRUE(co_await sites.is_current());
  });
}

TEST(Comparison, FetchesOnlyAChanceMatchThatIsItsPacksOnlyChange) {
  compare_with_a_twin_page(4 * kKiB);
  compare_with_a_twin_page(8 * kKiB);
}

// As releases before 0.4.0 stored it.
Bytes without_upper_halves(PackId pack, const Bytes& object) {
  const PackTail whole = open_whole({}, pack, object);
  const auto part = [&](Range range) { return object.slice(range.offset, range.length); };
  std::vector<SealedFrame> frames;
  frames.reserve(whole.directory.frames.size());
  for (const FrameEntry& frame : whole.directory.frames)
    frames.push_back({frame.content, frame.bases, {part(frame.stored)}});
  const BlockSums sums = open_block_sums({}, pack, part(whole.directory.block_sums));
  VarintWriter places;
  std::string lower;
  uint64_t end = 0;
  sums.filter([&](Range piece) {
    const auto blocks = sums.find(piece);
    if (blocks.empty()) return false;
    places.put(piece.offset - std::exchange(end, piece.end()));
    places.put(piece.length);
    lower.append(reinterpret_cast<const char*>(blocks.data()), blocks.size_bytes());
    return true;
  });
  const std::vector<Column> columns{{Codec::kRaw, Bytes::copy_of(places.view())},
                                    {Codec::kRaw, Bytes(lower)}};
  frames.front().sums = BlockSums::decode(encode(columns));
  return flatten(assemble_pack({}, frames));
}

TEST(Comparison, KeepsOfAnOlderPackOnlyWhatTwoChecksumsVouchFor) {
  simulate([](Estate& estate) -> Task<> {
    Sites sites(estate);
    const auto piece = twins(estate, 8 * kKiB);
    const auto block = twins(estate, 4 * kKiB);
    co_await sites.begin();
    co_await sites.host.make(make_write(0, piece.first));
    co_await sites.host.make(make_write(kMiB, block.first));
    co_await sites.host.make(
        make_write(2 * kMiB, with_text(unique_bytes(estate.world, 8 * kKiB), 0, block.first.text())));
    co_await estate.ship();
    for (auto& [key, object] : estate.store.objects()) {
      if (const auto pack = parse_pack_key(key)) object = without_upper_halves(*pack, object);
    }
    Bytes old = with_text(sites.host.primary->content(), 0, piece.second.text());
    for (const uint64_t offset : {kMiB, 2 * kMiB}) old = with_text(old, offset, block.second.text());
    co_await sites.folder.put("v.img", old);
    EXPECT_LT((co_await sites.catch_up()).sum.moved_bytes, kMiB);
    EXPECT_TRUE(co_await sites.is_current());
  });
}

TEST(Standby, MendsRotBeforeItSaysThatItHasCaughtUp) {
  simulate([](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    co_await sites.catch_up();
    co_await sites.folder.change_unseen("v.img", 100, Bytes(std::string("rotten")));
    const Bytes rotten = co_await sites.folder.content("v.img");
    const Timestamp rotted = runtime().wall_time();
    EXPECT_LT((co_await sites.catch_up()).held.value().verified.value(), rotted);

    const standby::GroupStatus status = co_await sites.catch_up({.verify_within = 0s});
    EXPECT_GT(status.held.value().verified.value(), rotted);
    EXPECT_EQ(status.sum.moved_bytes, 4 * kKiB);
    EXPECT_TRUE(co_await sites.is_current());
    EXPECT_TRUE(co_await sites.with_saved(status) == rotten);
  });
}

TEST(Standby, FindsAWriteDuringAKilledStepInItsNextPass) {
  simulate([](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    co_await sites.catch_up();
    co_await sites.host.make(make_write(0, unique_bytes(estate.world, 4 * kKiB)));
    co_await estate.ship();
    co_await sites.with_service({}, [&](standby::Service& service) -> Task<> {
      service.start();
      co_await sites.folder.changed.wait();
    });
    co_await sites.folder.put("v.img", with_text(co_await sites.folder.content("v.img"), kMiB, "mine"));
    co_await sites.with_service({.verify_within = 2min}, [&](standby::Service& service) -> Task<> {
      service.start();
      co_await sleep_for(2min);
      EXPECT_TRUE(co_await sites.is_current());
      const uint64_t read = sites.folder.disk.bytes_read();
      co_await sleep_for(2min);
      EXPECT_LT(sites.folder.disk.bytes_read() - read, 3 * kVolume);
      EXPECT_EQ(service.groups().at("g").sum.rotten_disks, 1);
    });
  });
}

TEST(Standby, LeavesADeviceThatAnotherMachineHasWritten) {
  simulate([](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    co_await sites.folder.put("v.img", sites.host.primary->content(), true);
    co_await sites.with_service({.verify_within = 2min}, [&](standby::Service& service) -> Task<> {
      service.start();
      co_await sleep_for(2min);
      EXPECT_TRUE(service.groups().at("g").held);
      co_await sites.folder.change_unseen("v.img", kMiB, Bytes(std::string("mine")));
      co_await sleep_for(2min);
      EXPECT_FALSE(service.groups().at("g").held);
    });
    EXPECT_FALSE(co_await sites.folder.finish());
    EXPECT_TRUE(co_await sites.holds(with_text(sites.host.primary->content(), kMiB, "mine")));
    co_await sites.catch_up({.takes_back = true});
    EXPECT_TRUE(co_await sites.is_current());
  });
}

TEST(Standby, SpreadsAPassOverItsVolumesAndEndsOneWhoseRestIsCutOff) {
  simulate([](Estate&) -> Task<> {
    const Timestamp last = runtime().wall_time();
    const VolumeId first{1};
    const VolumeId second{2};
    standby::StandbyNote note{.held = standby::Held{.verified = last}};
    Shapes& volumes = note.held.value().volumes;
    volumes[first].size = volumes[second].size = 2 * kGiB;
    Duration due = 4h;
    for (const Spot from : std::vector<Spot>{{first, 0}, {first, kGiB}, {second, 0}}) {
      EXPECT_FALSE(standby::due_slice(note, 8h, last + due - 1s));
      const SpotRange slice = standby::due_slice(note, 8h, last + due + 1s).value();
      EXPECT_EQ(slice, range_of(from.volume, from.offset, from.offset + kGiB));
      standby::note_slice(note, slice, last + std::exchange(due, due + 1h));
      EXPECT_EQ(note.held.value().verified, last);
    }
    volumes.erase(second);
    standby::note_slice(note, standby::due_slice(note, 8h, last + due).value(), last + due);
    EXPECT_EQ(note.held.value().verified, last + 4h);
    co_return;
  });
}

}  // namespace
}  // namespace varve
