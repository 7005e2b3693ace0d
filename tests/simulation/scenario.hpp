// All that a seed decides before the simulated cluster starts.
#pragma once

#include "cluster/node/node.hpp"
#include "cluster/run.pb.h"
#include "platform/sim/world.hpp"

namespace halo::simulation {

using namespace std::chrono_literals;

/// Seeds from here on have 1,000 nodes, and from twice this 2,000.
constexpr uint64_t first_large_seed = 1'000'000'000;

/// Seeds from here to the large ones have an operator who changes the machines.
constexpr uint64_t first_operated_seed = 900'000'000;

constexpr uint64_t encore_steps = 10;

enum class Operation : uint8_t { none, drain, replace_all, wipe_keepers };
/// Where the nodes' copies of the cluster's files are. The clients have one between them.
enum class Files : uint8_t { read_only, own, shared };

struct Scenario {
  explicit Scenario(uint64_t seed);

  std::string describe() const;

  uint64_t seed;
  size_t nodes = 0;
  size_t late_nodes = 0;  ///< the last ones, which join when a fault or the end of the faults starts them
  size_t keepers = 3;
  RunDefinition definition;
  bool has_forerunner = false;  ///< a short run that goes first, and is forgotten for this one
  bool imports = false;
  size_t submitters = 1;         ///< who give the same command at about the same time
  size_t upload_mishaps = 0;     ///< times that one of them dies or is paused while it stores the files
  bool abandons_upload = false;  ///< after the run, a client dies while it stores another's files
  uint64_t extra_steps = 0;      ///< by which the finished run is extended
  size_t encores = 0;            ///< further extensions, which are timed, once the faults are long over
  NodeOptions node_options;
  sim::Conditions conditions;

  Operation operation = Operation::none;
  Files files = Files::read_only;
  bool awaits_scrubbing = false;  ///< after the run, the nodes must find a damaged copy unasked

  size_t faults = 0;
  /// Whether faults may take the last copy of a saved piece, so that it must be recomputed.
  bool loses_saves = false;
};

}  // namespace halo::simulation
