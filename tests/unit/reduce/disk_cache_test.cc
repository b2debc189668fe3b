#include "base/util/defer.h"
#include "encoders.h"
#include "estate.h"
#include "node/reduce/admission.h"

namespace varve {
namespace {

constexpr size_t kPage = 8192;
constexpr size_t kPages = 128;

// A table of 1 MiB on a node whose memory forgets it between visits. No index helps.
class DiskCacheTest : public Estate {
 protected:
  void start(uint64_t disk_cache_size = 256 * kMiB) {
    node_ = start_node(nullptr, 4 * kMiB, &disk_, disk_cache_size);
  }

  // Changes `edit` bytes of each page, and writes them all, `shift` bytes from their place.
  Task<Shipped> visit(size_t edit, size_t shift = 0) {
    std::vector<HostWrite> writes;
    for (size_t at = 0; at < table_.size(); at += kPage) {
      std::ranges::copy(noise(edit, world_.random()), &table_[at + world_.below(kPage - edit)]);
      writes.push_back(write_at(at + shift, Content(&table_[at], &table_[at] + kPage)));
    }
    Shipped shipped = co_await ship(*node_, writes);
    co_await expect_exact_from_what_it_names(shipped);
    co_return shipped;
  }

  Task<> flush_memory() {
    for (int i = 0; i < 5; ++i) co_await ship(*node_, {write_at(0, noise(kMiB, world_.random()), 2)});
    co_await sleep_for(1s);
  }

  void run(std::function<Task<>()> test) {
    world_.run([&]() -> Task<> {
      const Defer stop([&] { node_.reset(); });
      co_await test();
    });
  }

