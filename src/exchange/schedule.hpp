// Opens a node's stages, files its frames, and reports its states. Any thread may call it.
//
// A block steps once the blocks and frames within its reach have come to its state, so blocks that are far
// apart may be many steps apart. Of the blocks that can step, the one goes first that the border will need
// soonest. So a node that is slow for a moment still sends its frames on time, and lets its inside fall
// behind; and a node whose peer is late steps its inside ahead.
//
// A StageGraph says which jobs are ready, and the JobQueues who runs them. The schedule's own lock is taken a
// few times for each stage and for each frame or chunk, but not for a block's jobs.
#pragma once

#include <atomic>
#include <variant>

#include "exchange/agenda.hpp"
#include "exchange/cast.hpp"
#include "exchange/job_queues.hpp"
#include "exchange/stage.hpp"

namespace halo {

class Schedule {
 public:
  struct Settings {
    /// No more blocks are captured while so many bytes of chunks have not been freed.
    uint64_t snapshot_bytes = UINT64_MAX;
    uint64_t memory_budget = UINT64_MAX;
    bool is_heir = false;
    CastPtr cast;  ///< only in a replay
  };

  // What the loop is to hear of, in order.
  struct FarClosed {
    uint64_t state = 0;
    std::vector<NodeIndex> members, sent_to;
  };
  struct SnapshotChunk {
    uint64_t state = 0;
    CompressedChunk chunk;
  };
  struct Reached {
    StepReport report;
    bool captured = false;
    std::optional<std::vector<BlockLoad>> loads;
    uint64_t spare_bytes = 0;  ///< of the memory budget
  };
  using Event = std::variant<FarClosed, SnapshotChunk, Reached, StepFailure>;

  /// `rules` must outlive this.
  Schedule(const StepRules& rules, LayoutPath layouts, Settings settings);

  // These take news. They throw Corrupt for a frame that no node would have sent.
  void start(uint64_t state, std::shared_ptr<const Transition> first);
  void follow(const Plan& plan);
  /// See Stepper::withdraw_steps.
  uint64_t withdraw_steps();
  /// For an heir: opens no later stage than this one's until `take_over`.
  void end_replay_at(uint64_t state);
  void take_over();
  /// A whole frame that is not of a tally. True if there are now events.
  bool receive(Bytes frame);
  /// For a step with moves of any length: how many nodes have sent far frames.
  void expect_far(uint64_t state, uint32_t senders);
  void free_snapshot_bytes(uint64_t bytes);
  /// No job is given out from now on.
  void stop();

  /// Jobs are run in *bursts*, on the compute thread and its helpers. True if the caller is to start one,
  /// which ends after at most so many jobs.
  bool begin_burst(uint64_t most_jobs = UINT64_MAX);
  /// How many threads should take() until the next goes_on(). A short step is over before more could help.
  size_t useful_threads() const;
  /// Waits while only other threads have work. Nothing once none has, or all are needed for take_exclusive().
  std::optional<StepJob> take(size_t thread);
  /// True if there are now events, and were none before.
  bool finish(StepJob job, size_t thread);
  /// When all threads have been given nothing.
  std::optional<StepJob> take_exclusive();
  /// Likewise. If it returns false, the burst has ended.
  bool goes_on();
  /// How many jobs the last burst ran, if it ended early and blocks were waiting for chunks to be freed.
  std::optional<uint64_t> jobs_of_stalled_burst() const;

  std::vector<Event> take_events();
  bool is_busy() const;
  /// It lasts for as long as no plan allows another.
  const Stage& last_stage() const;
  /// The nodes whose frames the earliest unfinished state lacks, although it has sent its own.
  std::vector<NodeIndex> waiting_for() const;
  /// About how many jobs a step has.
  size_t jobs_in_a_step() const;

 private:
  /// Of one thread's jobs since the last report.
  struct alignas(64) ThreadTimes {
    std::mutex mutex;
    StepTimes times;
  };

