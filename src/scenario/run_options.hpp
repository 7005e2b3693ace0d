// Makes a run that can be submitted out of what a user has asked for.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/client/client.hpp"
#include "host/machine.hpp"
#include "output/import/import_options.hpp"
#include "scenario/model_options.hpp"
#include "scenario/record_options.hpp"

namespace halo {

/// What is computed and reported. The reference takes these too.
struct ScenarioOptions {
  ModelOptions model;
  std::optional<uint64_t> seed;
  uint64_t steps = 0;
  std::optional<uint64_t> save_every;
  std::string import_path;  ///< a file with the first state
  std::string from;         ///< or a run whose saved step is that
  uint64_t from_run = 0;    ///< of a cluster's runs; 0 for the latest
  std::optional<uint64_t> from_step;
  bool as_is = false;  ///< `import_path` need not be one whole export, nor `from` be proved free of twins
  bool stored_model = false;    ///< that run's own model is meant, even if its source has been edited
  bool from_here = false;       ///< a branch's changes are not meant for the steps before it
  bool other_compiler = false;  ///< that run's model may be built by clang++ in place of g++, or the reverse
  bool without_past = false;    ///< that run's observables are left out if they cannot be stored
  /// `from` is the cluster that is given the run, which will itself refuse if another run may be meant.
  bool from_own_cluster = false;
  std::vector<Address> from_via;  ///< this and the next: as in ClusterOptions, if `from` is a cluster
  std::optional<uint64_t> from_timeout_s;
  ImportOptions import_flags;
  RecordFlags record;

  /// `import_flags`, with the dialect that the import shares with tables.
  ImportOptions import_options() const;

  enum class Purpose { run, reference };

  /// Finds, builds and loads the model, and opens any first state. Throws BadInput. To check a branch, it may
  /// compute steps within `share`.
  Submission prepare(EventPrinter& printer, Purpose purpose = Purpose::run, MachineShare share = {}) const;
};

inline const std::map<std::string, RunDefinition::Codec> codec_names = {
    {"auto", RunDefinition::AUTOMATIC}, {"raw", RunDefinition::RAW}, {"delta", RunDefinition::DELTA}};

inline const std::map<std::string, RunDefinition::Instructions> simd_names = {
    {"scalar", RunDefinition::SCALAR}, {"avx2", RunDefinition::AVX2}, {"avx512", RunDefinition::BEST}};

/// How the engine does it. None of these changes the result.
struct EngineOptions {
  std::string codec = "auto";
  std::string balance = "on";
  std::string simd = "avx512";
  uint64_t block_agents = 0;
  uint64_t random_layout_every = 0;
  uint32_t copies = 2;
  uint32_t rule_timeout_seconds = 0;
  std::vector<uint64_t> keep_steps;
  std::optional<uint64_t> keep_every;

  void write_to(RunDefinition& definition) const;
};

/// Throws BadInput if a run may not go to this step.
void require_unrepeated_ids(uint64_t last_step);

}  // namespace halo
