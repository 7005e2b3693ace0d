// A run in the command's own process: a node's stepper, with no cluster, disk or saved step around it.
//
// It is for runs that are cheaper to repeat than to save. See journal/many-small-runs.md.
#pragma once

#include "agents/digest.hpp"
#include "cluster/client/client.hpp"
#include "cluster/node/node.hpp"

namespace halo {

/// A failure for which the model is not to blame.
struct ShortOfMemory : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Steps `scenario` to its end with the threads and the memory of `node`. `take` is given the ledger and the
/// observables of some steps at a time, in order. Throws if the run fails.
void run_unsaved(const Submission& scenario, const NodeOptions& node,
                 const std::function<void(const SavedStep&)>& take);

/// Such a run, which its caller takes further by some steps at a time.
class UnsavedRun {
 public:
  struct Order {
    ModelPtr model;
    Seed seed;
    uint64_t first_step = 0;
    double meter_reach = 0;
    std::function<Bytes()> next_chunk;  ///< as in Submission; null for the model's own first state
    size_t threads = 1;
    uint64_t most_bytes = UINT64_MAX;
    uint64_t steps_at_a_time = 256;  ///< for `take`, which is as above
    std::function<void(const SavedStep&)> take;
  };
  using Visit = std::function<void(const ChunkView&)>;

  explicit UnsavedRun(Order order);
  ~UnsavedRun();

  /// Makes a later state, even past the model's ending, and returns its digest less the global values.
  /// `visit` is shown each chunk. Throws if the run fails, after which it is of no use.
  Digest step_to(uint64_t step, const Visit& visit = {});
  /// These two are of that state.
  std::vector<GlobalValue> globals() const;
  bool has_met_ending() const;

  class Parts;

 private:
  std::unique_ptr<Parts> parts_;
};

}  // namespace halo
