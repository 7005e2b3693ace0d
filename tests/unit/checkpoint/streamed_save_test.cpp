// Saves whose chunks come one by one, and do not fit the bound on memory.
#include <gmock/gmock.h>

#include "unit/checkpoint/checkpoint_stores.hpp"

namespace halo {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::IsEmpty;

/// Feeds node 0's save as a stepper does: the next chunk only while few bytes are not yet freed.
class Feeder {
 public:
  static constexpr uint64_t memory_bytes = 30'000;
  static constexpr size_t rounds = 8;

  explicit Feeder(CheckpointStores& stores, uint64_t step = 10, double seconds = 0, size_t threads = 1,
                  size_t rounds = Feeder::rounds)
      : stores_(stores) {
    const World& world = stores.model->world;
    SaveOrder order{.id = {CheckpointStores::run, step, 1},
                    .model = stores.model,
                    .replicas = stores.listed(),
                    .seconds = seconds,
                    .threads = threads,
                    .memory_bytes = memory_bytes};
    for (size_t round = 0; round < rounds; ++round) {
      for (const Bytes& chunk : stores.chunks(0)) {
        digest += chunks_.emplace_back(compress_chunk(world, unpack(world, chunk))).digest;
        order.plain_bytes += chunk.size();
      }
    }
    job = stores[0].begin_save(std::move(order), [this](SaveResult given) { result = std::move(given); });
  }

  void feed(size_t most = SIZE_MAX) {
    for (most_ = most; next_ < std::min(most, chunks_.size()) && held_ < memory_bytes;) {
      const size_t bytes = chunks_[next_].bytes.size();
      held_ += bytes;
      job->add(std::move(chunks_[next_++]), [this, bytes] {
        held_ -= bytes;
        feed(most_);
      });
      if (next_ == chunks_.size()) job->finish();
    }
  }

  bool all_freed() const { return next_ == chunks_.size() && held_ == 0; }

  const SaveResult& await() {
    feed();
    EXPECT_TRUE(stores_.world.run_until([&] { return result.has_value(); }, 60min));
    return result.value();
  }

  void expect_saved() {
    ASSERT_EQ(await().failure, "");
    EXPECT_EQ(count_copies(result->part.shards, stores_.replicas).machines, 2);
    const CheckResult check = stores_.verify(result->part.shards);
    EXPECT_THAT(check.faults, IsEmpty());
    EXPECT_EQ(check.digest, digest);
    EXPECT_EQ(result->part.digest, digest);
  }

  Digest digest;
  std::optional<SaveResult> result;
  std::unique_ptr<CheckpointStore::Saving> job;

