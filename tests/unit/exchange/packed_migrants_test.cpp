#include "exchange/packed_migrants.hpp"

#include <gtest/gtest.h>

#include <random>

#include "exchange/frame.hpp"
#include "model/load.hpp"

namespace halo {
namespace {

class PackedMigrants : public testing::Test {
 protected:
  /// Spheres, whose words are all random or all alike.
  Bytes migrants(size_t count, bool alike) {
    Bytes rows(count * format.migrant_bytes);
    std::vector<uint32_t> record(format.record_bytes / 4, 7);
    for (size_t row = 0; row < count; ++row) {
      if (!alike) std::ranges::generate(record.begin() + 1, record.end(), std::ref(random));
      format.write_migrant(&rows[row * format.migrant_bytes], {random(), row + 1},
                           {static_cast<double>(row % 100), 2.5, 3}, record.data());
    }
    return rows;
  }

  std::mt19937 random{1};
  ModelPtr model = load_model(HALO_BUILD_DIR "/lib/halo/models/spheres.so", {});
  RowFormat format{*model, 0};
  MigrantPacker packer{*model};
};

TEST_F(PackedMigrants, ComeBackAsTheyWere) {
  const Bytes all = migrants(40'000, true);
  Bytes rows = all, frame = new_frame();
  EXPECT_GT(packer.pack(0, rows, frame), all.size() * 9 / 10);
  const std::vector<Section> sections = sections_of(frame, 1);
  EXPECT_GT(sections.size(), 1U);
  for (size_t index = sections.size(); index-- > 0;) {
    rows.append(unpack_migrants(*model, 0, sections[index].bytes));
    EXPECT_THROW(unpack_migrants(*model, 0, sections[index].bytes.first(100)), Corrupt);
  }
  EXPECT_TRUE(rows == all);
}

TEST_F(PackedMigrants, AreLeftAloneIfFewOrRandom) {
  for (const Bytes& all : {migrants(100, true), migrants(1000, false)}) {
    Bytes rows = all, out;
    EXPECT_EQ(packer.pack(0, rows, out), 0U);
    EXPECT_TRUE(out.empty() && rows == all);
  }
}

}  // namespace
}  // namespace halo
