// Settings of tests/models/medley.cpp that reach the awkward corners of a step.
#pragma once

#include <ostream>
#include <string>
#include <vector>

#include "model/load.hpp"

namespace halo::medley {

struct Case {
  std::string name;
  Settings settings;
  int steps = 12;

  ModelPtr load() const { return load_model(HALO_BUILD_DIR "/lib/halo/test_models/medley.so", settings); }
  friend std::ostream& operator<<(std::ostream& out, const Case& one) { return out << one.name; }
};

inline Settings with_walls(const std::string& wall, Settings settings = {}) {
  settings.insert({{"wall_x", wall}, {"wall_y", wall}, {"wall_z", wall}});
  return settings;
}

inline std::vector<Case> cases() {
  const auto lattice = [](Settings settings) {
    settings.insert(
        {{"start", "lattice"}, {"motion", "hop"}, {"x", "8"}, {"y", "8"}, {"z", "8"}, {"voxel", "1"}});
    return settings;
  };
  return {
      {"mixed_walls", {}},
      {"periodic", with_walls("periodic")},
      {"closed", with_walls("closed")},
      {"absorbing", with_walls("absorbing")},
      {"fixed_point", {{"fixed_point_bits", "20"}}},
      {"coarse_fixed_point", {{"fixed_point_bits", "2"}, {"y", "9.9"}}},
      {"odd_radius", with_walls("periodic", {{"radius", "1.7"}, {"x", "11.3"}, {"density", "0.5"}})},
      {"no_messages_or_grids", {{"messages", "false"}, {"grids", "false"}}},
      {"short_reach", {{"x", "24"}, {"y", "20"}, {"grids", "false"}, {"density", "0.7"}}},
      {"jumps", with_walls("periodic", {{"motion", "jump"}, {"x", "24"}, {"density", "0.8"}})},
      {"unbounded_moves", {{"motion", "anywhere"}, {"x", "24"}, {"density", "0.8"}}},
      {"standing_still", {{"motion", "still"}}},
      {"fast_turnover", {{"turnover", "0.4"}}},
      {"one_radius_apart", lattice(with_walls("periodic"))},
      {"on_faces_and_corners", lattice({{"spacing", "0.5"}, {"z", "4"}}), 6},
      {"on_faces_in_fixed_point", lattice({{"spacing", "0.5"}, {"x", "4"}, {"fixed_point_bits", "16"}}), 6},
      {"thousands_on_one_point", {{"start", "pile"}, {"motion", "still"}}, 2},
      {"bursting_pile", {{"start", "pile"}, {"piled", "600"}}, 8},
      {"under_three_radii", with_walls("periodic", {{"x", "2.5"}, {"y", "2.9"}, {"density", "4"}})},
      {"under_two_radii", with_walls("periodic", {{"x", "1.5"}, {"z", "0.8"}, {"density", "6"}})},
      {"half_a_period_apart", lattice(with_walls("periodic", {{"x", "1"}, {"y", "2"}, {"spacing", "0.5"}}))},
      {"flat", {{"z", "0"}, {"x", "20"}, {"y", "16"}}},
      {"flat_and_periodic", with_walls("periodic", {{"x", "0"}, {"y", "16"}, {"z", "16"}})},
      {"line", {{"y", "0"}, {"z", "0"}, {"x", "60"}}},
      {"sparse", {{"x", "300"}, {"y", "200"}, {"z", "3"}, {"density", "0.01"}, {"voxel", "9"}}, 6},
      {"near_the_limit", {{"diffusion", "0.075"}}},
      {"two_sub_steps", {{"diffusion", "0.12"}}},
      {"many_sub_steps", {{"diffusion", "2"}}, 5},
      {"one_voxel", {{"voxel", "100"}}},
      {"no_agents", {{"start", "nobody"}}},
  };
}

}  // namespace halo::medley