 private:
  CheckpointStores& stores_;
  std::vector<CompressedChunk> chunks_;
  size_t next_ = 0, most_ = 0;
  uint64_t held_ = 0;
};

TEST(StreamedSave, StepsWaitOnlyForTheOwnDiskAndTheReplicaKeepsItsPace) {
  CheckpointStores stores(6);
  uint64_t sent_to_others = 0;
  stores.world.on_send = [&](sim::Machine& from, const Address& to, Lane, ByteView bytes) {
    if (from.address() != to) sent_to_others += bytes.size();
  };
  Feeder feeder(stores);
  feeder.feed();
  ASSERT_TRUE(stores.world.run_until([&] { return feeder.all_freed(); }, 1min));
  EXPECT_EQ(sent_to_others, 0);

  const Duration freed_at = stores.world.now();
  const Manifest part = feeder.await().part;
  EXPECT_GT(seconds_of(stores.world.now() - freed_at),
            0.8 * static_cast<double>(part.bytes()) / CheckpointStores::settings("").bytes_per_second);
  feeder.expect_saved();
  std::set<std::string> replicas;
  for (const Shard& shard : part.shards) replicas.insert(shard.replicas.begin(), shard.replicas.end());
  EXPECT_EQ(replicas.size(), 5);
}

TEST(StreamedSave, AHurriedOneGoesToAllReplicasAtOnceAndReadsNothingBack) {
  CheckpointStores stores(6);
  Feeder feeder(stores);
  feeder.job->hurry();
  feeder.feed(Feeder::rounds * CheckpointStores::chunks_per_node - 1);
  stores.world.run_for(10s);
  for (size_t node = 0; node < 5; ++node)
    EXPECT_THAT(stores.machine(node).drive().list("incoming"), Not(IsEmpty()));
  feeder.expect_saved();
}

TEST(StreamedSave, AHurriedOneOnManyThreadsMakesTheSameShards) {
  CheckpointStores alone(2), helped(2);
  helped.use_chunks_of(alone);
  Feeder calm(alone), hurried(helped, 10, 0, 3);
  hurried.job->hurry();
  hurried.expect_saved();
  EXPECT_EQ(hurried.result->part.shards, calm.await().part.shards);
}

TEST(StreamedSave, AHurriedOneSendsLessToASlowReplica) {
  CheckpointStores stores(6);
  stores.machine(2).faults.disk_slowdown = 100;
  Feeder feeder(stores, 10, 0, 1, /*rounds=*/40);
  feeder.job->hurry();
  feeder.expect_saved();
  const Manifest& part = feeder.result->part;
  ASSERT_EQ(part.shards.size(), 4);
  ASSERT_THAT(part.shards[1].replicas, testing::Contains("n2"));
  EXPECT_LT(part.shards[1].bytes, part.bytes() / 8);
}

TEST(StreamedSave, HasAShardForEachListOfPlacesIfTheChunksSuffice) {
  for (const size_t chunks : {2, 12}) {
    CheckpointStores stores(4);
    const World& world = stores.model->world;
    const std::vector<std::vector<std::string>> places{{"n1", "n2"}, {"n3", "n0"}, {"n2", "n3"}};
    const SaveResult result = stores.wait<SaveResult>([&](auto done) {
      auto job = stores[0].begin_save({.id = {CheckpointStores::run, 10, 1},
                                       .model = stores.model,
                                       .replicas = stores.listed(),
                                       .beside = places,
                                       .memory_bytes = 1},
                                      done);
      for (size_t index = 0; index < chunks; ++index)
        job->add(compress_chunk(world, unpack(world, stores.chunks(0)[index])), {});
      job->finish();
      return job;
    });
    ASSERT_EQ(result.part.shards.size(), std::min(chunks, places.size())) << result.failure;
    for (size_t index = 0; index < result.part.shards.size(); ++index)
      EXPECT_EQ(result.part.shards[index].replicas, places[index]);
    EXPECT_EQ(stores.verify(result.part.shards).digest, result.part.digest);
  }
}

TEST(StreamedSave, SlowDisksOnlyDelayIt) {
  for (const std::vector<size_t>& slow : {std::vector<size_t>{0}, {1}, {0, 1}}) {
    for (const bool hurried : {false, true}) {
      SCOPED_TRACE(fmt::format("{} slow from {}, hurried {}", slow.size(), slow[0], hurried));
      CheckpointStores stores(2);
      for (const size_t node : slow) stores.machine(node).faults.disk_slowdown = 400;
      Feeder feeder(stores);
      if (hurried) feeder.job->hurry();
      feeder.expect_saved();
    }
  }
}

TEST(StreamedSave, ItOutlastsALongWaitForTheNextChunk) {
  CheckpointStores stores(2);
  Feeder feeder(stores);
  feeder.feed(50);
  stores.world.run_for(20min);
  stores.inventory(0);  // gives up shards whose senders are silent
  EXPECT_FALSE(feeder.job->is_busy());
  feeder.expect_saved();
}

TEST(StreamedSave, GoesRoundAnOwnDiskThatIsKnownToBeFull) {
  CheckpointStores stores(3);
  stores.machine(0).drive().capacity_bytes = 100'000;
  Feeder(stores).expect_saved();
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
    CheckpointStores stores(3);
    Feeder first(stores, 10);
    first.feed(50);
    stores.world.run_for(5s);
    trouble(stores.machine(0), true);
    EXPECT_THAT(first.await().failure, HasSubstr("n0"));
    first.job.reset();

    Feeder(stores, 20).expect_saved();

    trouble(stores.machine(0), false);
    stores.world.run_for(1min);
    Feeder(stores, 30).expect_saved();
    Feeder last(stores, 40);
    for (const size_t node : {1, 2}) stores.machine(node).pause();
    last.feed();
    EXPECT_TRUE(stores.world.run_until([&] { return last.all_freed(); }, 5s));
  }
}

