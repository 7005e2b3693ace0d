#include "checkpoint/manifest.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "checkpoint/piece_format.hpp"
#include "checkpoint/placement.hpp"

namespace halo {
namespace {

Holders racked(size_t nodes, size_t per_machine, const std::function<std::string(size_t)>& rack_of) {
  Holders holders;
  for (size_t node = 0; node < nodes; ++node) {
    holders.push_back({.name = fmt::format("n{}", node),
                       .machine = "machine" + std::to_string(node / per_machine),
                       .rack = rack_of(node)});
  }
  return holders;
}

std::string no_rack(size_t) { return ""; }

/// Four pieces of about 130 MB from each node.
Manifest full_size(const Holders& holders) {
  std::mt19937_64 random(1);
  Manifest manifest{{random(), 2000, 3}, 2'000'000 * holders.size(), {random(), random()}};
  for (uint32_t part = 0; part < holders.size(); ++part) {
    const auto edge = [&] { return static_cast<double>(random() % 4800) / 4; };
    const Box box{{edge(), edge(), edge()}, {edge(), edge(), edge()}};
    for (uint32_t index = 0; index < 4; ++index) {
      Piece piece{piece_name(manifest.id, part, index),
                  130'000'000 + random() % 4'000'000,
                  static_cast<uint32_t>(random()),
                  box,
                  {holders[part].name}};
      piece.holders.push_back(place_copy(piece, holders, {}, index)->name);
      manifest.pieces.push_back(piece);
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
  EXPECT_EQ(parse_piece(serialise(manifest.pieces[9])), manifest.pieces[9]);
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

TEST(Manifest, OnlyNamesOfPiecesPass) {
  const SaveId id{0xabc, 12, 3};
  EXPECT_EQ(id_in_name(piece_name(id, 4, 5)), id);
  EXPECT_EQ(id_in_name(blob_name(id, view_of("text"))), id);
  for (const char* name : {"", "vault", "vault/1/2-3-", "vault/../1-2-3.piece", "/vault/1/1-2-3.piece",
                           "vault/1/1-2-/../../x.piece", "vault/1/1-2-3.piece/..", "keeper/1/1-2-3.piece"}) {
    EXPECT_FALSE(id_in_name(name)) << name;
  }
}

TEST(PieceFormat, CompressesOnlyWhatShrinks) {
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

TEST(Placement, NoTwoMachinesHoldAPieceOfTwoSavesInARow) {
  std::vector<Holders> clusters = {racked(48, 4, no_rack),
                                   racked(24, 1, [](size_t node) { return std::to_string(node / 8); }),
                                   racked(8, 1, [](size_t node) { return std::to_string(node % 2); })};
  for (size_t nodes = 4; nodes <= 20; ++nodes) clusters.push_back(racked(nodes, 1, no_rack));
  for (const Holders& holders : clusters) {
    SCOPED_TRACE(&holders - clusters.data());
    Redundancy wanted{.used_pairs = std::make_shared<HolderPairs>()};
    std::set<std::set<std::string>> before;
    for (int save = 0; save < 5; ++save) {
      std::vector<Piece> pieces;
      std::set<std::set<std::string>> machines;
      std::map<std::string, int> taken;
      for (const Holder& first : holders) {
        for (uint32_t index = 0; index < 4; ++index) {
          const Holder& second = *place_copy({.holders = {first.name}}, holders, wanted, index);
          pieces.push_back({.holders = {first.name, second.name}});
          machines.insert({first.machine, second.machine});
          EXPECT_FALSE(before.contains({first.machine, second.machine})) << first.name << second.name;
          EXPECT_TRUE(first.rack.empty() ? first.machine != second.machine : first.rack != second.rack);
          ++taken[second.name];
        }
      }
      for (const Holder& holder : holders) EXPECT_EQ(taken[holder.name], 4) << holder.name;
      before = std::move(machines);
      wanted.used_pairs = std::make_shared<HolderPairs>(pairs_in(pieces, holders));
    }
  }
}

TEST(Placement, IsEvenAndKeepsCopiesApart) {
  for (const Holders& holders : {racked(24, 1, no_rack), racked(24, 4, no_rack),
                                 racked(24, 1, [](size_t node) { return std::to_string(node / 8); }),
                                 racked(24, 1, [](size_t node) { return std::to_string(node % 3); })}) {
    std::map<std::string, int> taken;
    for (const Piece& piece : full_size(holders).pieces) {
      const Holder *first = find_holder(holders, piece.holders[0]),
                   *second = find_holder(holders, piece.holders[1]);
      EXPECT_NE(first->machine, second->machine);
      EXPECT_TRUE(first->rack.empty() || first->rack != second->rack);
      ++taken[second->name];
    }
    for (const Holder& holder : holders) EXPECT_EQ(taken[holder.name], 4) << holder.name;
  }
}

TEST(Placement, PassesOverFullLeavingAndRefusingHolders) {
  Holders holders = racked(5, 1, no_rack);
  holders[1].free_bytes = 99;
  holders[2].leaving = true;
  const Piece piece{.bytes = 100, .holders = {"n0"}};
  EXPECT_EQ(place_copy(piece, holders, {}, 0, {"n3"}), &holders[4]);
  EXPECT_EQ(place_copy(piece, holders, {}, 0, {"n3", "n4"}), nullptr);
  EXPECT_EQ(count_copies({{.holders = {"n0", "n0", "n2", "gone"}}}, holders).copies, 1);
}

}  // namespace
}  // namespace halo
