// What makes two runs the same: all that decides a run's bits and its past, however it was spelt.
//
// Local runs, clusters, jobs and branches ask only this. See journal/one-identity.md.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "agents/model.hpp"
#include "base/bytes.hpp"
#include "cluster/run.pb.h"
#include "model/description.pb.h"

namespace halo {

struct RunIdentity {
  enum class Part : uint8_t {
    code,   ///< the contents of the sources, with their macros and flags; or else the plug-in
    build,  ///< all else that made the plug-in: halo's release, the compiler, and the system's headers
    values,
    seed,
    first_state,
    past,  ///< the observables and times before the first state
    recording,
  };
  using Parts = std::set<Part>;
  static Parts all_parts();
  /// A run that differs from its origin in any of these is a branch. Otherwise it continues the origin.
  static Parts course() { return {Part::code, Part::values, Part::seed}; }

  /// All jobs of one chain have these in common.
  static Parts chain() { return {Part::code, Part::values, Part::seed, Part::first_state}; }

  /// `model` is a plug-in with the description that the run stores, or is about to.
  RunIdentity(ByteView model, const RunDefinition& run);
  /// For a plug-in of this release that has no parameters yet. Only `code` and `build` mean anything.
  RunIdentity(ByteView plugin, stored::Source its_source);
  /// Of the chain of batch jobs that `run` is one of, which began where its first job did. Without `model`,
  /// the code is known only by the plug-in's hash, and the parameters as they were spelt.
  static RunIdentity of_chain(const RunDefinition& run, ByteView model = {});

  stored::Source source;
  stored::Release release;
  std::string plugin_hash;
  /// A checksum of the machine code and its constants, if the linker may have been given more than the
  /// sources.
  std::optional<uint64_t> linked;
  Settings values;  ///< of every parameter, as the model reads them
  std::map<std::string, uint64_t>
      rows;        ///< a checksum for each table, whose value only names its file's cells
  Settings given;  ///< those that a user has set, as they were spelt
  uint64_t seed = 0;
  std::string import_hash;
  uint64_t first_step = 0;
  std::optional<uint64_t> salt;
  uint64_t past = 0;  ///< a checksum
  RecordOptions recording;
};

struct Likeness {
  enum class Is : uint8_t { same, different, unknown };
  struct Difference {
    RunIdentity::Part part;
    std::string what;    ///< follows "another", as "seed" does
    std::string detail;  ///< such as "cell.hpp differs"
    bool is_certain = true;
  };
  std::vector<Difference> differences;  ///< in the order of their parts

  /// Only the user can say that an `unknown` run is the same.
  Is verdict() const;
  bool is_same() const { return verdict() == Is::same; }
  bool is_different() const { return verdict() == Is::different; }
  /// "another model: cell.hpp differs; and another seed: its seed is 1"
  std::string text() const;
};

/// The words describe `held` to somebody who has asked for `wanted`.
Likeness compare(const RunIdentity& held, const RunIdentity& wanted,
                 const RunIdentity::Parts& parts = RunIdentity::all_parts());

/// The values that `held` has, of the parameters which both have and in which they differ.
Settings changed_values(const RunIdentity& held, const RunIdentity& wanted);

/// For two definitions of the same run: what is to be added to RunDefinition::respelt of `held`, when that
/// run answers for `wanted`.
std::vector<std::string> respelt_by(const RunDefinition& held, const RunDefinition& wanted);
void note_respelt(const std::string& name, RunDefinition& run);

/// Phrases such as "its pace is 0.2, and was 0.1", for the values that differ though `wanted` has not set
/// them. They tell another model even where no source can be compared.
std::vector<std::string> changed_defaults(const RunIdentity& held, const RunIdentity& wanted);

/// For finding a run among those of this release: equal if `compare` finds these parts the same.
uint64_t fingerprint_of(const RunIdentity& run, const RunIdentity::Parts& parts = RunIdentity::all_parts());

/// What is left of a definition without its identity: the last step, the name and the engine's options.
RunDefinition without_identity(RunDefinition run);

}  // namespace halo