  // These need no lock. They take it themselves where they must.
  void queue(Stage& stage, StageTask task, uint64_t deadline = 0);
  uint64_t deadline_of(uint64_t state, uint32_t depth, uint32_t rank) const;
  void signal(Stage& stage, StageTask task);
  void finish_task(Stage& stage, StageTask task);
  void become_ready(Stage& stage, StageTask task);
  void queue_step(Stage& stage, uint32_t index);
  void reach_milestone(Stage& stage, TaskType type);
  bool parks(const JobQueues::Ticket& ticket);
  void equip(StepJob& job);
  void count_time(const StepJob& job, size_t thread);
  void complete_for_block(StepJob& job);
  void report_finished_stages();

  Stage* find(uint64_t state) const;
  Stage* find_prepared(uint64_t state) const;
  void add_event(Event event);
  Stage& add_stage(uint64_t state);
  void open_next_stage();
  void install(Stage& stage);
  void file(Stage& stage, Bytes frame);
  void advance_far(Stage& stage);
  /// Returns the nodes that the job has sent to.
  std::vector<NodeIndex> pass_on_output(StepJob& job);
  void complete(StepJob& job);
  void queue_parcels(StepJob& job);
  void received(Stage& stage, uint32_t peer);
  void closed_far(Stage& stage, const std::vector<NodeIndex>& sent_to);
  void solved(StepJob& job);
  void capture_solved(Stage& stage);
  bool has_solver_frame(NodeIndex node) const { return solver_frames_.contains({solving_->state, node}); }
  bool solver_can_go() const;
  void fail(uint64_t state, StepFailure failure);
  Reached report(Stage& stage);
  void choose_threads(const Stage& stage);
  std::vector<BlockLoad> finish_load_report(Stage& stage);

  const StepRules& rules_;
  const Settings settings_;
  const bool lock_step_;
  uint64_t first_state_ = 0;

  JobQueues queues_;
  std::vector<ThreadTimes> times_;
  std::atomic<bool> stopped_ = false, has_new_events_ = false, has_finished_stage_ = false;
  std::atomic<size_t> useful_threads_ = 1;
  std::atomic<uint64_t> snapshot_bytes_ = 0;

  /// Recursive, since a signal may reach a milestone whether or not its sender holds it.
  mutable std::recursive_mutex mutex_;
  bool bursting_ = false;
  uint64_t most_jobs_ = 0;  ///< of the burst
  std::optional<uint64_t> jobs_of_stalled_burst_;
  double job_seconds_ = 0;                 ///< of a step, lately
  std::vector<JobQueues::Ticket> parked_;  ///< until captured chunks are freed
  std::vector<Event> events_;

  Agenda agenda_;
  std::optional<uint64_t> replays_through_;    ///< only while an heir is catching up
  std::deque<std::unique_ptr<Stage>> stages_;  ///< of consecutive states; the first may have been reported
  uint64_t next_report_ = 0;
  std::multimap<uint64_t, Bytes> early_frames_;  ///< for stages that have not been prepared
  std::map<NodeIndex, std::shared_ptr<PeerLink>> links_;
  std::vector<SlotCounts> counts_;  ///< of the last state that was reported, until a stage is prepared

  Stage* solving_ = nullptr;  ///< if its next round only waits for `solver_awaits_`
  std::vector<NodeIndex> solver_awaits_;
  /// By state and sender, and then oldest first. An heir's first frame may overtake the last of its node.
  std::multimap<std::pair<uint64_t, NodeIndex>, Bytes> solver_frames_;
  uint64_t solver_bytes_ = 0;

  /// A model's mistake in making this state is told once all earlier states have been reported.
  std::atomic<uint64_t> failed_state_ = UINT64_MAX;
  std::optional<StepFailure> failure_;

  uint64_t load_report_state_ = 0;
  double exchange_seconds_ = 0, solver_seconds_ = 0;  ///< since the last load report, of one thread
};

}  // namespace halo
