// Saves whose parcels come one by one, and do not fit the bound on memory.
#include <gmock/gmock.h>

#include "unit/checkpoint/vaults.hpp"

namespace halo {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::IsEmpty;

/// Feeds node 0's save as a stepper does: the next parcel only while few bytes are not yet freed.
class Feeder {
 public:
  static constexpr uint64_t memory_bytes = 30'000;
  static constexpr size_t rounds = 8;

  explicit Feeder(Vaults& vaults, uint64_t step = 10, double seconds = 0, size_t threads = 1)
      : vaults_(vaults) {
    const World& world = vaults.model->world;
    SaveOrder order{.id = {Vaults::run, step, 1},
                    .model = vaults.model,
                    .holders = vaults.listed(),
                    .seconds = seconds,
                    .threads = threads,
                    .memory_bytes = memory_bytes};
    for (size_t round = 0; round < rounds; ++round) {
      for (const Bytes& parcel : vaults.parcels(0)) {
        digest += parcels_.emplace_back(compress_parcel(world, unpack(world, parcel))).digest;
        order.plain_bytes += parcel.size();
      }
    }
    job = vaults[0].begin_save(std::move(order), [this](SaveResult given) { result = std::move(given); });
  }

  void feed(size_t most = SIZE_MAX) {
    for (most_ = most; next_ < std::min(most, parcels_.size()) && held_ < memory_bytes;) {
      const size_t bytes = parcels_[next_].bytes.size();
      held_ += bytes;
      job->add(std::move(parcels_[next_++]), [this, bytes] {
        held_ -= bytes;
        feed(most_);
      });
      if (next_ == parcels_.size()) job->finish();
    }
  }

  bool all_freed() const { return next_ == parcels_.size() && held_ == 0; }

  const SaveResult& await() {
    feed();
    EXPECT_TRUE(vaults_.world.run_until([&] { return result.has_value(); }, 60min));
    return result.value();
  }

  void expect_saved() {
    ASSERT_EQ(await().failure, "");
    EXPECT_EQ(count_copies(result->part.pieces, vaults_.holders).machines, 2);
    const CheckResult check = vaults_.verify(result->part.pieces);
    EXPECT_THAT(check.faults, IsEmpty());
    EXPECT_EQ(check.digest, digest);
    EXPECT_EQ(result->part.digest, digest);
  }

  Digest digest;
  std::optional<SaveResult> result;
  std::unique_ptr<Vault::Saving> job;

