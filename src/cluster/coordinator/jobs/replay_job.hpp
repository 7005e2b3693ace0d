// The job of recomputing log segments of history, and saved steps, that have lost every copy of a shard.
//
// Its epochs announce nothing: they step from an earlier state, and store the lost
// step, or each that a log segment's outline names. The result must have the lost one's digest or checksum.
//
// Recorded rows have neither, and an earlier release may have written other bytes for the same history. So
// if such a release has computed those steps, a *trial* first shows that this one reaches a digest of theirs.
//
// A run needs neither to go on, so this waits for an idle cluster unless a client is waiting for it.
// (The step from which an active run must go on is RunJob's.) If the copies turn up, the work is
// dropped.
//
// It does not ask for the nodes while the inventories show that a gap lacks a state to start from, the
// model, or enough machines. Other obstacles show only in an attempt. After such a failure, all of that
// run's gaps leave the active run alone for a time that grows with each failure.
#pragma once

#include <map>

#include "cluster/coordinator/history/gap_finder.hpp"
#include "cluster/coordinator/jobs/epoch_job.hpp"

namespace halo {

class ReplayJob final : public EpochJob {
 public:
  explicit ReplayJob(const JobContext& context);

  /// What to tell someone who waits for a log segment that no member has.
  struct Prospect {
    std::string text;
    bool is_under_way = false;
    bool hopeless = false;
  };
  /// Makes the run's gaps urgent, for as long as this is called now and then.
  Prospect ask_for(const RunMetadata& run, int log_segment);
  Prospect prospect_of(const RunMetadata& run, int log_segment) const {
    return prospect_of(log_segment_gap(run, log_segment));
  }
  /// A reader has asked for the save, so if it is lost it is recomputed even while a run is active.
  void ask_for(const SaveId& save) { asked_saves_.insert(name_prefix(save)); }
  /// The same for the first lost log segment, or else, `with_saves`, the first lost save, if there is one.
  /// With saves, the gaps that are in `lasting_losses` are passed over.
  std::optional<Prospect> ask_for_all(const RunMetadata& run, bool with_saves);

  /// Words for each gap that no waiting will fill.
  std::vector<std::string> lasting_losses(const RunMetadata& run);

  /// Whether it is at work on a gap of the run, or will be once the copies have had their time to return.
  bool is_mending(const RunMetadata& run);
  /// Whether it needs the nodes.
  bool has_work() const { return draft_.has_value(); }

 private:
  struct Loss {
    Duration due{};  ///< when to recompute it
    std::string obstacle;
    bool hopeless = false;
    std::string lack;         ///< why no attempt can be made now; `obstacle` is why the last one failed
    bool is_awaited = false;  ///< a client has asked for this very gap
  };
  /// The last attempt at any gap of a run that interrupted the active run, and failed.
  struct Failure {
    Duration time{};
    Duration pause{};  ///< before it may be interrupted again
  };

  bool prepare() override;
  Launcher::Verdict consider_launch() override;
  void metadata_launch(Metadata& metadata, uint64_t step, const std::string& rollback) override;
  std::string describe_launch(const Launch& launch) override;
  const RunMetadata& run() override { return replay_; }
  bool repeats_earlier_release() const override { return is_proven_; }
  void take(Epoch& epoch, StoredState state) override;
  void note_fault(const Epoch& epoch, const std::string& reporter, const wire::FaultReport& report) override;
  void epoch_ends(const Epoch& epoch) override;
  void start_afresh() override;

  Prospect ask_for(const RunMetadata& run, const Gap& gap);
  Prospect prospect_of(const Gap& gap) const;
  bool is_lasting(const RunMetadata& run, const Gap& gap) const;
  bool may_work_on(uint64_t run, const Gap& gap) const;
  bool would_interrupt() const;
  bool may_interrupt_for(uint64_t run, const Gap& gap) const;
  std::string lack_of(const RunMetadata& run);
  bool follows_unannounced_checkpoint(const Draft& draft) const;
  std::optional<TrialSteps> trial_for(const RunMetadata& run, const Gap& gap);
  void begin_draft(const RunMetadata& run, const Gap& gap);
  std::optional<std::string> saved_digest(const RunMetadata& run, const SaveId& save);
  void end_trial(const RunMetadata& run);
  void review();
  void look_for_losses();
  void store_log_segment(const RunMetadata& run);
  void replace_save(const RunMetadata& run);
  void commit(const std::function<void(RunMetadata&)>& mend);
  void set_unannounced_checkpoint(std::optional<StoredState> state);
  void log_obstacle(uint64_t run, const Gap& gap, const std::string& obstacle) const;
  void put_off(const std::string& obstacle, bool hopeless);
  void drop_draft();

  std::set<std::string> asked_saves_;     ///< by listing, until an attempt has ended
  std::map<std::string, Loss> losses_;    ///< by listing
  std::map<uint64_t, Duration> asked_;    ///< when, by run
  std::map<uint64_t, Failure> failures_;  ///< by run, until one of its gaps is recomputed
  std::map<TrialSteps, bool> trials_;     ///< whether each has given the saved digest
  Duration next_look_{};

  std::optional<Draft> draft_;
  bool is_proven_ = false;             ///< by a trial of the draft's steps
  RunMetadata replay_;                 ///< the rest of the draft, as of the last launch
  uint32_t unexplained_faults_ = 0;    ///< of the launch that is beginning
  std::optional<StoredState> ending_;  ///< the state that completed it
  Duration unhindered_{};              ///< when the draft last had nothing to wait for
  CheckpointStore::JobPtr storing_;
  Duration storing_since_{};
  std::optional<SaveResult> stored_;
};

}  // namespace halo
