#include <gtest/gtest.h>

#include <cstddef>
#include <halo/fields.hpp>

namespace halo {
namespace {

using detail::Scalar;

enum class Stage : int16_t { young, old };

struct Everything {
  bool alive = true;
  std::array<Vec3f, 2> ends{};
  Stage stage = Stage::young;
  Id mother;
  double mass = 0;
  HALO_VISIBLE(mass, stage)
  HALO_PRIVATE(alive, ends, mother)
};

template <class Kind>
concept ShowsMother = requires(Visible<Kind> seen) {
  seen.mother;
};
static_assert(!ShowsMother<Everything>, "neighbours must not be able to name a private field");

TEST(Fields, DescribeTheStructVisibleOnesFirst) {
  const detail::Schema schema = detail::schema_of<Everything>("Everything");
  EXPECT_EQ(schema.bytes, sizeof(Everything));
  EXPECT_EQ(schema.visible_bytes, 16);
  const auto is = [&](size_t index, const char* name, Scalar scalar, size_t offset, uint32_t count,
                      bool visible) {
    const detail::Field& field = schema.fields.at(index);
    EXPECT_EQ(std::tie(field.name, field.scalar, field.offset, field.count, field.visible),
              std::tie(name, scalar, offset, count, visible));
  };
  is(0, "mass", Scalar::f64, offsetof(Everything, mass), 1, true);
  is(1, "stage", Scalar::i16, offsetof(Everything, stage), 1, true);
  is(2, "alive", Scalar::boolean, offsetof(Everything, alive), 1, false);
  is(3, "ends", Scalar::f32, offsetof(Everything, ends), 6, false);
  is(4, "mother", Scalar::id, offsetof(Everything, mother), 1, false);
}

struct Nucleus {
  double genes = 0;
  float size = 0;
  HALO_VISIBLE(size)
  HALO_PRIVATE(genes)
};

struct Syncytium {
  Nucleus spare;
  std::array<Nucleus, 2> nuclei{};
  HALO_VISIBLE(nuclei)
  HALO_PRIVATE(spare)
};

TEST(Fields, OfAPartAreVisibleOnlyIfThePartIsToo) {
  const detail::Schema schema = detail::schema_of<Syncytium>("Syncytium");
  EXPECT_EQ(schema.visible_bytes, 2 * sizeof(float));
  using Row = std::tuple<std::string, uint32_t, bool>;
  std::vector<Row> rows;
  for (const detail::Field& field : schema.fields) rows.emplace_back(field.name, field.offset, field.visible);
  const std::vector<Row> expected{{"nuclei.0.size", 24, true},   {"nuclei.1.size", 40, true},
                                  {"nuclei.0.genes", 16, false}, {"nuclei.1.genes", 32, false},
                                  {"spare.size", 8, false},      {"spare.genes", 0, false}};
  EXPECT_EQ(rows, expected);

  Visible<Syncytium> shown;
  Syncytium{.spare = {1, 2}, .nuclei = {{{3, 4}, {5, 6}}}}.halo_show(shown);
  EXPECT_EQ(shown.nuclei[0].size, 4);
  EXPECT_EQ(shown.nuclei[1].size, 6);
}

}  // namespace
}  // namespace halo
