// It is here for the real encoders.
#include <gtest/gtest.h>

#include "encoders.h"
#include "node/log/texture_meter.h"
#include "stored/format/alert_pins.h"
#include "stored/format/lz4_record.h"
#include "stored/timeline/retention.h"

namespace varve {
namespace {

using encoders::Content;

constexpr VolumeId kVolume{1};
constexpr uint64_t kSize = 20 * kMiB;  // So 1 MiB is suspicious.

// One volume's log, as its splitter sends it and its leader sequences it. The parameter is the size of a
// write.
class Encryption : public testing::TestWithParam<size_t> {
 protected:
  Encryption() { state_.volumes[kVolume] = {.name = "v", .size = kSize, .phase = VolumePhase::kProtected}; }

  // Returns the moment just before.
  Timestamp write(ByteView content, bool is_copy = false) {
    const Timestamp before = state_.time + 1ms - 1ns;
    for (size_t at = 0; at < content.size(); at += GetParam()) {
      const Record whole =
          make_write(0, Bytes::copy_of(content.subspan(at, std::min(GetParam(), content.size() - at))));
      Record record = compressor_.compress({&whole, 1}).front();
      record.volume = kVolume;
      record.is_copy = is_copy;
      record.position = state_.position + 1;
      record.time = state_.time + 1ms;
      record.texture = meter_.measure(record, kSize);
      state_.apply(record);
    }
    return before;
  }

  Content cipher(size_t size) {
    Content content(size);
    std::ranges::generate(content, std::ref(random_));
    return content;
  }

  static const Content& text() {
    static const Content kText = encoders::rows(4 * kMiB, 1);
    return kText;
  }

  // A block of ext4's journal.
  Timestamp commit() {
    Content block = {0xc0, 0x3b, 0x39, 0x98, 0, 0, 0, 2};
    block.resize(4 * kKiB);
    return write(block);
  }

  // It rewrites half of what an attack has encrypted, and a journal.
  void roll_back() {
    state_.apply({.kind = RecordKind::kRollBack,
                  .position = state_.position + 1,
                  .time = state_.time + 1ms,
                  .payload = encode(RollBack{.volumes = {kVolume}})});
    commit();
    write(ByteView(text()).first(kMiB));
    state_.apply({.kind = RecordKind::kRolledBack,
                  .position = state_.position + 1,
                  .time = state_.time + 1ms,
                  .volume = kVolume});
  }

  EncryptionAlert alert() const { return state_.live_alerts().at("v"); }
  bool is_quiet() const { return state_.live_alerts().empty(); }

  Retention retained() const {
    return plan_retention({.keep_all = 1s, .keep = {}}, state_, {}, state_.time,
                          with_pins_of_log({}, state_));
  }

  GroupState state_{.time = Timestamp(1000 * 24h), .first_point = Timestamp(999 * 24h)};

