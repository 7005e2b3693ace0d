#include "agents/chunk.hpp"

#include <gtest/gtest.h>

#include <set>

#include "support/sample_state.hpp"

namespace halo {
namespace {

using sample::Cell;

class Chunk : public testing::Test {
 protected:
  Digest digest() const { return digest_of(world, unpack(world, bytes)); }
  std::byte* writable(const void* inside) {
    return bytes.data() + (static_cast<const std::byte*>(inside) - bytes.data());
  }

  ModelPtr model = sample::model();
  const World& world = model->world;
  Box box = model->domain.box();
  Bytes bytes = sample::chunk(world, box, 101, 2);
  ChunkView view = unpack(world, bytes);
};

TEST_F(Chunk, PacksAgainToTheSameBytes) {
  EXPECT_EQ(view.agents(), 202);
  EXPECT_EQ(view.agent_messages.size(), 11 * world.agent_message_bytes());
  EXPECT_EQ(view.grids.at(0).range.count(), 16 * 7 * 3);
  EXPECT_EQ(box_of(bytes), box);
  EXPECT_EQ(pack(world, view), bytes);
}

TEST_F(Chunk, EveryOtherLengthIsCorrupt) {
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(unpack(world, ByteView(bytes).first(size)), Corrupt);
  }
  bytes.resize(bytes.size() + 8, std::byte{});
  EXPECT_THROW(unpack(world, bytes), Corrupt);
}

TEST_F(Chunk, BrokenPromisesAreCorrupt) {
  const auto refuses = [&](const void* where, auto value) {
    Bytes changed = bytes;
    store(changed.data() + (writable(where) - bytes.data()), value);
    EXPECT_THROW(unpack(world, changed), Corrupt);
  };
  refuses(view.kinds[0].ids, Id{});
  refuses(view.kinds[1].x, -1.0);
  refuses(view.kinds[1].z, std::nan(""));
  refuses(view.kinds[0].records + offsetof(Cell, alive), uint8_t{2});
  refuses(view.agent_messages.data() + offsetof(AgentMessage, type), uint32_t{1});
  refuses(view.agent_messages.data() + offsetof(AgentMessage, place), 17.0);

  World other = world;
  other.grids[0].voxels = 2;
  EXPECT_THROW(unpack(other, bytes), Corrupt);
  other.grids.clear();
  EXPECT_THROW(unpack(other, bytes), Corrupt);
}

TEST_F(Chunk, DigestsOfClippedPartsAddUp) {
  for (const size_t count : {2, 7, 32}) {  // 32 cuts through voxels' centres
    std::vector<Bytes> parts;
    for (size_t index = 0; index < count; ++index) {
      Box part = sample::slab({{}, world.size}, index, count);
      part.high.y = 5;
      parts.push_back(clip(world, view, part));
      part.low.y = 5, part.high.y = 99;
      parts.push_back(clip(world, view, part));
    }
    EXPECT_EQ(sample::digest(world, parts), digest());
  }
  EXPECT_TRUE(clip(world, view, {{20, 20, 20}, {30, 30, 30}}).empty());
  EXPECT_TRUE(clip(world, view, {{}, {1e-9, 1e-9, 1e-9}}).empty());
}

TEST_F(Chunk, DigestSeesEveryByteOfEveryFieldAndNoPadding) {
  const Digest before = digest();
  const auto noticed = [&](const void* where) {
    *writable(where) ^= std::byte{1};
    const bool changed = digest() != before;
    *writable(where) ^= std::byte{1};
    return changed;
  };
  std::set<size_t> in_fields;
  for (const detail::Field& field : world.kinds[0].fields) {
    for (size_t at = 0; at < field.bytes; ++at) in_fields.insert(field.offset + at);
  }
  ASSERT_LT(in_fields.size(), sizeof(Cell));
  for (size_t at = 0; at < sizeof(Cell); ++at) {
    EXPECT_EQ(noticed(view.kinds[0].records + at), in_fields.contains(at)) << at;
  }
  EXPECT_TRUE(noticed(view.kinds[1].ids));
  EXPECT_TRUE(noticed(view.kinds[1].y));
  EXPECT_TRUE(noticed(view.grids[0].values + 5));
  EXPECT_TRUE(noticed(view.agent_messages.data() + offsetof(AgentMessage, sequence)));
  EXPECT_TRUE(noticed(view.agent_messages.data() + sizeof(AgentMessage)));
  EXPECT_FALSE(noticed(view.agent_messages.data() + sizeof(AgentMessage) + 1));
}

TEST_F(Chunk, DigestSeesWhoHasWhichRecord) {
  const Digest before = digest();
  std::byte* masses = writable(view.kinds[1].records);
  std::swap_ranges(masses, masses + 4, masses + 4);
  EXPECT_NE(digest(), before);
}

TEST_F(Chunk, AllNansAreAlike) {
  const auto with_nans = [&](uint32_t narrow_bits, uint64_t wide_bits) {
    store(writable(view.kinds[1].records), narrow_bits);
    store(writable(view.kinds[0].records + offsetof(Cell, size)), wide_bits);
    store(writable(view.grids[0].values), wide_bits);
    return digest();
  };
  const Digest quiet = with_nans(0x7fc00000, 0x7ff8000000000000);
  EXPECT_EQ(with_nans(0xffc00123, 0xfff0000000000001), quiet);
  EXPECT_NE(with_nans(0x7f800000, 0x7ff8000000000000), quiet);
}

}  // namespace
}  // namespace halo
