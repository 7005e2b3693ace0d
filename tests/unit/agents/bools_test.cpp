#include "agents/bools.hpp"

#include <gmock/gmock.h>

namespace halo {
namespace {

/// Its visible fields lie elsewhere in a ghost than in the record.
struct Flagged {
  bool hidden = false;
  double mass = 0;
  std::array<bool, 2> pair{};
  Vec3f heading;
  Id friend_id;
  int16_t age = 0;
  bool first = false, last = false;
  HALO_VISIBLE(first, age, heading, pair, friend_id, last)
  HALO_PRIVATE(hidden, mass)
};

/// The places in the second of two rows where a 2 is refused.
std::vector<size_t> guarded(const Bools& bools, size_t row_bytes) {
  std::vector<size_t> places;
  for (size_t at = 0; at < row_bytes; ++at) {
    std::vector<std::byte> rows(2 * row_bytes, std::byte{1});
    rows[row_bytes + at] = std::byte{2};
    try {
      bools.check(rows, row_bytes);
    } catch (const Corrupt&) {
      places.push_back(at);
    }
  }
  return places;
}

TEST(Bools, AreFoundInARecord) {
  EXPECT_THAT(
      guarded(Bools::of_record(detail::schema_of<Flagged>("")), sizeof(Flagged)),
      testing::ElementsAre(offsetof(Flagged, hidden), offsetof(Flagged, pair), offsetof(Flagged, pair) + 1,
                           offsetof(Flagged, first), offsetof(Flagged, last)));
}

TEST(Bools, AreFoundWhereTheCompilerPutsThemInAGhost) {
  using Shown = Visible<Flagged>;
  EXPECT_THAT(guarded(Bools::of_visible(detail::schema_of<Flagged>("")), sizeof(Shown)),
              testing::ElementsAre(offsetof(Shown, first), offsetof(Shown, pair), offsetof(Shown, pair) + 1,
                                   offsetof(Shown, last)));
}

/// A part is padded to its own alignment, so its fields are not where a flat list would put them.
struct Nesting {
  bool before = false, after = false;
  Flagged part;
  HALO_VISIBLE(before, part, after)
};

TEST(Bools, AreFoundInsideThePartsOfAGhost) {
  using Shown = Visible<Nesting>;
  EXPECT_THAT(guarded(Bools::of_visible(detail::schema_of<Nesting>("")), sizeof(Shown)),
              testing::ElementsAre(offsetof(Shown, before), offsetof(Shown, part.first),
                                   offsetof(Shown, part.pair), offsetof(Shown, part.pair) + 1,
                                   offsetof(Shown, part.last), offsetof(Shown, after)));
}

}  // namespace
}  // namespace halo
