// A made-up state with all that the compression of chunks looks for: fixed-point positions, families, links
// between their members, and arrays that are in proportion.
#pragma once

#include "support/sample_state.hpp"

namespace halo::sample {

struct Member {
  uint8_t age = 0;
  Id parent, family;
  std::array<float, 4> genes{}, levels{};
  int32_t mood = 0, same_mood = 0;
  HALO_PRIVATE(age, parent, family, genes, levels, mood, same_mood)
};

/// Its size is no multiple of four.
struct Tag {
  std::array<uint8_t, 5> letters{};
  HALO_PRIVATE(letters)
};

inline World family_world() {
  World world;
  world.size = {side, side, side};
  world.fixed_point_bits = 12;
  world.kinds = {detail::schema_of<Tag>("Tag"), detail::schema_of<Member>("Member")};
  return world;
}

/// Has `count` of each kind, and zeros for padding. Each family is of up to 40 members, and has a tag's id.
inline Bytes family_chunk(const World& world, size_t count, uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto place = [&] {
    const auto coordinate = [&] { return static_cast<double>(random() % (16 << 12)) * 0x1p-12; };
    return Vec3{coordinate(), coordinate(), coordinate()};
  };
  const auto number = [](std::mt19937_64& from) { return static_cast<float>(1 + from() % 100'000) / 997; };
  AgentRows tags, members;
  Id parent{7, 7};  // of no agent here
  for (size_t index = 0; index < count; ++index) {
    const Tag tag{{1, 2, 3, 4, static_cast<uint8_t>(random() % 3)}};
    tags.add({1, index}, place(), bytes_in(tag));
    Member member;
    std::memset(static_cast<void*>(&member), 0, sizeof member);
    member.age = static_cast<uint8_t>(random() % 4);
    member.parent = index % 9 == 8 ? Id() : parent;
    member.family = {1, random() % (count / 40 + 1)};
    member.mood = member.same_mood = static_cast<int32_t>(random() % 4000) - 2000;
    std::mt19937_64 genome(member.family.low);
    const float vigour = number(random);
    for (size_t gene = 0; gene < member.genes.size(); ++gene) {
      member.genes[gene] = number(genome);
      member.levels[gene] = vigour * member.genes[gene];
    }
    parent = {random(), random()};
    members.add(parent, place(), bytes_in(member));
  }
  return pack(world, {{{}, world.size}, {tags.columns(), members.columns()}});
}

}  // namespace halo::sample
