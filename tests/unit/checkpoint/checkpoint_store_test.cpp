// What a checkpoint store does when nothing goes wrong.
#include <set>

#include "checkpoint/upload.hpp"
#include "unit/checkpoint/checkpoint_stores.hpp"

namespace halo {
namespace {

using namespace std::chrono_literals;

TEST(CheckpointStore, ASaveOutlivesAPowerCutEverywhere) {
  CheckpointStores stores(5);
  const Manifest manifest = stores.save_all();
  EXPECT_EQ(manifest.digest, stores.true_digest());
  EXPECT_EQ(manifest.agents, 5 * 2 * (4 * 90 + 8 * 6));
  EXPECT_EQ(count_copies(manifest.shards, stores.replicas).machines, 2);
  stores.cut_all_power();

  const CheckResult check = stores.verify(manifest.shards);
  EXPECT_TRUE(check.faults.empty() && check.unreadable.empty());
  EXPECT_EQ(check.digest, manifest.digest);
  EXPECT_EQ(check.agents, manifest.agents);
  size_t copies = 0;
  for (size_t node = 0; node < 5; ++node) copies += stores.inventory(node).size();
  EXPECT_EQ(copies, 2 * manifest.shards.size());
}

TEST(CheckpointStore, RestoresOnAnotherLayoutWithOrWithoutClipping) {
  CheckpointStores stores(4);
  const Manifest manifest = stores.save_all();
  std::vector<uint64_t> sent;
  for (const uint64_t run :
       {CheckpointStores::run,
        CheckpointStores::run + 1}) {  // replicas have another run's model the second time
    for (size_t node = 0; node < 4; ++node) stores[node].set_model(run, stores.model);
    sent.push_back(0);
    stores.world.on_send = [&](auto&, auto&, Lane, ByteView message) { sent.back() += message.size(); };
    Manifest all;
    for (const double y : {0, 6, 12}) {
      const Restored part = stores.restore(stores.client(), manifest.shards,
                                           {{{0, y, 0}, {5, y + 6, 99}}, {{5, y, 0}, {99, y + 6, 99}}});
      EXPECT_EQ(part.result.failure, "");
      all.merge({{}, part.agents, part.digest});
    }
    EXPECT_EQ(all.agents, manifest.agents);
    EXPECT_EQ(all.digest, manifest.digest);
    EXPECT_EQ(stores.verify(manifest.shards).digest, manifest.digest);
  }
  EXPECT_LT(3 * sent[0], 2 * sent[1]);
}

TEST(CheckpointStore, MostOfAStateIsNoMoreToFetchThanAllOfIt) {
  CheckpointStores stores(2);
  const Manifest manifest = stores.save_all();
  const auto bytes_below = [&](double y) {
    return stores.restore(stores.client(), manifest.shards, {{{0, 0, 0}, {99, y, 99}}}).result.fetched_bytes;
  };
  EXPECT_LE(bytes_below(0.97 * sample::side), bytes_below(99));
  EXPECT_LT(bytes_below(0.1 * sample::side), bytes_below(99));
}

TEST(CheckpointStore, ReadsItsOwnRegionFromItsOwnDisk) {
  CheckpointStores stores(4);
  const Manifest part = stores.save(1).part;
  stores.world.on_send = [&](sim::Machine& from, const Address& to, Lane, ByteView) {
    EXPECT_EQ(from.address(), to);
  };
  EXPECT_EQ(stores.restore(stores[1], part.shards).digest, part.digest);
}

TEST(CheckpointStore, ReadsFromTheNearestReplica) {
  for (const auto nearness : {&Replica::machine, &Replica::rack}) {
    for (const size_t near : {0, 1}) {
      CheckpointStores stores(3);
      const Replica reader = stores.replicas.back();
      stores.replicas.pop_back();
      const Manifest part = stores.save(0).part;
      stores.replicas.push_back(reader);
      stores.replicas[2].*nearness = stores.replicas[near].*nearness = "shared";
      stores.world.on_send = [&](sim::Machine& from, const Address&, Lane, ByteView) {
        EXPECT_NE(from.index(), 1 - near);
      };
      EXPECT_EQ(stores.restore(stores[2], part.shards).digest, part.digest);
      stores.redundancy = {.copies = 3, .share_machines = true};
      EXPECT_EQ(stores.repair(part.shards).failure, "");
    }
  }
}

TEST(CheckpointStore, SpreadsOneNodesShardsOverSeveralReplicas) {
  CheckpointStores stores(6);
  std::set<std::string> replicas;
  const Manifest part = stores.save(2).part;
  for (const Shard& shard : part.shards) replicas.insert(shard.replicas.begin(), shard.replicas.end());
  EXPECT_EQ(part.shards.size(), 4);
  EXPECT_EQ(replicas.size(), 5);
}

TEST(CheckpointStore, StopsReadingWhileChunksAreNotFreed) {
  CheckpointStores stores(8);
  const Manifest manifest = stores.save_all();
  uint64_t bytes = 0;
  bool done = false;
  const auto job = stores.client().restore({manifest.shards,
                                            {everywhere},
                                            stores.listed(),
                                            [&](const Bytes& chunk, auto) { bytes += chunk.size(); }},
                                           [&](auto) { done = true; });
  stores.world.run_for(1min);
  EXPECT_FALSE(done);
  EXPECT_GT(bytes, 0);
  EXPECT_LT(bytes, 28 * CheckpointStores::settings("").slice_bytes);
}

TEST(CheckpointStore, KeepsItsPaceUnlessHurried) {
  for (const bool hurried : {false, true}) {
    CheckpointStores stores(2);
    SaveOrder order = stores.save_order(0, {CheckpointStores::run, 1, 1});
    order.chunks.assign(20, sample::chunk(stores.model->world, stores.model->domain.box(), 250, 0));
    const double paced_s =
        20.0 * static_cast<double>(order.chunks[0].size()) / CheckpointStores::settings("").bytes_per_second;
    stores.wait<SaveResult>([&](auto done) {
      auto job = stores[0].save(std::move(order), done);
      if (hurried) job->hurry();
      return job;
    });
    EXPECT_NEAR(seconds_of(stores.world.now()) / paced_s, hurried ? 0.2 : 1, 0.2);
  }
}

TEST(CheckpointStore, ByDefaultASaveMayGoAtAnyPaceThatItsTimeRequires) { EXPECT_EQ(paced({}, 5e9), 5e9); }

TEST(CheckpointStore, AnImportIsSpreadEvenly) {
  constexpr size_t nodes = 8;
  CheckpointStores stores(nodes);
  std::map<std::string, size_t> copies;
  size_t shards = 0;
  for (uint32_t part = 0; part < 2 * nodes; ++part) {
    SaveOrder order = stores.save_order(0, {CheckpointStores::run, 0, 0});
    order.part = part;
    order.most_shards = 1;
    order.first_shard = shards++;
    order.redundancy.copies = 3;
    const SaveResult saved =
        stores.wait<SaveResult>([&](auto done) { return stores.client().save(order, done); });
    for (const std::string& replica : saved.part.shards.at(0).replicas) ++copies[replica];
  }
  EXPECT_EQ(copies.size(), nodes);
  for (const auto& [replica, count] : copies) EXPECT_EQ(count, 6) << replica;
}

TEST(CheckpointStore, SavesNothingAndSavesFromAClient) {
  CheckpointStores stores(3);
  SaveOrder order = stores.save_order(0, {CheckpointStores::run, 0, 0});
  SaveResult saved = stores.wait<SaveResult>([&](auto done) { return stores.client().save(order, done); });
  EXPECT_EQ(count_copies(saved.part.shards, stores.replicas).machines, 2);
  EXPECT_EQ(stores.restore(stores[2], saved.part.shards).digest,
            sample::digest(stores.model->world, order.chunks));

  order.chunks.clear();
  saved = stores.wait<SaveResult>([&](auto done) { return stores[0].save(order, done); });
  EXPECT_EQ(saved.failure, "");
  EXPECT_TRUE(saved.part.shards.empty());
  EXPECT_EQ(stores.restore(stores[1], {}).result.failure, "");
}

TEST(CheckpointStore, StoresAndFetchesBlobs) {
  CheckpointStores stores(3);
  for (const Bytes& content :
       {Bytes(), bytes_of("a model"), stores.chunks(0)[0], Bytes(100000, std::byte{3})}) {
    const SaveResult saved = stores.wait<SaveResult>([&](auto done) {
      return stores.client().store_blob({CheckpointStores::run, 0, 0}, content, stores.listed(),
                                        {.copies = 3}, done);
    });
    ASSERT_EQ(saved.failure, "");
    const Shard& blob = saved.part.shards.at(0);
    EXPECT_EQ(blob.replicas.size(), 3);
    EXPECT_EQ(content, stores.wait<Bytes>([&](auto done) {
      return stores[1].fetch_blob(blob, stores.listed(), [done](const RestoreResult& result, Bytes bytes) {
        EXPECT_EQ(result.failure, "");
        done(std::move(bytes));
      });
    }));
  }
}

TEST(CheckpointStore, DrainsALeavingNode) {
  CheckpointStores stores(4);
  const Manifest manifest = stores.save_all();
  stores.replicas[1].leaving = true;
  const RepairResult repaired = stores.repair(manifest.shards);
  EXPECT_EQ(repaired.failure, "");
  stores.machine(1).cut_power();
  const CheckResult check = stores.verify(repaired.shards);
  EXPECT_TRUE(check.faults.empty());
  EXPECT_EQ(check.digest, manifest.digest);
  EXPECT_EQ(count_copies(repaired.shards, stores.replicas).machines, 2);
}

TEST(CheckpointStore, ALateOrderToDeleteSparesAllThatCameAfterIt) {
  CheckpointStores stores(2);
  const uint64_t run = CheckpointStores::run;
  const std::set<SaveId> spared = {{run, 0, 0},  {run, 10, 1}, {run, 30, 2},
                                   {run, 40, 2}, {run, 20, 3}, {8, 1, 1}};
  for (const SaveId& id : spared) stores.save(0, id);
  for (const SaveId& id : {SaveId{run, 5, 1}, {run, 90, 1}, {run, 20, 2}}) stores.save(0, id);
  const auto held = [&] {
    std::set<SaveId> ids;
    for (const Shard& shard : stores.inventory(1)) ids.insert(*id_in_name(shard.name));
    return ids;
  };
  stores[1].keep_only({.moment = {run, 30, 2}, .saves = {{run, 10, 1}, {run, 30, 2}}}, [] {});
  stores.world.run_for(1s);
  EXPECT_EQ(held(), spared);

  stores[1].forget([&](uint64_t other) { return other == run; }, [] {});
  stores.world.run_for(1s);
  EXPECT_EQ(held(), (std::set<SaveId>{{8, 1, 1}}));
}

TEST(CheckpointStore, ADroppedJobIsNeverHeardOf) {
  for (Duration delay = 0ms; delay < 200ms; delay += 7ms) {
    CheckpointStores stores(2);
    bool dropped = false;
    auto job = stores[0].save(stores.save_order(0, {CheckpointStores::run, 1, 1}),
                              [&](auto) { EXPECT_FALSE(dropped); });
    stores.world.run_for(delay);
    job.reset();
    dropped = true;
    stores.world.run_for(1min);
  }
}

}  // namespace
}  // namespace halo
