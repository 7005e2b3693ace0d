#include "checkpoint/manifest.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "checkpoint/placement.hpp"
#include "checkpoint/shard_format.hpp"

namespace halo {
namespace {

Replicas racked(size_t nodes, size_t per_machine, const std::function<std::string(size_t)>& rack_of) {
  Replicas replicas;
  for (size_t node = 0; node < nodes; ++node) {
    replicas.push_back({.name = fmt::format("n{}", node),
                        .machine = "machine" + std::to_string(node / per_machine),
                        .rack = rack_of(node)});
  }
  return replicas;
}

std::string no_rack(size_t) { return ""; }

/// Four shards of about 130 MB from each node.
Manifest full_size(const Replicas& replicas) {
  std::mt19937_64 random(1);
  Manifest manifest{{random(), 2000, 3}, 2'000'000 * replicas.size(), {random(), random()}};
  for (uint32_t part = 0; part < replicas.size(); ++part) {
    const auto edge = [&] { return static_cast<double>(random() % 4800) / 4; };
    const Box box{{edge(), edge(), edge()}, {edge(), edge(), edge()}};
    for (uint32_t index = 0; index < 4; ++index) {
      Shard shard{shard_name(manifest.id, part, index),
                  130'000'000 + random() % 4'000'000,
                  static_cast<uint32_t>(random()),
                  box,
                  {replicas[part].name}};
      shard.replicas.push_back(place_copy(shard, replicas, {}, index)->name);
      manifest.shards.push_back(shard);
    }
  }
  return manifest;
}

TEST(Manifest, TakesUnderAHundredBytesForEachNode) {
  const Manifest manifest = full_size(racked(1000, 1, no_rack));
  const Bytes bytes = manifest.serialise();
  RecordProperty("bytes", static_cast<int>(bytes.size()));
  EXPECT_LT(bytes.size(), 100 * 1000);
  EXPECT_EQ(Manifest::parse(bytes), manifest);
  EXPECT_EQ(parse_shard(serialise(manifest.shards[9])), manifest.shards[9]);
}

TEST(Manifest, AnyChangeIsCorrupt) {
  const Bytes bytes = full_size(racked(2, 1, no_rack)).serialise();
  for (size_t at = 0; at < bytes.size(); ++at) {
    Bytes changed = bytes;
    changed[at] ^= std::byte{16};
    EXPECT_THROW(Manifest::parse(changed), Corrupt);
    EXPECT_THROW(Manifest::parse(ByteView(bytes).first(at)), Corrupt);
  }
}

TEST(Manifest, OnlyNamesOfShardsPass) {
  const SaveId id{0xabc, 12, 3};
  EXPECT_EQ(id_in_name(shard_name(id, 4, 5)), id);
  EXPECT_EQ(id_in_name(blob_name(id, view_of("text"))), id);
  for (const char* name : {"", "vault", "vault/1/2-3-", "vault/../1-2-3.piece", "/vault/1/1-2-3.piece",
                           "vault/1/1-2-/../../x.piece", "vault/1/1-2-3.piece/..", "keeper/1/1-2-3.piece"}) {
    EXPECT_FALSE(id_in_name(name)) << name;
  }
}

TEST(ShardFormat, CompressesOnlyWhatShrinks) {
  const Bytes zeros(50000, std::byte{});
  Bytes noise;
  for (std::mt19937_64 random(1); noise.size() < zeros.size();) put(noise, random());
  EXPECT_EQ(to_stored(noise, {}).bytes, noise);
  StoredEntry stored = to_stored(zeros, {});
  EXPECT_LT(stored.bytes.size(), 1000);
  EXPECT_EQ(to_plain(stored.bytes, zeros.size()), zeros);
  EXPECT_THROW(to_plain(stored.bytes, zeros.size() + 1), Corrupt);

  Bytes tissue = noise;  // two fifths of each record are unused
  for (size_t at = 0; at < tissue.size(); at += 200) std::fill_n(&tissue[at], 80, std::byte{});
  stored = to_stored(tissue, {});
  EXPECT_LT(stored.bytes.size(), tissue.size() * 7 / 10);
  EXPECT_EQ(to_plain(stored.bytes, tissue.size()), tissue);
}

TEST(Placement, NoTwoMachinesHoldAShardOfTwoSavesInARow) {
  std::vector<Replicas> clusters = {racked(48, 4, no_rack),
                                    racked(24, 1, [](size_t node) { return std::to_string(node / 8); }),
                                    racked(8, 1, [](size_t node) { return std::to_string(node % 2); })};
  for (size_t nodes = 4; nodes <= 20; ++nodes) clusters.push_back(racked(nodes, 1, no_rack));
  for (const Replicas& replicas : clusters) {
    SCOPED_TRACE(&replicas - clusters.data());
    Redundancy wanted{.used_pairs = std::make_shared<ReplicaPairs>()};
    std::set<std::set<std::string>> before;
    for (int save = 0; save < 5; ++save) {
      std::vector<Shard> shards;
      std::set<std::set<std::string>> machines;
      std::map<std::string, int> taken;
      for (const Replica& first : replicas) {
        for (uint32_t index = 0; index < 4; ++index) {
          const Replica& second = *place_copy({.replicas = {first.name}}, replicas, wanted, index);
          shards.push_back({.replicas = {first.name, second.name}});
          machines.insert({first.machine, second.machine});
          EXPECT_FALSE(before.contains({first.machine, second.machine})) << first.name << second.name;
          EXPECT_TRUE(first.rack.empty() ? first.machine != second.machine : first.rack != second.rack);
          ++taken[second.name];
        }
      }
      for (const Replica& replica : replicas) EXPECT_EQ(taken[replica.name], 4) << replica.name;
      before = std::move(machines);
      wanted.used_pairs = std::make_shared<ReplicaPairs>(pairs_in(shards, replicas));
    }
  }
}

/// For two saves in a row: the two nodes of each shard, as the bits of a number.
std::array<std::set<uint64_t>, 2> holders_in_two_saves(size_t nodes, uint32_t shards_of_part) {
  const Replicas replicas = racked(nodes, 1, no_rack);
  auto used = std::make_shared<ReplicaPairs>();
  std::array<std::set<uint64_t>, 2> saves;
  for (std::set<uint64_t>& save : saves) {
    const Redundancy wanted{.used_pairs = std::exchange(used, std::make_shared<ReplicaPairs>())};
    for (uint32_t first = 0; first < nodes; ++first) {
      for (uint32_t index = 0; index < shards_of_part; ++index) {
        const auto second =
            place_copy({.replicas = {replicas[first].name}}, replicas, wanted, index) - replicas.data();
        used->emplace_back(first, second);
        save.insert(uint64_t{1} << first | uint64_t{1} << second);
      }
    }
  }
  return saves;
}

bool loses_a_shard(const std::set<uint64_t>& save, uint64_t lost_nodes) {
  return std::ranges::any_of(save, [&](uint64_t holders) { return (holders & ~lost_nodes) == 0; });
}

TEST(Placement, ANodeSharesASaveWithOnlyFourOthers) {
  for (size_t nodes = 9; nodes <= 64; ++nodes) {
    for (const std::set<uint64_t>& save : holders_in_two_saves(nodes, 4)) {
      for (size_t node = 0; node < nodes; ++node)
        EXPECT_EQ(std::ranges::count_if(save, [&](uint64_t pair) { return pair >> node & 1; }), 4) << nodes;
    }
  }
}

/// Each of the 80 pairs is in 38 triples. That counts a node with two of its four partners twice.
TEST(Placement, AsFewTriplesOfFortyMachinesAreFatalAsArithmeticSays) {
  for (const std::set<uint64_t>& save : holders_in_two_saves(40, 4)) {
    int fatal = 0;
    for (uint64_t a = 1; a >> 40 == 0; a *= 2) {
      for (uint64_t b = 1; b < a; b *= 2) {
        for (uint64_t c = 1; c < b; c *= 2) fatal += loses_a_shard(save, a | b | c) ? 1 : 0;
      }
    }
    EXPECT_EQ(fatal, 80 * 38 - 40 * 6);
  }
}

TEST(Placement, AQuarterOfTheMachinesInARowTakeNoShardWithThem) {
  for (size_t nodes = 20; nodes <= 64; ++nodes) {
    const uint64_t row = (uint64_t{1} << nodes / 4) - 1;
    for (const uint32_t shards_of_part : {1, 4}) {
      for (const std::set<uint64_t>& save : holders_in_two_saves(nodes, shards_of_part)) {
        for (size_t first = 0; first + nodes / 4 <= nodes; ++first)
          EXPECT_FALSE(loses_a_shard(save, row << first)) << nodes << " from " << first;
      }
    }
  }
}

TEST(Placement, ByRoomKeepsCopiesInTwoRacksWhileThoseHaveRoom) {
  Replicas replicas = racked(4, 1, [](size_t node) { return std::to_string(node / 2); });
  for (size_t node = 0; node < 4; ++node) replicas[node].free_bytes = node < 2 ? 100 : 10;
  const std::vector<uint32_t> places = place_by_room({10, 10, 10}, replicas, {});
  ASSERT_EQ(places.size(), 6);
  for (size_t part = 0; part < 3; ++part)
    EXPECT_EQ(replicas[places[2 * part]].rack != replicas[places[2 * part + 1]].rack, part < 2);
}

TEST(Placement, IsEvenAndKeepsCopiesApart) {
  for (const Replicas& replicas : {racked(24, 1, no_rack), racked(24, 4, no_rack),
                                   racked(24, 1, [](size_t node) { return std::to_string(node / 8); }),
                                   racked(24, 1, [](size_t node) { return std::to_string(node % 3); })}) {
    std::map<std::string, int> taken;
    for (const Shard& shard : full_size(replicas).shards) {
      const Replica *first = find_replica(replicas, shard.replicas[0]),
                    *second = find_replica(replicas, shard.replicas[1]);
      EXPECT_NE(first->machine, second->machine);
      EXPECT_TRUE(first->rack.empty() || first->rack != second->rack);
      ++taken[second->name];
    }
    for (const Replica& replica : replicas) EXPECT_EQ(taken[replica.name], 4) << replica.name;
  }
}

TEST(Placement, PassesOverFullLeavingAndRefusingReplicas) {
  Replicas replicas = racked(5, 1, no_rack);
  replicas[1].free_bytes = 99;
  replicas[2].leaving = true;
  const Shard shard{.bytes = 100, .replicas = {"n0"}};
  EXPECT_EQ(place_copy(shard, replicas, {}, 0, {"n3"}), &replicas[4]);
  EXPECT_EQ(place_copy(shard, replicas, {}, 0, {"n3", "n4"}), nullptr);
  EXPECT_EQ(count_copies({{.replicas = {"n0", "n0", "n2", "gone"}}}, replicas).copies, 1);
}

}  // namespace
}  // namespace halo
