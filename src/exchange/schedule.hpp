// Decides which of a node's jobs may run, and which first. Any thread may call it.
//
// A block steps once the blocks and frames within its reach have come to its state, so blocks that are far
// apart may be many steps apart. Of the blocks that can step, the one goes first that the border will need
// soonest. So a node that is slow for a moment still sends its frames on time, and lets its inside fall
// behind; and a node whose peer is late steps its inside ahead.
//
// Why nothing is read too early or overwritten too soon:
//   - A block merges the arrivals of a state only when all that can add to it has been stepped or taken in.
//   - So no block is two steps ahead of one within reach, and two sets of boundary layers, arrivals and
//     voxels are enough.
//   - A peer's frame is taken in only after ours for the same state has gone, which is after every block that
//     reads its ghosts has used the last ones.
#pragma once

#include <atomic>
#include <condition_variable>
#include <queue>
#include <variant>

#include "exchange/agenda.hpp"
#include "exchange/stage.hpp"

namespace halo {

class Schedule {
 public:
  struct Settings {
    HaloCodec codec = HaloCodec::automatic;
    /// No more blocks are captured while so many bytes of chunks have not been freed.
    uint64_t snapshot_bytes = UINT64_MAX;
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
  };
  using Event = std::variant<OutgoingFrame, FarClosed, SnapshotChunk, Reached, StepFailure>;

  /// `rules` must outlive this.
  Schedule(const StepRules& rules, std::shared_ptr<const Layout> layout, Settings settings);

  // These take news. They throw Corrupt for a frame that no node would have sent.
  void start(uint64_t state, std::shared_ptr<const Transition> first);
  void follow(const Plan& plan);
  /// A whole frame that is not of a tally.
  void receive(Bytes frame);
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
  std::optional<StepJob> take();
  /// True if there are now events, and were none before.
  bool finish(StepJob job);
  /// When all threads have been given nothing.
  std::optional<StepJob> take_exclusive();
  /// Likewise. If it returns false, the burst has ended.
  bool goes_on();
  /// How many jobs the last burst ran, if it ended early and blocks were waiting for chunks to be freed.
  std::optional<uint64_t> jobs_of_stalled_burst() const;

  std::vector<Event> take_events();
  bool is_busy() const;
  /// The nodes whose frames the earliest unfinished state lacks, although it has sent its own.
  std::vector<NodeIndex> waiting_for() const;
  /// About how many jobs a step has.
  size_t jobs_in_a_step() const;

 private:
  /// The least goes first.
  struct Ticket {
    uint64_t deadline = 0;  ///< the first state of the border that needs it; 0 if it is urgent or trifling
    uint32_t depth = 0, rank = 0;
    StepJob::Type type = StepJob::Type::prepare;
    uint32_t index = 0;
    uint64_t state = 0;

    auto operator<=>(const Ticket&) const = default;
  };

  Stage* find(uint64_t state) const;
  Stage* find_prepared(uint64_t state) const;
  void add(Stage& stage, StepJob::Type type, uint32_t index = 0, uint64_t deadline = 0, uint32_t depth = 0,
           uint32_t rank = 0);
  void equip(StepJob& job);
  void wake();

  Stage& add_stage(uint64_t state);
  void open_next_stage();
  void install(Stage& stage);
  void add_step(Stage& stage, uint32_t index);
  void feed(Stage& stage, uint32_t target);
  void open_gate(Stage& stage);
  void file(Stage& stage, Bytes frame);
  void try_receive(Stage& stage, uint32_t peer);
  void count_far(Stage& stage);
  void advance_far(Stage& stage);

  void complete(StepJob& job);
  void stepped(Stage& stage, uint32_t index);
  void inherited(Stage& stage, uint32_t index);
  void merged(Stage& stage, uint32_t index, const Clump& census);
  void received(Stage& stage, uint32_t peer);
  void closed_far(Stage& stage, const std::vector<NodeIndex>& sent_to);
  void solved(StepJob& job);
  void capture_solved(Stage& stage);
  bool solver_can_go() const;
  void fail(uint64_t state, StepFailure failure);
  void report_finished_stages();
  Reached report(Stage& stage);
  void choose_threads(const Stage& stage);
  std::vector<BlockLoad> finish_load_report(Stage& stage);

  const StepRules& rules_;
  const Settings settings_;
  const bool lock_step_;

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::atomic<uint64_t> changes_ = 0;
  uint32_t sleepers_ = 0, running_ = 0;
  bool bursting_ = false, pausing_ = false, stopped_ = false;
  uint64_t most_jobs_ = 0, jobs_left_ = 0;  ///< of the burst
  std::optional<uint64_t> jobs_of_stalled_burst_;
  size_t useful_threads_ = 1;
  double job_seconds_ = 0;  ///< of a step, lately
  std::priority_queue<Ticket, std::vector<Ticket>, std::greater<>> ready_;
  std::vector<Ticket> parked_;  ///< until captured chunks are freed
  uint64_t snapshot_bytes_ = 0;
  std::vector<Event> events_;

  Agenda agenda_;
  std::deque<std::unique_ptr<Stage>> stages_;  ///< of consecutive states; the first may have been reported
  uint64_t next_report_ = 0;
  std::multimap<uint64_t, Bytes> early_frames_;  ///< for stages that have not been prepared
  std::map<NodeIndex, std::shared_ptr<PeerLink>> links_;
  uint64_t next_replan_ = 0;
  bool overfull_ = false, may_hasten_replan_ = true;

  Stage* solving_ = nullptr;  ///< if its next round only waits for `solver_awaits_`
  std::vector<NodeIndex> solver_awaits_;
  std::multimap<NodeIndex, Bytes> solver_frames_;  ///< oldest first
  uint64_t solver_bytes_ = 0;

  /// A model's mistake in making this state is told once all earlier states have been reported.
  uint64_t failed_state_ = UINT64_MAX;
  std::optional<StepFailure> failure_;

  StepTimes times_;  ///< since the last report
  uint64_t load_report_state_ = 0;
  double exchange_seconds_ = 0, solver_seconds_ = 0;  ///< since the last load report, of one thread
};

}  // namespace halo