  sim::SimDisk disk_{world_};
  Content table_ = noise(kPages * kPage, 1);
  std::unique_ptr<Reducer> node_;
};

TEST_F(DiskCacheTest, APageThatLeftMemoryIsFoundAtAnotherAddress) {
  run([&]() -> Task<> {
    start();
    co_await visit(0);
    co_await flush_memory();
    EXPECT_LT((co_await visit(20, kGiB + 100)).uploaded, table_.size() / 50);
  });
}

TEST_F(DiskCacheTest, APageWhoseEveryRowChangedIsFoundByItsAddressEvenAfterARestart) {
  run([&]() -> Task<> {
    start();
    co_await visit(0);
    co_await flush_memory();
    node_.reset();
    start();
    for (size_t at = 0; at < table_.size(); at += 64) ++table_[at];
    EXPECT_LT((co_await visit(0)).uploaded, table_.size() / 10);
  });
}

TEST_F(DiskCacheTest, EarlierChangesAreNotStoredAgainAndAgain) {
  run([&]() -> Task<> {
    start();
    co_await visit(0);
    for (int round = 0; round < 12; ++round) {
      co_await flush_memory();
      EXPECT_LT((co_await visit(300)).uploaded, kPages * 900) << round;
    }
  });
}

TEST_F(DiskCacheTest, NothingLeansOnAPackThatIsGone) {
  for (const int how : {0, 1, 2}) {
    run([&]() -> Task<> {
      start();
      const PackId first = (co_await visit(0)).packs[0].id;
      co_await visit(600);  // Its slices name both packs.
      co_await flush_memory();
      if (how == 2) co_await visit(600);  // They are in memory too.
      if (how != 1) condemned_.insert(first);
      if (how != 0) node_->forget(first);
      bucket_.objects().erase(pack_key(first));
      EXPECT_FALSE((co_await visit(20)).leans_on.contains(first)) << how;
    });
  }
}

// A node that has gone back with its memory draws a name again, and has slices of the pack that had it first.
TEST_F(DiskCacheTest, AFrameThatMeetsTwoPacksOfOneNameIsWellFormed) {
  run([&]() -> Task<> {
    start();
    const PackId first = (co_await visit(0)).packs[0].id;
    co_await flush_memory();
    node_.reset();
    writers_ = 0;
    start();
    const std::vector small{write_at(kGiB, noise(kPage, 2))};
    EXPECT_EQ((co_await node_->reduce(small)).packs[0].id, first);
    const std::vector both{small[0], write_at(0, table_)};
    const NewPack pack = (co_await node_->reduce(both)).packs[0];
    co_await verify_pack(key_, pack.id, flatten(pack.content));
  });
}

TEST_F(DiskCacheTest, ADamagedOldOrFailingDiskCostsBytesOnly) {
  run([&]() -> Task<> {
    start();
    co_await visit(0);
    const sim::SimDisk::Image old = disk_.take_copy();
    co_await flush_memory();
    for (uint64_t at = 100; at < table_.size(); at += 4 * kPage) disk_.flip_bit("cache", at);
    const size_t uploaded = (co_await visit(20)).uploaded;
    EXPECT_GT(uploaded, table_.size() / 8);
    EXPECT_LT(uploaded, table_.size() / 2);

    co_await flush_memory();
    disk_.fail_reads(true);
    co_await visit(20);
    disk_.fail_reads(false);
    disk_.fail_syncs(true);
    co_await flush_memory();
    co_await visit(20);
    disk_.fail_syncs(false);

    node_.reset();
    disk_.put_back(old);
    start();
    co_await visit(20);
  });
}

TEST_F(DiskCacheTest, ABatchWaitsForADiskThatIsBehindUnlessItIsLate) {
  run([&]() -> Task<> {
    start();
    co_await flush_memory();
    disk_.set_sync_time(1s, 1s);
    const Instant began = now();
    for (int i = 0; i < 300; ++i) {
      std::vector writes{write_at(0, noise(kPage, world_.random()), 2)};
      node_->announce((co_await node_->reduce(std::move(writes), 1min)).announcement);
    }
    EXPECT_LT(now() - began, 20s);
    co_await visit(0);
    disk_.set_sync_time(1ms, 1ms);
    co_await sleep_for(10s);
    co_await flush_memory();
    EXPECT_LT((co_await visit(20)).uploaded, table_.size() / 50);
  });
}

TEST_F(DiskCacheTest, ItOutlastsARestartAndAPowerCutAfterItsFilesHaveWrapped) {
  run([&]() -> Task<> {
    for (int round = 0; round < 6; ++round) {
      if (round == 0) start(16 * kMiB);
      for (int i = 0; i < 2 * round; ++i) co_await flush_memory();
      co_await visit(0);
      co_await flush_memory();
      node_.reset();
      disk_.power_cut();
      start(16 * kMiB + round * 4096);
      EXPECT_LT((co_await visit(20)).uploaded, table_.size() / 50) << round;
    }
  });
}

TEST_F(DiskCacheTest, AfterARestartNothingLeansOnAPackThatWasNeverStoredOrIsCondemned) {
  run([&]() -> Task<> {
    start();
    const PackId condemned = (co_await visit(0)).packs[0].id;
    const Content unshipped = noise(kMiB, 7);
    co_await node_->reduce({write_at(0, unshipped)});
    co_await flush_memory();
    node_.reset();
    condemned_.insert(condemned);
    start();
    EXPECT_TRUE((co_await ship(*node_, {write_at(0, unshipped)})).leans_on.empty());
    EXPECT_FALSE((co_await visit(20)).leans_on.contains(condemned));
  });
}

TEST_F(DiskCacheTest, WhatIsInUseStaysWhileOtherDataPassesThrough) {
  run([&]() -> Task<> {
    start(32 * kMiB);
    co_await visit(0);
    size_t uploaded = 0;  // Now and then a page loses its marks by chance, so one round proves little.
    for (int round = 0; round < 16; ++round) {
      co_await flush_memory();
      uploaded += (co_await visit(1)).uploaded;
    }
    EXPECT_LT(uploaded, table_.size() / 10);
  });
}

TEST_F(DiskCacheTest, TextThatIsLargerThanTheCacheIsFoundAfterARestart) {
  run([&]() -> Task<> {
    start(12 * kMiB);
    std::vector<Content> files;
    for (int i = 0; i < 13; ++i) {
      for (uint8_t& byte : files.emplace_back(noise(kMiB, world_.random()))) byte = 'a' + byte % 4;
      co_await ship(*node_, {write_at(i * kMiB, files.back())});
      co_await sleep_for(1s);
    }
    node_.reset();
    start(12 * kMiB);
    for (const Content& file : files) {
      const std::vector writes{write_at(kGiB, file)};
      const Shipped shipped = co_await ship(*node_, writes);
      co_await expect_exact_from_what_it_names(shipped);
      EXPECT_LT(shipped.uploaded, file.size() / 50);
    }
  });
}

TEST_F(DiskCacheTest, ItKeepsToItsSizeAndToTheDisks) {
  for (const uint64_t space : {kGiB, 70 * kMiB, uint64_t{0}}) {
    run([&]() -> Task<> {
      disk_.wipe();
      disk_.set_space(space);
      start(space == kGiB ? 8 * kMiB : kGiB);
      for (int i = 0; i < (space == 70 * kMiB ? 14 : 3); ++i) co_await flush_memory();
      co_await visit(0);
      co_await flush_memory();
      EXPECT_EQ((co_await visit(20)).uploaded < table_.size() / 50, space > 0) << space;
      EXPECT_LE(disk_.bytes_used(), space == kGiB ? 8 * kMiB : space);
    });
  }
}

// The node that has gone back dies before its first upload, at which it would have retired its writer.
TEST_F(DiskCacheTest, APackThatWasNeverStoredIsNotTakenForItsNamesake) {
  run([&]() -> Task<> {
    const std::vector known{write_at(0, noise(kMiB, world_.random()))};
    const std::vector fresh{write_at(kGiB, noise(kMiB / 2, world_.random()))};
    const std::vector both{fresh[0], known[0]};
    const auto other_self = start_node(&index_);
    co_await ship(*other_self, known);
    --writers_;
    node_ = start_node(&index_, 64 * kMiB, &disk_, 256 * kMiB);
    co_await node_->reduce(both);
    co_await sleep_for(5s);
    node_.reset();
    start();
    co_await expect_exact(co_await ship(*node_, fresh));
  });
}

// The disk was not part of the snapshot. The other self had uploaded nothing, so no writer is retired.
TEST_F(DiskCacheTest, APackThatWasNeverStoredIsNotTakenForALaterNamesake) {
  run([&]() -> Task<> {
    const std::vector fresh{write_at(0, table_)};
    start();
    co_await node_->reduce(fresh);
    co_await sleep_for(5s);
    node_.reset();
    --writers_;
    start();
    co_await flush_memory();
    co_await expect_exact(co_await ship(*node_, fresh));
  });
}

// Peers are lent only what is on the disk. A batch whose upload was skipped is announced like any other.
TEST_F(DiskCacheTest, NoSliceReachesTheDiskUnlessItsPackWasStored) {
  for (const bool is_skipped : {true, false}) {
    run([&]() -> Task<> {
      const std::vector fresh{write_at(0, table_)};
      start();
      const Reduced reduced = co_await node_->reduce(fresh);
      co_await sleep_for(5s);
      EXPECT_LT(disk_.bytes_used(), table_.size());
      if (is_skipped) condemned_.insert(reduced.packs[0].id);
      node_->announce(reduced.announcement);
      co_await sleep_for(5s);
      EXPECT_EQ(disk_.bytes_used() < table_.size(), is_skipped);
    });
  }
}

// A full uplink keeps seconds of batches waiting, and their frames may leave memory meanwhile.
TEST_F(DiskCacheTest, APageIsFoundWhileItsPackWaitsForTheUplink) {
  run([&]() -> Task<> {
    const std::vector fresh{write_at(0, table_)};
    start();
    const Reduced first = co_await node_->reduce(fresh);
    co_await flush_memory();
    co_await store_->put(pack_key(first.packs[0].id), first.packs[0].content, Urgency::kData);
    const Shipped second = co_await visit(20);
    EXPECT_LT(second.uploaded, table_.size() / 50);
    EXPECT_TRUE(second.leans_on.contains(first.packs[0].id));
  });
}

TEST_F(DiskCacheTest, ScatteredRowsAreFoundThoughMostHaveNoMark) {
  run([&]() -> Task<> {
    constexpr size_t kRow = 1024;
    start();
    for (uint8_t& byte : table_) byte = 'A' + (byte % 32);
    const std::vector log{write_at(0, table_)};
    co_await ship(*node_, log);
    co_await flush_memory();
    Content rows;
    for (size_t i = 0; i < 120; ++i)
      encoders::append(rows, ByteView(table_).subspan(i * 397 * kRow % table_.size(), kRow));
    const std::vector snapshot{write_at(kGiB, encoders::deflated(encoders::kGzip, 6)(rows))};
    const Shipped shipped = co_await ship(*node_, snapshot);
    co_await expect_exact_from_what_it_names(shipped);
    EXPECT_LT(shipped.uploaded, snapshot[0].content.size() / 8);
  });
}

// These pages compress so well that they have twice as many marks as the table holds.
TEST_F(DiskCacheTest, AFullTableKeepsAMarkOfEachOldSlice) {
  run([&]() -> Task<> {
    const auto sparse_pages = [&](uint64_t offset) {
      std::vector<HostWrite> writes;
      for (size_t i = 0; i < kPages; ++i) {
        Content page = noise(1400, world_.random());
        page.resize(kPage);
        for (size_t part = 1; part < 4; ++part)
          std::swap_ranges(&page[part * 350], &page[(part + 1) * 350], &page[part * kPage / 4]);
        writes.push_back(write_at(offset + (i * kPage), page));
      }
      return writes;
    };
    start(16 * kMiB);
    for (int i = 0; i < 2; ++i) co_await flush_memory();
    std::vector<HostWrite> old = sparse_pages(0);
    co_await ship(*node_, old);
    for (uint64_t i = 1; i < 64; ++i) co_await ship(*node_, sparse_pages(i * kMiB));
    for (HostWrite& write : old) write.offset += kGiB;
    EXPECT_LT((co_await ship(*node_, old)).uploaded, kPages * 1400 / 4);
  });
}

TEST(Admission, AVolumeThatNeverMatchesKeepsOnlyATrickle) {
  Admission admission;
  const auto kept_of = [&](uint64_t volume, size_t matched) {
    size_t kept = 0;
    for (int i = 0; i < 64 * 1024; ++i) {
      admission.earn(volume, kMiB, matched);
      if (!admission.has_credit(volume)) continue;
      admission.spend(volume, kMiB);
      ++kept;
    }
    return static_cast<double>(kept) / (64 * 1024);
  };
  EXPECT_NEAR(kept_of(1, 0), 0.08, 0.02);
  EXPECT_EQ(kept_of(2, kMiB / 8), 1);
  EXPECT_EQ(kept_of(1, kMiB / 8), 1);
}

}  // namespace
}  // namespace varve
