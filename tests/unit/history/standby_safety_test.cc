// A standby destroys nothing that exists nowhere else, and a step that fails leaves the moment before it.
#include "history/standby/stored_points.h"
#include "node/collect/jobs.h"
#include "protocol/ship_messages.h"
#include "standby_sites.h"
#include "stored/catalogue/layout.h"
#include "world/known_issue.h"

namespace varve {
namespace {

using namespace standby_sites;
using State = standby::GroupStatus::State;
using testing::HasSubstr;

const standby::Options kSmallBatches{.memory = 8 * kMiB};

Bytes zeros(size_t length) { return Bytes(std::vector<uint8_t>(length)); }

Task<> interrupt_first_copy(Sites& sites, bool is_clean) {
  co_await sites.with_service(kSmallBatches, [&](standby::Service& service) -> Task<> {
    if (is_clean) {
      sites.folder.room = kVolume / 4;
      co_await service.catch_up();
      sites.folder.room = UINT64_MAX;
      co_return;
    }
    service.start();
    for (int writes = 0; writes < 3; ++writes) co_await sites.folder.changed.wait();
  });
  co_await sleep_for(1s);
  EXPECT_FALSE(co_await sites.folder.finish());
}

void for_each_interruption(const std::function<Task<>(Sites&, bool is_clean)>& body) {
  for (const bool is_device : {false, true}) {
    for (const bool is_clean : {false, true}) {
      const auto run = [&](Estate& estate) -> Task<> {
        Sites sites(estate);
        co_await sites.begin();
        co_await sites.folder.put("v.img", zeros(kVolume), is_device);
        co_await interrupt_first_copy(sites, is_clean);
        co_await body(sites, is_clean);
      };
      simulate(run, {}, 1);
    }
  }
}

TEST(StandbySafety, LeavesADiskThatWasUsedAfterItsFirstCopyWasCutShort) {
  for_each_interruption([](Sites& sites, bool) -> Task<> {
    const Bytes used = with_text(sites.host.primary->content(), kMiB, "production's");
    co_await sites.folder.put("v.img", used);
    const std::string refusal = co_await sites.refusal();
    EXPECT_THAT(refusal, HasSubstr("another program has written v.img"));
    EXPECT_TRUE(co_await sites.holds(used));
  });
}

TEST(StandbySafety, GoesOnWithItsOwnFirstCopyOfSeveralMoments) {
  for_each_interruption([](Sites& sites, bool is_clean) -> Task<> {
    co_await sites.write_pages(100);
    co_await interrupt_first_copy(sites, !is_clean);
    co_await sites.write_pages(10);
    const standby::GroupStatus status = co_await sites.catch_up();
    EXPECT_TRUE(co_await sites.is_current());
    EXPECT_LT(status.sum.moved_bytes, kVolume);
    EXPECT_TRUE(status.sum.saved.empty());
  });
}

TEST(StandbySafety, GoesBackOnlyWhenItIsTold) {
  const auto body = [](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    const Bytes ancient = sites.host.primary->content();
    const CreateBookmarkRequest pin{.name = "ancient", .pinned = true, .token = 1};
    co_await estate.admin.call_leader("g", pin, 30s);
    co_await sleep_for(10min);
    co_await sites.write_pages(3);
    const Bytes good = sites.host.primary->content();
    const Timestamp time = (co_await sites.catch_up()).held.value().time;
    EXPECT_EQ((co_await sites.catch_up({.delay = 5min})).state, State::kFollowing);
    EXPECT_TRUE(co_await sites.holds(good));

    co_await estate.set_policy({.keep_all = 1s, .keep = {}});
    for (bool is_kept = true; is_kept;) {
      co_await sites.write_pages(1);
      co_await sleep_for(20s);
      co_await await_job(estate.admin, CollectRequest{}, 15s);
      TestReader reader(estate, false);
      is_kept = co_await failure_of(reader.open(Resolved{time})) != ErrorCode::kNotRetained;
    }
    const Duration delay = runtime().wall_time() - time + 1min;
    EXPECT_EQ((co_await sites.catch_up({.delay = delay})).held.value().time, time);
    EXPECT_TRUE(co_await sites.holds(good));
    const standby::Options told{.at = Point(std::string("ancient"))};
    co_await sites.catch_up(told);
    EXPECT_TRUE(co_await sites.holds(ancient));
  };
  simulate(body, {}, 1);
}

TEST(StandbySafety, SeesThatAnAdoptedBucketHasGoneBack) {
  const auto body = [](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    TestReader reader(estate, false);
    Catalogue adopted = co_await find_catalogue(reader.archive.bucket, "g");
    adopted.sequence = kEraLength;
    adopted.state.lose_history(adopted.state.time);
    co_await sleep_for(2min);
    co_await estate.ship();
    const standby::Held idle = (co_await sites.catch_up()).held.value();
    EXPECT_FALSE(co_await standby::has_gone_back(reader.archive, adopted, idle));
    co_await sites.write_pages(1);
    const standby::Held later = (co_await sites.catch_up()).held.value();
    EXPECT_TRUE(co_await standby::has_gone_back(reader.archive, adopted, later));
  };
  simulate(body, {}, 1);
}

TEST(StandbySafety, BeginsNoStepThatLacksRoom) {
  const auto body = [](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    const Timestamp time = (co_await sites.catch_up()).held.value().time;
    const Bytes before = sites.host.primary->content();
    co_await sites.write_pages(20);
    sites.folder.room = 40 * kKiB;
    const standby::GroupStatus status = co_await sites.catch_up();
    EXPECT_EQ(status.trouble.value().code(), ErrorCode::kNoSpace);
    EXPECT_TRUE(co_await sites.holds(before));
    EXPECT_EQ(sites.folder.room, 40 * kKiB);
    EXPECT_EQ((co_await sites.folder.finish()).value().time, time);

    sites.folder.room = kMiB;
    const uint64_t read = sites.folder.image_bytes_read;
    co_await sites.catch_up();
    EXPECT_TRUE(co_await sites.is_current());
    EXPECT_EQ(sites.folder.image_bytes_read, read) << "the failure left a stamp that is not the disk's";
  };
  simulate(body, {}, 1);
}

TEST(StandbySafety, KeepsItsMomentAndItsReleaseIfTakingBackFails) {
  const auto body = [](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    const std::optional<standby::Held> held = (co_await sites.catch_up()).held;
    co_await sites.write_pages(20);
    sites.folder.is_released = true;
    const standby::Options mistyped{.at = Point(std::string("typo")), .takes_back = true};
    const standby::Options plain{.takes_back = true};
    sites.folder.room = 0;
    for (const standby::Options& options : {mistyped, plain}) {
      EXPECT_EQ((co_await sites.catch_up(options)).state, State::kFailing);
      EXPECT_TRUE(co_await sites.folder.finish() == held);
      EXPECT_TRUE(sites.folder.is_released);
    }
    sites.folder.room = UINT64_MAX;
    co_await sites.catch_up(plain);
    EXPECT_TRUE(co_await sites.is_current());
    EXPECT_FALSE(sites.folder.is_released);
  };
  simulate(body, {}, 1);
}

Task<> retire(Estate& estate, TestHost& host) {
  co_await host.stop();
  const ReassignVolumeRequest request{.volume = host.volume_name};
  co_await estate.admin.call_leader("g", request, 30s);
}

TEST(StandbySafety, KeepsARetiredImageWhoseNameIsUsedAgainThroughAKill) {
  simulate(
      [](Estate& estate) -> Task<> {
        Sites sites(estate);
        co_await sites.begin();
        TestHost old(estate, 4 * kKiB, "old");
        TestHost next(estate, 4 * kKiB, "next");
        for (TestHost* host : {&old, &next}) {
          host->volume_name = "logs";
          host->primary->tamper(make_write(0, unique_bytes(estate.world, 4 * kKiB)));
        }
        co_await old.protect();
        co_await estate.ship();
        co_await sites.catch_up();
        co_await retire(estate, old);
        co_await next.protect();
        co_await sites.write_pages(2);
        const Bytes before = co_await sites.folder.content("v.img");
        co_await sites.with_service({}, [&](standby::Service& service) -> Task<> {
          service.start();
          while (sites.folder.names().size() < 3 || sites.folder.names().front().starts_with('.'))
            co_await sites.folder.changed.wait();
        });
        EXPECT_TRUE(co_await sites.holds(before)) << "it was not killed between the renames and the writes";
        EXPECT_TRUE(co_await sites.folder.finish());
        const std::string retired = sites.folder.names().front();
        EXPECT_THAT(retired, testing::EndsWith(".retired"));
        EXPECT_TRUE(co_await sites.folder.content(retired) == old.primary->content());
        EXPECT_TRUE(co_await sites.folder.content("logs.img") == next.primary->content());
      },
      {}, 1);
}

TEST(StandbySafety, FollowsTheOtherVolumesWhileAnAddedOneIsFirstCopied) {
  const auto body = [](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    TestHost added(estate, 8 * kMiB, "other");
    added.volume_name = "added";
    added.primary->tamper(make_write(0, estate.noise(8 * kMiB)));
    added.options.copy_rate = 50 * kKiB;
    co_await added.start();
    for (int step = 0; step < 2; ++step) {
      co_await sites.host.scribble(3);
      co_await sleep_for(40s);
      const standby::Held held = (co_await sites.catch_up()).held.value();
      EXPECT_TRUE(co_await sites.is_current());
      EXPECT_THAT(held.warnings, testing::Contains(HasSubstr("lacks the volume added")));
      EXPECT_THAT(sites.folder.names(), testing::ElementsAre("v.img"));
    }
    co_await sleep_for(2min);
    co_await estate.wait_until_protected();
    co_await estate.ship();
    EXPECT_TRUE((co_await sites.catch_up()).held.value().warnings.empty());
    EXPECT_TRUE(co_await sites.folder.content("added.img") == added.primary->content());
  };
  simulate(body, {}, 1);
}

TEST(StandbySafety, MendsAPageThatCannotBeRead) {
  const auto body = [](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    co_await sites.host.make(make_write(kMiB + 100, unique_bytes(estate.world, 200)));
    co_await estate.ship();
    co_await sites.catch_up();
    sites.folder.spoil("v.img", kMiB);
    for (const uint64_t rotten : {1, 0}) {
      const standby::GroupStatus status = co_await sites.catch_up({.verify_within = 0s});
      EXPECT_EQ(status.state, State::kFollowing);
      EXPECT_EQ(status.sum.rotten_disks, rotten);
    }
    EXPECT_TRUE(co_await sites.is_current());
  };
  simulate(body, {}, 1);
}

TEST(StandbySafety, DoesNotStepOverAnotherMachinesWriteToADevice) {
  const auto body = [](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    co_await sites.folder.put("v.img", zeros(kVolume), true);
    co_await sites.catch_up();
    const Bytes used = with_text(sites.host.primary->content(), kMiB + 9, "mine");
    co_await sites.folder.change_unseen("v.img", 0, used);
    co_await sites.host.make(make_write(kMiB, unique_bytes(estate.world, 4 * kKiB)));
    co_await estate.ship();
    const std::string refusal = co_await sites.refusal();
    EXPECT_THAT(refusal, HasSubstr("another program has written v.img"));
    EXPECT_TRUE(co_await sites.holds(used));
  };
  simulate(body, {}, 1);
}

TEST(StandbySafety, SavesAnotherMachinesWriteToADeviceWhoseMomentHasExpired) {
  const auto body = [](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    co_await sites.folder.put("v.img", zeros(kVolume), true);
    const Timestamp first = (co_await sites.catch_up()).held.value().time;
    const Bytes used = with_text(sites.host.primary->content(), kMiB + 9, "mine");
    co_await sites.folder.change_unseen("v.img", 0, used);
    for (bool is_kept = true; is_kept;) {
      co_await sites.write_pages(5);
      co_await sleep_for(20s);
      co_await await_job(estate.admin, CollectRequest{}, 15s);
      TestReader reader(estate, false);
      is_kept = co_await failure_of(reader.open(Resolved{first})) != ErrorCode::kNotRetained;
    }
    const standby::GroupStatus status = co_await sites.catch_up();
    EXPECT_TRUE(co_await sites.is_current());
    EXPECT_FALSE(status.sum.saved.empty());
    if (status.sum.saved.empty()) co_return;
    EXPECT_TRUE(co_await sites.with_saved(status) == used);
  };
  simulate(body, {.keep_all = 1s, .keep = {}});
}

// The device holds a moment, and the next step will write the page at 1 MiB.
Task<> prepare_step_on_a_device(Sites& sites) {
  co_await sites.begin();
  co_await sites.folder.put("v.img", zeros(kVolume), true);
  co_await sites.catch_up();
  co_await sites.host.make(make_write(kMiB, unique_bytes(sites.estate.world, 4 * kKiB)));
  co_await sites.estate.ship();
}

Task<> until_note(Sites& sites, std::function<bool(const standby::StandbyNote&)> is_due) {
  while (!is_due(standby::decode_note((co_await sites.folder.disk.load(standby::kNoteFile)).value())))
    co_await sleep_for(10us);
}

TEST(StandbySafety, StopsAStepAtAWriteThatAnotherMachineHasMadeSinceItsCheck) {
  simulate([](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await prepare_step_on_a_device(sites);
    const Bytes used = with_text(co_await sites.folder.content("v.img"), kMiB, "mine");
    Scope other;
    other.spawn([&]() -> Task<> {
      co_await until_note(sites, [](const auto& note) { return note.disks.at("v").changes.empty(); });
      co_await sites.folder.change_unseen("v.img", kMiB, Bytes(std::string("mine")));
    });
    for (int tries = 0; tries < 2; ++tries) {
      const standby::GroupStatus status = co_await sites.catch_up();
      EXPECT_FALSE(status.held);
      EXPECT_THAT(status.trouble ? status.trouble->what() : "",
                  HasSubstr("another program has written v.img"));
      EXPECT_TRUE(co_await sites.holds(used));
    }
    const standby::GroupStatus status = co_await sites.catch_up({.takes_back = true});
    EXPECT_TRUE(co_await sites.is_current());
    EXPECT_TRUE(co_await sites.with_saved(status) == used);
  });
}

TEST(StandbySafety, SavesWhatAnotherMachineWroteWhileAStepWasCutShort) {
  for (const bool is_written : {false, true}) {
    simulate([&](Estate& estate) -> Task<> {
      Sites sites(estate);
      co_await prepare_step_on_a_device(sites);
      co_await sites.with_service({}, [&](standby::Service& service) -> Task<> {
        service.start();
        co_await until_note(sites, [](const auto& note) { return note.pending.has_value(); });
      });
      co_await sleep_for(1s);
      if (is_written) co_await sites.folder.change_unseen("v.img", kMiB, Bytes(std::string("mine")));
      EXPECT_TRUE(co_await sites.folder.finish());
      EXPECT_TRUE(co_await sites.is_current());
      std::string saved;
      for (const std::string& name : sites.folder.names()) {
        if (name.ends_with(".saved")) saved = (co_await sites.folder.content(name)).text().substr(kMiB, 4);
      }
      EXPECT_EQ(saved, is_written ? "mine" : "");
    });
  }
}

TEST(StandbySafety, StopsAFirstCopyAtAnotherMachinesWrite) {
  for (const bool is_resumed : {false, true}) {
    simulate([&](Estate& estate) -> Task<> {
      Sites sites(estate);
      co_await sites.begin();
      co_await sites.folder.put("v.img", zeros(kVolume), true);
      if (is_resumed) co_await interrupt_first_copy(sites, true);
      Scope other;
      other.spawn([&]() -> Task<> {
        while (!co_await sites.folder.disk.load(standby::kNoteFile)) co_await sleep_for(10us);
        co_await sites.folder.change_unseen("v.img", kVolume - 4, Bytes(std::string("mine")));
      });
      const std::string refusal = co_await sites.refusal();
      EXPECT_THAT(refusal, HasSubstr("another program has written v.img"));
      EXPECT_EQ((co_await sites.folder.content("v.img")).text().substr(kVolume - 4), "mine");
    });
  }
}

// As `wipefs` does, or with whole pages. History may have moved on, and the copy been cut short again.
TEST(StandbySafety, LeavesAnotherProgramsZerosInWhatItsFirstCopyHadWritten) {
  for (const size_t length : {size_t{2}, 8 * kKiB}) {
    for (const int tries : {1, 2}) {
      const auto body = [&](Estate& estate) -> Task<> {
        Sites sites(estate);
        co_await sites.begin();
        co_await sites.folder.put("v.img", zeros(kVolume), true);
        co_await interrupt_first_copy(sites, true);
        const Bytes copied = co_await sites.folder.content("v.img");
        const size_t offset = copied.text().find_first_not_of('\0');
        if (tries == 2) {
          co_await sites.write_pages(20);
          co_await interrupt_first_copy(sites, false);
        }
        co_await sites.folder.change_unseen("v.img", offset, zeros(length));
        const std::string refusal = co_await sites.refusal();
        EXPECT_THAT(refusal, HasSubstr("another program has written v.img"));
        EXPECT_TRUE((co_await sites.folder.content("v.img")).slice(offset, length) == zeros(length));
      };
      simulate(body, {}, 1);
    }
  }
}

TEST(StandbySafety, KnowsAlsoTheWritesOfAFirstCopyThatAFailureHasCutShort) {
  const auto body = [](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    co_await sites.folder.put("v.img", zeros(kVolume), true);
    co_await interrupt_first_copy(sites, true);
    const size_t offset = (co_await sites.folder.content("v.img")).text().find_last_not_of('\0');
    co_await sites.folder.change_unseen("v.img", offset, zeros(1));
    const std::string refusal = co_await sites.refusal();
    EXPECT_THAT(refusal, HasSubstr("another program has written v.img"));
  };
  simulate(body, {}, 2);
}

// Another machine writes zeros, or else text, where a first copy has not been.
TEST(KnownIssue, StandbyOverwritesUnseenWrites) {
  expect_known_issue("is_kept", [](bool are_zeros) {
    const auto body = [&](Estate& estate) -> Task<> {
      Sites sites(estate);
      co_await sites.begin();
      co_await sites.folder.put("v.img", zeros(kVolume), true);
      co_await interrupt_first_copy(sites, false);
      const Bytes written = are_zeros ? zeros(64) : Bytes(std::string(64, 'x'));
      const size_t offset = (co_await sites.folder.content("v.img")).text().find(zeros(64).text());
      co_await sites.folder.change_unseen("v.img", offset, written);
      co_await sites.catch_up();
      const bool is_kept = (co_await sites.folder.content("v.img")).slice(offset, 64) == written;
      EXPECT_TRUE(is_kept);
    };
    simulate(body, {}, 1);
  });
}

TEST(StandbySafety, TakesNoLaterDateFromAClusterThatIsFenced) {
  const auto body = [](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    const standby::Held first = (co_await sites.catch_up()).held.value();
    co_await sleep_for(2min);
    co_await estate.ship();
    co_await write_label({*estate.admin_store, {}}, 1, {7});
    const std::string refusal = co_await sites.refusal();
    EXPECT_THAT(refusal, HasSubstr("being adopted"));
    EXPECT_EQ((co_await sites.folder.finish()).value().time, first.time);
  };
  simulate(body, {}, 1);
}

TEST(StandbySafety, GoesOnFromAnUnprovenMomentThatHasExpired) {
  const auto body = [](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    co_await sites.write_pages(5);
    estate.etcd.faults().down = true;
    sites.host.power_cut();
    const Timestamp doubtful = co_await Estate::moment();
    for (auto& [name, machine] : estate.machines) machine.node.reset();
    estate.etcd.faults().down = false;
    for (auto& [name, machine] : estate.machines) {
      machine.journal.power_cut();
      co_await estate.start_node(name);
    }
    co_await estate.admin.call_leader("g", GiveUpRequest{.host = "host"}, 5s);
    co_await estate.ship();
    const standby::GroupStatus taken = co_await sites.catch_up({.at = doubtful, .accepts_unproven = true});
    EXPECT_TRUE(taken.held.value().is_unproven);

    co_await sites.begin();
    for (int round = 0; round < 4; ++round) {
      co_await sleep_for(1min);
      co_await sites.write_pages(5);
      co_await await_job(estate.admin, CollectRequest{}, 15s);
    }
    EXPECT_EQ(co_await sites.refusal(), "none");
    EXPECT_TRUE(co_await sites.is_current());
  };
  simulate(body, {.keep_all = 1min, .keep = {{1h, 24h}}}, 1);
}

TEST(StandbySafety, SavesWhatADeviceHadBeyondTheEndOfAVolumeThatGrows) {
  const auto body = [](Estate& estate) -> Task<> {
    Sites sites(estate);
    co_await sites.begin();
    const Bytes old = with_text(sites.host.primary->content(), kVolume, std::string(8 * kKiB, 'x'));
    co_await sites.folder.put("v.img", old, true);
    co_await sites.catch_up();
    co_await estate.order({.kind = OrderKind::kResize, .size = old.size()});
    co_await sites.host.make(make_write(kVolume + kKiB, unique_bytes(estate.world, kKiB)));
    co_await estate.ship();
    const standby::GroupStatus status = co_await sites.catch_up();
    EXPECT_TRUE(co_await sites.is_current());
    EXPECT_TRUE(co_await sites.with_saved(status) == old);
  };
  simulate(body, {}, 1);
}

}  // namespace
}  // namespace varve
