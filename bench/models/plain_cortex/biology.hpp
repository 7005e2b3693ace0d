// The biological parameters. Lengths are in micrometres, and times in steps. Within these ranges no agent
// moves farther in a step than the world allows.
#pragma once

#include <halo/halo.hpp>

namespace cortex {

struct Biology {
  double cycle_steps = 240;
  double unevenness = 1;
  float steps_per_layer = 130;
  double first_layer = 90;
  double layer_spacing = 34;
  double migration_speed = 1.5;

  double cue_length = 120;
  double cue_uptake = 0.001;

  float apical_speed = 1;
  float basal_speed = 0.5;
  double apical_branching = 0.038;
  double basal_forking = 0.006;
  float basal_reach = 50;
  float oblique_reach = 30;
  double waver = 0.15;
  double apical_guidance = 0.2;

  float signals_per_step = 0.4F;
  double signal_decay = 0.02;
  double capture_range = 3;
  float signal_attraction = 0.3F;
  float reach_per_signal = 2;
  float supply_passed_on = 0.998F;

  void add_to(halo::Parameters& list) {
    list.add("cycle_steps", cycle_steps, {10, 1e6}, "the mean time between a progenitor's divisions");
    list.add("unevenness", unevenness, {0, 1.6},
             "of the division rate across the sheet; 1 is fourfold, 0 even");
    list.add("steps_per_layer", steps_per_layer, {1, 1e6}, "for which progenitors make each layer");
    list.add("first_layer", first_layer, {30, 280}, "the height of the deepest layer");
    list.add("layer_spacing", layer_spacing, {0, 50}, "from each layer to the next");
    list.add("migration_speed", migration_speed, {0, 2}, "of a young neuron");
    list.add("cue_length", cue_length, {30, 1000}, "over which the cue falls by a factor of e");
    list.add("cue_uptake", cue_uptake, {0, 1},
             "the share of its voxel's cue that a cell body takes in a step");
    list.add("apical_speed", apical_speed, {0.01, 2}, "of an apical growth cone");
    list.add("basal_speed", basal_speed, {0.01, 2}, "of a basal growth cone");
    list.add("apical_branching", apical_branching, {0, 1},
             "the chance in a step that an apical shaft branches");
    list.add("basal_forking", basal_forking, {0, 0.1}, "the chance in a step that a basal growth cone forks");
    list.add("basal_reach", basal_reach, {0, 1000}, "the mean length of a basal neurite, without signals");
    list.add("oblique_reach", oblique_reach, {0, 1000}, "that of a branch of the apical shaft");
    list.add("waver", waver, {0, 1}, "the largest random turn of a growth cone in a step, on each axis");
    list.add("apical_guidance", apical_guidance, {0, 1}, "how strongly the apical shaft turns up the cue");
    list.add("signals_per_step", signals_per_step, {0, 1}, "that a neuron with an ordinary supply releases");
    list.add("signal_decay", signal_decay, {0, 1}, "the chance in a step that a signal decays");
    list.add("capture_range", capture_range, {0, 8}, "within which a growth cone takes up a signal");
    list.add("signal_attraction", signal_attraction, {-1, 1},
             "how strongly a cone turns to signals; below 0, away");
    list.add("reach_per_signal", reach_per_signal, {0, 10}, "how much farther a signal takes a growth cone");
    list.add("supply_passed_on", supply_passed_on, {0.9, 1},
             "the share of its parent's supply that a segment gets");
  }
};

}  // namespace cortex
