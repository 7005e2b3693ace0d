#include <gtest/gtest.h>

#include <halo/image.hpp>

namespace halo {
namespace {

TEST(Image, AnAgentSlidesAlongTheSurfaceThatItStandsOn) {
  // Voxels of 10. A floor and a ceiling, and a wall from x = 30 on.
  const std::array<uint8_t, 12> solid{1, 0, 1, 1, 0, 1, 1, 0, 1, 1, 1, 1};
  const detail::ImageData data{
      .values = solid.data(), .voxels = {4, 1, 3}, .knows_world = true, .world_size = {40, 10, 30}};
  for (const double z : {10.0, 10.1, 15.0, 19.9}) {
    EXPECT_EQ(Image(&data).slide({5, 5, z}, {20, 0, 0}).x, 20) << z;
    EXPECT_EQ(Image(&data).slide({5, 5, z}, {30, 0, 0}).x, 25 - 10.0 / 32) << z;
  }
}

}  // namespace
}  // namespace halo