 private:
  std::mt19937 random_{GetParam()};
  PayloadCompressor compressor_;
  TextureMeter meter_;
};

INSTANTIATE_TEST_SUITE_P(WriteSizes, Encryption, testing::Values(4 * kKiB, 48 * kKiB, 256 * kKiB));

TEST_P(Encryption, PinsTheMomentBeforeItBeganAndNoLaterAlertMovesThat) {
  write(text(), true);
  const Timestamp clean = write(cipher(2 * kMiB));
  EXPECT_EQ(alert().last_clean, clean);
  write(text());
  state_.time += 1h;
  write(cipher(2 * kMiB));
  EXPECT_EQ(alert().last_clean, clean);
  state_.time += 29 * 24h;
  EXPECT_FALSE(state_.expire_alerts(state_.time));
  EXPECT_TRUE(retained().keeps(clean));
  state_.time += 24h;
  EXPECT_TRUE(state_.expire_alerts(state_.time));
  EXPECT_TRUE(is_quiet());
  EXPECT_FALSE(retained().keeps(clean));
}

TEST_P(Encryption, NamesAMomentFromBeforeTheCommitsThatMayHaveDeletedTheFiles) {
  write(text());
  commit();
  state_.time += 5min;
  const Timestamp clean = commit();
  for (int more = 0; more < 5; ++more) {
    state_.time += 5s;
    commit();
  }
  state_.time += 15s;
  EXPECT_TRUE(retained().keeps(clean));
  write(cipher(2 * kMiB));
  EXPECT_EQ(alert().last_clean, clean);
}

TEST_P(Encryption, AFileSystemThatAlwaysCommitsCostsOneToThreeMinutes) {
  const GroupState start = state_;
  for (int commits = 100; commits < 115; ++commits) {
    state_ = start;
    write(text());
    for (int each = 0; each < commits; ++each, state_.time += 5s) commit();
    const Timestamp onset = write(cipher(2 * kMiB));
    EXPECT_TRUE(onset - 3min < alert().last_clean && alert().last_clean <= onset - 55s) << commits;
  }
}

TEST_P(Encryption, EarlierMomentsArePinnedToo) {
  write(text());
  const Timestamp clean = write(cipher(2 * kMiB));
  state_.time += 1h;
  for (const Duration back : std::initializer_list<Duration>{10min, 1h, 24h})
    EXPECT_TRUE(retained().keeps(clean - back));
}

TEST_P(Encryption, EachAttackAfterARollbackGetsItsOwnMoment) {
  write(text());
  std::vector<Timestamp> earlier = {write(cipher(3 * kMiB))};
  for (int attack = 0; attack < 4; ++attack) {
    const Timestamp raised = alert().raised;
    roll_back();
    write(ByteView(text()).first(64 * kKiB));
    const Timestamp clean = write(cipher(3 * kMiB));
    EXPECT_EQ(alert().last_clean, clean);
    EXPECT_GT(alert().raised, raised);
    EXPECT_EQ(pins_of_alert(state_, "v").other_attacks, earlier);
    earlier.push_back(clean);
  }
  state_.time += 1h;
  for (const Timestamp clean : earlier) EXPECT_TRUE(retained().keeps(clean));
}

TEST_P(Encryption, ALaterAttackWithNoRollbackIsNamedBesideTheFirst) {
  write(text());
  const Timestamp first = write(cipher(2 * kMiB));
  state_.time += 1h;
  const Timestamp second = write(cipher(2 * kMiB));
  EXPECT_EQ(alert().last_clean, first);
  EXPECT_EQ(pins_of_alert(state_, "v").other_attacks, std::vector{second});
}

TEST_P(Encryption, ACopyOfCompressedFilesDoesNotDateIt) {
  write(text(), true);
  write(encoders::zstd(3)(text()), true);
  const Timestamp clean = write(cipher(2 * kMiB));
  EXPECT_EQ(alert().last_clean, clean);
}

TEST_P(Encryption, OneThatBeganInTheFirstCopyNamesTheFirstPoint) {
  state_.first_point.reset();
  write(text(), true);
  write(cipher(2 * kMiB));
  state_.first_point = state_.time += 1s;
  EXPECT_EQ(alert().last_clean, *state_.first_point);
}

TEST_P(Encryption, KeepsTheMomentWhileItIsNotYetSure) {
  write(text());
  const Timestamp clean = write(cipher(kMiB / 2));
  state_.time += 1min;
  EXPECT_TRUE(is_quiet());
  EXPECT_TRUE(retained().keeps(clean));
  state_.time += 1h;
  EXPECT_FALSE(retained().keeps(clean));
}

TEST_P(Encryption, PlainWritesInBetweenDoNotMakeItsStartLater) {
  write(text());
  const Timestamp clean = write(cipher(kMiB / 4));
  write(ByteView(text()).first(kMiB));
  write(cipher(2 * kMiB));
  EXPECT_EQ(alert().last_clean, clean);
}

TEST_P(Encryption, IsSeenInSmallFilesThatArePaddedWithZeros) {
  write(text());
  Content files;
  for (size_t size = 3000; files.size() < 3 * kMiB; size = 3000 + ((size + 7919) % 20'000)) {
    encoders::append(files, cipher(size));
    files.resize((files.size() + 4095) / 4096 * 4096);
  }
  const Timestamp clean = write(files);
  EXPECT_EQ(alert().last_clean, clean);
}

TEST_P(Encryption, RandomKeysInHalfEmptyPagesArePlain) {
  Content pages;
  while (pages.size() < 3 * kMiB) {
    encoders::append(pages, cipher(2 * kKiB));
    pages.resize(pages.size() + (2 * kKiB));
  }
  write(text());
  write(pages);
  EXPECT_TRUE(is_quiet());
}

TEST_P(Encryption, CompressedDataRaisesNothingUntilItIsEncrypted) {
  write(text());
  for (const auto& compress : {encoders::deflated(31, 6), encoders::zstd(3)}) {
    const Content compressed = compress(text());
    for (int round = 0; round < 3; ++round) write(compressed);
  }
  EXPECT_TRUE(is_quiet());
  const Timestamp clean = write(cipher(2 * kMiB));
  EXPECT_LE(alert().last_clean, clean);
  EXPECT_GT(alert().last_clean, clean - 100ms);
}

TEST_P(Encryption, AVolumeThatWasAlwaysEncryptedRaisesNothing) {
  write(Content(4 * kMiB));
  write(ByteView(text()).first(32 * kKiB));
  for (int round = 0; round < 3; ++round) {
    write(cipher(2 * kMiB));
    write(ByteView(text()).first(kMiB / 2));
    state_.time += 1h;
  }
  EXPECT_TRUE(is_quiet());
}

TEST_P(Encryption, ADismissalEndsOnlyTheAlertThatItNames) {
  write(text());
  const Timestamp first = write(cipher(2 * kMiB));
  const Timestamp raised = alert().raised;
  EXPECT_TRUE(state_.dismiss_alert("v", raised));
  state_.time += 2s;
  EXPECT_TRUE(is_quiet());
  EXPECT_FALSE(retained().keeps(first));
  const Timestamp second = write(cipher(2 * kMiB));
  EXPECT_FALSE(state_.dismiss_alert("v", raised));
  EXPECT_EQ(alert().last_clean, second);
}

TEST_P(Encryption, ThePinOutlastsAStepOfTheClockAndItsVolumeAndAvoidsAGap) {
  write(text());
  const Timestamp clean = write(cipher(2 * kMiB));
  state_.mistimed.push_back({state_.time, state_.time + (400 * 24h)});
  state_.time += 401 * 24h;
  state_.volumes.clear();
  EXPECT_TRUE(retained().keeps(clean));
  state_.gaps.push_back({clean - 5s, clean + 5s});
  EXPECT_EQ(alert().last_clean, clean - 5s);
}

TEST_P(Encryption, ThePinDoesNotAgeWhileTheClusterIsOff) {
  write(text());
  const Timestamp clean = write(cipher(2 * kMiB));
  const Timestamp switched_off = state_.time;
  state_.time += 31 * 24h;
  write(cipher(2 * kMiB));
  EXPECT_FALSE(state_.expire_alerts(switched_off + 1s));
  EXPECT_TRUE(retained().keeps(clean));
}

TEST_P(Encryption, RetentionKeepsEachMomentThatAnAlertMayYetName) {
  write(text());
  const Timestamp clean = write(cipher(kMiB / 4));
  write(ByteView(text()).first(kMiB));
  state_.time += 35s;
  const Retention before_the_attack = retained();
  write(cipher(2 * kMiB));
  EXPECT_EQ(alert().last_clean, clean);
  EXPECT_TRUE(before_the_attack.keeps(clean));
}

}  // namespace
}  // namespace varve
