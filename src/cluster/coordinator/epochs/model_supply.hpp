// Gets the coordinator a run's model, and finds out which members can load it.
//
// That one node cannot load a model says little of the model: the machine may lack a library, or memory. So
// such a node is only left out, and is asked to try again after each term of the SuspectTable. If it is the
// coordinator, it has all the others try, and makes way for any that can. Only if none can is the model at
// fault.
#pragma once

#include "cluster/coordinator/facts/replica_index.hpp"

namespace halo {

inline constexpr const char* awaiting_model =
    "waiting for the machines that hold the model, or for `halo submit` to be given it again";

/// Words for the operator if the member has tried to load the run's model and failed. Otherwise empty.
std::string load_failure(const Member& member, uint64_t run);

class ModelSupply {
 public:
  ModelSupply(const Services& services, Membership& membership, ReplicaIndex& replica_index,
              std::function<void()> changed)
      : services_(services),
        membership_(membership),
        replica_index_(replica_index),
        changed_(std::move(changed)) {}

  /// Returns whether this node has the model loaded. If not, works towards that, and may set one of the
  /// texts.
  bool load(const RunMetadata& run, std::string& waiting, std::string& fatal);
  /// Has those members try again that have failed, and are due.
  void retry_members(const RunMetadata& run);
  /// Whether a member has yet to try again whose failure may be that of a model which has been replaced.
  bool awaits_retries(const RunMetadata& run) const;
  /// Has members that are to join a running epoch load the model, unless they have been asked lately.
  void supply(const RunMetadata& run, const std::vector<const Member*>& members);
  /// Nothing if the plug-in is to be sent along: it is small, or no member has a copy.
  std::optional<wire::StoredPlugin> stored_plugin_of(const RunMetadata& run) const;
  /// Whether this node cannot load the model and another member can, or has long failed to fetch it.
  bool needs_other_coordinator() const { return needs_other_coordinator_; }
  void forget_run();

 private:
  struct Trial {
    uint64_t session = 0;
    uint64_t serial = 0;
    Duration sent{};
    bool keep = false;
    bool is_first = false;  ///< of this model on that member
  };

  void begin_load(const RunMetadata& run);
  void fetch(const RunMetadata& run, std::string& waiting);
  void send_trials(const RunMetadata& run, const std::string& plugin, bool also_to_untried);
  /// Returns false if it is too early for another.
  bool send_trial(const RunMetadata& run, const std::string& plugin, const Member& member, bool keep);
  ptrdiff_t trials_under_way() const;
  bool has_answered(const Member& member) const;

  const Services& services_;
  Membership& membership_;
  ReplicaIndex& replica_index_;
  std::function<void()> changed_;

  CheckpointStore::JobPtr fetching_;
  uint64_t fetched_run_ = 0;
  std::string fetched_blob_;               ///< its listing, which changes if the run's model is built again
  std::string fetched_plugin_;             ///< until it is loaded
  bool has_failed_ = false;                ///< to load that
  std::optional<Duration> failing_since_;  ///< to fetch the model
  std::string fetch_failure_;
  bool needs_other_coordinator_ = false;
  std::map<std::string, Trial> trials_;  ///< the latest of each member
  uint64_t loading_run_ = 0;             ///< 0 if no load is under way
  Lifetime loading_;
};

}  // namespace halo