TEST(StreamedSave, AnOwnDiskThatGivesNoShardBackCostsOnlyOneSave) {
  for (const bool hangs : {false, true}) {
    CheckpointStores stores(3);
    sim::Machine::Faults& faults = stores.machine(0).faults;
    Feeder first(stores, 10);
    first.feed();
    ASSERT_TRUE(stores.world.run_until([&] { return stores[0].held().size() == most_shards_of_part; }, 1min));
    faults.disk_hangs = hangs;
    if (!hangs) faults.read_fails = [](const std::string&) { return make_error_code(std::errc::io_error); };
    if (hangs) stores[0].inventory([](const std::vector<Shard>&) {});
    EXPECT_NE(first.await().failure, "");
    first.job.reset();

    EXPECT_TRUE(stores[0].disk_health().fails);
    for (const uint64_t step : {20, 30}) EXPECT_EQ(Feeder(stores, step).await().failure, "");
  }
}

TEST(StreamedSave, ShowsWhichDiskIsSlow) {
  CheckpointStores stores(2);
  stores.machine(0).faults.disk_slowdown = 400;
  for (const uint64_t step : {10, 20}) Feeder(stores, step).expect_saved();
  EXPECT_GT(stores[1].disk_health().window_seconds, 0);
  EXPECT_GT(stores[0].disk_health().window_seconds, 10 * stores[1].disk_health().window_seconds);
}

TEST(StreamedSave, ShardsThatArriveTogetherLeaveTheReserve) {
  CheckpointStores stores(3);
  sim::Drive& drive = stores.machine(1).drive();
  drive.capacity_bytes = 150'000;
  Feeder feeder(stores);
  feeder.job->hurry();
  feeder.feed();
  uint64_t least_free = drive.free_bytes();
  stores.world.run_until(
      [&] {
        least_free = std::min(least_free, drive.free_bytes());
        return feeder.result.has_value();
      },
      1min);
  EXPECT_GE(least_free, CheckpointStores::settings("").reserve_bytes);
  feeder.expect_saved();
}

/// Whatever a save or an inventory claims must be on the disks, whenever the power goes.
TEST(StreamedSave, NoClaimIsFalseAfterAPowerCutAtAnyMoment) {
  size_t saved = 0, interrupted = 0;
  for (uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    CheckpointStores stores(3, seed);
    Feeder feeder(stores);
    if (seed % 3 == 0) feeder.job->hurry();
    feeder.feed();
    stores.world.run_for(12ms * seed);
    feeder.job.reset();
    stores.cut_all_power();
    stores.world.run_for(1min);
    for (size_t node = 0; node < stores.size(); ++node) {
      ASSERT_THAT(stores.verify(stores.inventory(node)).faults, IsEmpty());
      ASSERT_THAT(stores.machine(node).drive().list("incoming"), IsEmpty());
    }
    ++(feeder.result ? saved : interrupted);
    if (!feeder.result) continue;
    const CheckResult check = stores.verify(feeder.result->part.shards);
    ASSERT_THAT(check.faults, IsEmpty());
    ASSERT_EQ(check.digest, feeder.digest);
  }
  EXPECT_GT(saved, 0);
  EXPECT_GT(interrupted, 0);
}

TEST(StreamedSave, AReplicaThatIsLostAtAnyMomentIsReplaced) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    CheckpointStores stores(4, seed);
    sim::Machine& victim = stores.machine(1 + seed % 3);
    Feeder feeder(stores);
    if (seed % 2 == 0) feeder.job->hurry();
    feeder.feed();
    stores.world.run_until([&] { return feeder.result.has_value(); }, 15ms * seed);
    victim.cut_power();
    feeder.await();
    victim.start();
    feeder.expect_saved();
  }
}

}  // namespace
}  // namespace halo