 private:
  Vaults& vaults_;
  std::vector<CompressedParcel> parcels_;
  size_t next_ = 0, most_ = 0;
  uint64_t held_ = 0;
};

TEST(StreamedSave, StepsWaitOnlyForTheOwnDiskAndTheReplicaKeepsItsPace) {
  Vaults vaults(6);
  uint64_t sent_to_others = 0;
  vaults.world.on_send = [&](sim::Machine& from, const Address& to, Lane, ByteView bytes) {
    if (from.address() != to) sent_to_others += bytes.size();
  };
  Feeder feeder(vaults);
  feeder.feed();
  ASSERT_TRUE(vaults.world.run_until([&] { return feeder.all_freed(); }, 1min));
  EXPECT_EQ(sent_to_others, 0);

  const Duration freed_at = vaults.world.now();
  const Manifest part = feeder.await().part;
  EXPECT_GT(seconds_of(vaults.world.now() - freed_at),
            0.8 * static_cast<double>(part.bytes()) / Vaults::settings("").bytes_per_second);
  feeder.expect_saved();
  std::set<std::string> holders;
  for (const Piece& piece : part.pieces) holders.insert(piece.holders.begin(), piece.holders.end());
  EXPECT_EQ(holders.size(), 5);
}

TEST(StreamedSave, AHurriedOneGoesToAllHoldersAtOnceAndReadsNothingBack) {
  Vaults vaults(6);
  Feeder feeder(vaults);
  feeder.job->hurry();
  feeder.feed(Feeder::rounds * Vaults::parcels_per_node - 1);
  vaults.world.run_for(10s);
  for (size_t node = 0; node < 5; ++node)
    EXPECT_THAT(vaults.machine(node).drive().list("incoming"), Not(IsEmpty()));
  feeder.expect_saved();
}

TEST(StreamedSave, AHurriedOneOnManyThreadsMakesTheSamePieces) {
  Vaults alone(2), helped(2);
  helped.use_parcels_of(alone);
  Feeder calm(alone), hurried(helped, 10, 0, 3);
  hurried.job->hurry();
  hurried.expect_saved();
  EXPECT_EQ(hurried.result->part.pieces, calm.await().part.pieces);
}

TEST(StreamedSave, SlowDisksOnlyDelayIt) {
  for (const std::vector<size_t>& slow : {std::vector<size_t>{0}, {1}, {0, 1}}) {
    for (const bool hurried : {false, true}) {
      SCOPED_TRACE(fmt::format("{} slow from {}, hurried {}", slow.size(), slow[0], hurried));
      Vaults vaults(2);
      for (const size_t node : slow) vaults.machine(node).faults.disk_slowdown = 400;
      Feeder feeder(vaults);
      if (hurried) feeder.job->hurry();
      feeder.expect_saved();
    }
  }
}

TEST(StreamedSave, ItOutlastsALongWaitForTheNextParcel) {
  Vaults vaults(2);
  Feeder feeder(vaults);
  feeder.feed(50);
  vaults.world.run_for(20min);
  vaults.inventory(0);  // gives up pieces whose senders are silent
  EXPECT_FALSE(feeder.job->is_busy());
  feeder.expect_saved();
}

TEST(StreamedSave, GoesRoundAnOwnDiskThatIsKnownToBeFull) {
  Vaults vaults(3);
  vaults.machine(0).drive().capacity_bytes = 100'000;
  Feeder(vaults).expect_saved();
}

TEST(StreamedSave, AnOwnDiskThatFailsInTheMiddleCostsOnlyThatSave) {
  const std::vector<std::function<void(sim::Machine&, bool)>> troubles = {
      [](sim::Machine& machine, bool on) { machine.drive().capacity_bytes = on ? 0 : 1 << 30; },
      [](sim::Machine& machine, bool on) { machine.faults.disk_hangs = on; },
      [](sim::Machine& machine, bool on) {
        machine.faults.disk_fails = [on](const std::string&) { return on; };
      },
  };
  for (const auto& trouble : troubles) {
    Vaults vaults(3);
    Feeder first(vaults, 10);
    first.feed(50);
    vaults.world.run_for(5s);
    trouble(vaults.machine(0), true);
    EXPECT_THAT(first.await().failure, HasSubstr("n0"));
    first.job.reset();

    Feeder(vaults, 20).expect_saved();

    trouble(vaults.machine(0), false);
    vaults.world.run_for(1min);
    Feeder(vaults, 30).expect_saved();
    Feeder last(vaults, 40);
    for (const size_t node : {1, 2}) vaults.machine(node).pause();
    last.feed();
    EXPECT_TRUE(vaults.world.run_until([&] { return last.all_freed(); }, 5s));
  }
}

TEST(StreamedSave, PiecesThatArriveTogetherLeaveTheReserve) {
  Vaults vaults(3);
  sim::Drive& drive = vaults.machine(1).drive();
  drive.capacity_bytes = 150'000;
  Feeder feeder(vaults);
  feeder.job->hurry();
  feeder.feed();
  uint64_t least_free = drive.free_bytes();
  vaults.world.run_until(
      [&] {
        least_free = std::min(least_free, drive.free_bytes());
        return feeder.result.has_value();
      },
      1min);
  EXPECT_GE(least_free, Vaults::settings("").reserve_bytes);
  feeder.expect_saved();
}

/// Whatever a save or an inventory claims must be on the disks, whenever the power goes.
TEST(StreamedSave, NoClaimIsFalseAfterAPowerCutAtAnyMoment) {
  size_t saved = 0, interrupted = 0;
  for (uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    Vaults vaults(3, seed);
    Feeder feeder(vaults);
    if (seed % 3 == 0) feeder.job->hurry();
    feeder.feed();
    vaults.world.run_for(12ms * seed);
    feeder.job.reset();
    vaults.cut_all_power();
    vaults.world.run_for(1min);
    for (size_t node = 0; node < vaults.size(); ++node) {
      ASSERT_THAT(vaults.verify(vaults.inventory(node)).faults, IsEmpty());
      ASSERT_THAT(vaults.machine(node).drive().list("incoming"), IsEmpty());
    }
    ++(feeder.result ? saved : interrupted);
    if (!feeder.result) continue;
    const CheckResult check = vaults.verify(feeder.result->part.pieces);
    ASSERT_THAT(check.faults, IsEmpty());
    ASSERT_EQ(check.digest, feeder.digest);
  }
  EXPECT_GT(saved, 0);
  EXPECT_GT(interrupted, 0);
}

TEST(StreamedSave, AHolderThatIsLostAtAnyMomentIsReplaced) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    Vaults vaults(4, seed);
    sim::Machine& victim = vaults.machine(1 + seed % 3);
    Feeder feeder(vaults);
    if (seed % 2 == 0) feeder.job->hurry();
    feeder.feed();
    vaults.world.run_until([&] { return feeder.result.has_value(); }, 15ms * seed);
    victim.cut_power();
    feeder.await();
    victim.start();
    feeder.expect_saved();
  }
}

}  // namespace
}  // namespace halo
