#include "agents/digest.hpp"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <cmath>
#include <random>

namespace halo {
namespace {

using detail::Scalar;

/// One agent at a time, and one number at a time.
Digest digest_by_definition(const Schema& schema, const AgentColumns& agents) {
  const auto hash = [](ByteView bytes, uint64_t seed) {
    const XXH128_hash_t bits = XXH3_128bits_withSeed(bytes.data(), bytes.size(), seed);
    return Digest{bits.high64, bits.low64};
  };
  Digest sum;
  for (size_t agent = 0; agent < agents.count; ++agent) {
    Bytes name, plain(schema.bytes, std::byte{});
    put(name, agents.ids[agent]);
    put(name, agents.position(agent));
    for (const detail::Field& field : schema.fields) {
      std::copy_n(agents.records + agent * schema.bytes + field.offset, field.bytes, &plain[field.offset]);
      for (size_t index = 0; index < field.count; ++index) {
        std::byte* const at = &plain[field.offset + index * field.bytes / field.count];
        if (field.scalar == Scalar::f32 && std::isnan(load<float>(at))) store(at, uint32_t{0x7fc00000});
        if (field.scalar == Scalar::f64 && std::isnan(load<double>(at))) store(at, uint64_t{0x7ff8} << 48);
      }
    }
    const Digest head = hash(name, uint64_t{1} << 32);
    sum += head;
    for (size_t at = 0; at < plain.size(); at += 240)
      sum += hash(ByteView(plain).subspan(at, std::min<size_t>(240, plain.size() - at)), head.low + at);
  }
  return sum;
}

TEST(Digest, FollowsItsDefinitionForAnyPaddingPackingAndNans) {
  constexpr std::array<std::pair<Scalar, uint32_t>, 4> types{
      {{Scalar::u8, 1}, {Scalar::u32, 4}, {Scalar::f32, 4}, {Scalar::f64, 8}}};
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 500; ++trial) {
    World world;
    Schema& schema = world.kinds.emplace_back();
    for (size_t fields = 1 + random() % 8; fields > 0; --fields) {
      const auto [scalar, size] = types[random() % types.size()];
      const uint32_t offset = round_up(schema.bytes, trial % 3 == 0 ? 1 : size);
      const uint32_t count = 1 + random() % (trial % 10 == 0 ? 300 : 6);
      schema.fields.push_back({"", scalar, offset, count * size, count});
      schema.bytes = offset + count * size;
    }
    AgentRows rows;
    for (size_t agents = 1 + random() % 40; agents > 0; --agents) {
      Bytes record(schema.bytes);
      for (std::byte& byte : record) byte = static_cast<std::byte>(random());
      const detail::Field& field = schema.fields[random() % schema.fields.size()];
      const size_t size = field.bytes / field.count;
      std::fill_n(&record[field.offset + random() % field.count * size], size, std::byte{0xff});
      rows.add({random(), random()}, {1.0 * trial, 2, static_cast<double>(agents)}, record);
    }
    ASSERT_EQ(digest_of(world, {.kinds = {rows.columns()}}), digest_by_definition(schema, rows.columns()))
        << trial;
  }
}

}  // namespace
}  // namespace halo
