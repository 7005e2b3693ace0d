// What a vault does when nothing goes wrong.
#include <set>

#include "unit/checkpoint/vaults.hpp"

namespace halo {
namespace {

using namespace std::chrono_literals;

TEST(Vault, ASaveOutlivesAPowerCutEverywhere) {
  Vaults vaults(5);
  const Manifest manifest = vaults.save_all();
  EXPECT_EQ(manifest.digest, vaults.true_digest());
  EXPECT_EQ(manifest.agents, 5 * 2 * (4 * 90 + 8 * 6));
  EXPECT_EQ(count_copies(manifest.pieces, vaults.holders).machines, 2);
  vaults.cut_all_power();

  const CheckResult check = vaults.verify(manifest.pieces);
  EXPECT_TRUE(check.faults.empty() && check.unreadable.empty());
  EXPECT_EQ(check.digest, manifest.digest);
  EXPECT_EQ(check.agents, manifest.agents);
  size_t copies = 0;
  for (size_t node = 0; node < 5; ++node) copies += vaults.inventory(node).size();
  EXPECT_EQ(copies, 2 * manifest.pieces.size());
}

TEST(Vault, RestoresOnAnotherLayoutWithOrWithoutClipping) {
  Vaults vaults(4);
  const Manifest manifest = vaults.save_all();
  std::vector<uint64_t> sent;
  for (const uint64_t run :
       {Vaults::run, Vaults::run + 1}) {  // holders have another run's model the second time
    for (size_t node = 0; node < 4; ++node) vaults[node].set_model(run, vaults.model);
    sent.push_back(0);
    vaults.world.on_send = [&](auto&, auto&, Lane, ByteView message) { sent.back() += message.size(); };
    Manifest all;
    for (const double y : {0, 6, 12}) {
      const Restored part = vaults.restore(vaults.client(), manifest.pieces,
                                           {{{0, y, 0}, {5, y + 6, 99}}, {{5, y, 0}, {99, y + 6, 99}}});
      EXPECT_EQ(part.result.failure, "");
      all.merge({{}, part.agents, part.digest});
    }
    EXPECT_EQ(all.agents, manifest.agents);
    EXPECT_EQ(all.digest, manifest.digest);
    EXPECT_EQ(vaults.verify(manifest.pieces).digest, manifest.digest);
  }
  EXPECT_LT(3 * sent[0], 2 * sent[1]);
}

TEST(Vault, MostOfAStateIsNoMoreToFetchThanAllOfIt) {
  Vaults vaults(2);
  const Manifest manifest = vaults.save_all();
  const auto bytes_below = [&](double y) {
    return vaults.restore(vaults.client(), manifest.pieces, {{{0, 0, 0}, {99, y, 99}}}).result.fetched_bytes;
  };
  EXPECT_LE(bytes_below(0.97 * sample::side), bytes_below(99));
  EXPECT_LT(bytes_below(0.1 * sample::side), bytes_below(99));
}

TEST(Vault, ReadsItsOwnRegionFromItsOwnDisk) {
  Vaults vaults(4);
  const Manifest part = vaults.save(1).part;
  vaults.world.on_send = [&](sim::Machine& from, const Address& to, Lane, ByteView) {
    EXPECT_EQ(from.address(), to);
  };
  EXPECT_EQ(vaults.restore(vaults[1], part.pieces).digest, part.digest);
}

TEST(Vault, ReadsFromTheNearestHolder) {
  for (const auto nearness : {&Holder::machine, &Holder::rack}) {
    for (const size_t near : {0, 1}) {
      Vaults vaults(3);
      const Holder reader = vaults.holders.back();
      vaults.holders.pop_back();
      const Manifest part = vaults.save(0).part;
      vaults.holders.push_back(reader);
      vaults.holders[2].*nearness = vaults.holders[near].*nearness = "shared";
      vaults.world.on_send = [&](sim::Machine& from, const Address&, Lane, ByteView) {
        EXPECT_NE(from.index(), 1 - near);
      };
      EXPECT_EQ(vaults.restore(vaults[2], part.pieces).digest, part.digest);
      vaults.redundancy = {.copies = 3, .share_machines = true};
      EXPECT_EQ(vaults.repair(part.pieces).failure, "");
    }
  }
}

TEST(Vault, SpreadsOneNodesPiecesOverSeveralHolders) {
  Vaults vaults(6);
  std::set<std::string> holders;
  const Manifest part = vaults.save(2).part;
  for (const Piece& piece : part.pieces) holders.insert(piece.holders.begin(), piece.holders.end());
  EXPECT_EQ(part.pieces.size(), 4);
  EXPECT_EQ(holders.size(), 5);
}

TEST(Vault, StopsReadingWhileParcelsAreNotFreed) {
  Vaults vaults(8);
  const Manifest manifest = vaults.save_all();
  uint64_t bytes = 0;
  bool done = false;
  const auto job = vaults.client().restore({manifest.pieces,
                                            {everywhere},
                                            vaults.listed(),
                                            [&](const Bytes& parcel, auto) { bytes += parcel.size(); }},
                                           [&](auto) { done = true; });
  vaults.world.run_for(1min);
  EXPECT_FALSE(done);
  EXPECT_GT(bytes, 0);
  EXPECT_LT(bytes, 28 * Vaults::settings("").chunk_bytes);
}

TEST(Vault, KeepsItsPaceUnlessHurried) {
  for (const bool hurried : {false, true}) {
    Vaults vaults(2);
    SaveOrder order = vaults.save_order(0, {Vaults::run, 1, 1});
    order.parcels.assign(20, sample::parcel(vaults.model->world, vaults.model->domain.box(), 250, 0));
    const double paced_s =
        20.0 * static_cast<double>(order.parcels[0].size()) / Vaults::settings("").bytes_per_second;
    vaults.wait<SaveResult>([&](auto done) {
      auto job = vaults[0].save(std::move(order), done);
      if (hurried) job->hurry();
      return job;
    });
    EXPECT_NEAR(seconds_of(vaults.world.now()) / paced_s, hurried ? 0.2 : 1, 0.2);
  }
}

TEST(Vault, SavesNothingAndSavesFromAClient) {
  Vaults vaults(3);
  SaveOrder order = vaults.save_order(0, {Vaults::run, 0, 0});
  SaveResult saved = vaults.wait<SaveResult>([&](auto done) { return vaults.client().save(order, done); });
  EXPECT_EQ(count_copies(saved.part.pieces, vaults.holders).machines, 2);
  EXPECT_EQ(vaults.restore(vaults[2], saved.part.pieces).digest,
            sample::digest(vaults.model->world, order.parcels));

  order.parcels.clear();
  saved = vaults.wait<SaveResult>([&](auto done) { return vaults[0].save(order, done); });
  EXPECT_EQ(saved.failure, "");
  EXPECT_TRUE(saved.part.pieces.empty());
  EXPECT_EQ(vaults.restore(vaults[1], {}).result.failure, "");
}

TEST(Vault, StoresAndFetchesBlobs) {
  Vaults vaults(3);
  for (const Bytes& content :
       {Bytes(), bytes_of("a model"), vaults.parcels(0)[0], Bytes(100000, std::byte{3})}) {
    const SaveResult saved = vaults.wait<SaveResult>([&](auto done) {
      return vaults.client().store_blob({Vaults::run, 0, 0}, content, vaults.listed(), {.copies = 3}, done);
    });
    ASSERT_EQ(saved.failure, "");
    const Piece& blob = saved.part.pieces.at(0);
    EXPECT_EQ(blob.holders.size(), 3);
    EXPECT_EQ(content, vaults.wait<Bytes>([&](auto done) {
      return vaults[1].fetch_blob(blob, vaults.listed(), [done](const RestoreResult& result, Bytes bytes) {
        EXPECT_EQ(result.failure, "");
        done(std::move(bytes));
      });
    }));
  }
}

TEST(Vault, DrainsALeavingNode) {
  Vaults vaults(4);
  const Manifest manifest = vaults.save_all();
  vaults.holders[1].leaving = true;
  const RepairResult repaired = vaults.repair(manifest.pieces);
  EXPECT_EQ(repaired.failure, "");
  vaults.machine(1).cut_power();
  const CheckResult check = vaults.verify(repaired.pieces);
  EXPECT_TRUE(check.faults.empty());
  EXPECT_EQ(check.digest, manifest.digest);
  EXPECT_EQ(count_copies(repaired.pieces, vaults.holders).machines, 2);
}

TEST(Vault, ALateOrderToDeleteSparesAllThatCameAfterIt) {
  Vaults vaults(2);
  const uint64_t run = Vaults::run;
  const std::set<SaveId> spared = {{run, 0, 0},  {run, 10, 1}, {run, 30, 2},
                                   {run, 40, 2}, {run, 20, 3}, {8, 1, 1}};
  for (const SaveId& id : spared) vaults.save(0, id);
  for (const SaveId& id : {SaveId{run, 5, 1}, {run, 90, 1}, {run, 20, 2}}) vaults.save(0, id);
  const auto held = [&] {
    std::set<SaveId> ids;
    for (const Piece& piece : vaults.inventory(1)) ids.insert(*id_in_name(piece.name));
    return ids;
  };
  vaults[1].keep_only({.moment = {run, 30, 2}, .saves = {{run, 10, 1}, {run, 30, 2}}}, [] {});
  vaults.world.run_for(1s);
  EXPECT_EQ(held(), spared);

  vaults[1].forget([&](uint64_t other) { return other == run; }, [] {});
  vaults.world.run_for(1s);
  EXPECT_EQ(held(), (std::set<SaveId>{{8, 1, 1}}));
}

TEST(Vault, ADroppedJobIsNeverHeardOf) {
  for (Duration delay = 0ms; delay < 200ms; delay += 7ms) {
    Vaults vaults(2);
    bool dropped = false;
    auto job =
        vaults[0].save(vaults.save_order(0, {Vaults::run, 1, 1}), [&](auto) { EXPECT_FALSE(dropped); });
    vaults.world.run_for(delay);
    job.reset();
    dropped = true;
    vaults.world.run_for(1min);
  }
}

}  // namespace
}  // namespace halo
