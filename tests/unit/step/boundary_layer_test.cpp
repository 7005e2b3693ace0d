#include "step/boundary_layer.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "model/load.hpp"

namespace halo {
namespace {

TEST(BoundaryLayer, ALargeZoneIsFreedByItsLastReaderAndItsRoomUsedAgain) {
  constexpr size_t agents = 2000, zone = 4;
  const ModelPtr model = load_model(HALO_BUILD_DIR "/lib/halo/models/spheres.so", {});
  const RowFormat format(*model, 0);
  const std::vector<Id> ids(agents);
  const std::vector<double> at(agents);
  const std::vector<std::byte> visible(agents * format.visible_bytes);
  const std::vector<uint8_t> zones(agents, zone);
  std::vector<uint32_t> all(agents);
  std::iota(all.begin(), all.end(), 0);
  Zones::Counts readers{}, sizes{};
  readers[zone] = 2;
  SpareTables spare;
  const auto write = [&](BoundaryLayer& boundary_layer) {
    boundary_layer.reset(readers);
    BoundaryLayerWriter(boundary_layer, 0, format, sizes, spare)
        .add({agents, ids.data(), at.data(), at.data(), at.data()}, visible.data(), zones.data(), all);
    return boundary_layer.rows(zone, 0).data();
  };

  BoundaryLayer first(1), second(1), third(1);
  write(first);
  const std::byte* const room = write(second);
  second.release(zone, spare);
  EXPECT_EQ(second.rows(zone, 0).size(), agents * format.ghost_bytes);
  second.release(zone, spare);
  EXPECT_TRUE(second.rows(zone, 0).empty());
  EXPECT_EQ(write(third), room);
}

}  // namespace
}  // namespace halo
