// A stepper's part in computing a lost node's region again, while the survivors keep their states and wait.
//
// A spare becomes the lost node's *heir*, and the survivors send it their logs. Alone it would take as long
// as the node did. So *stand-ins*, which are ordinary steppers on the waiting nodes, share the region out
// (cast.hpp). The survivors' steppers know only the heir.
//
//   1. The stand-ins load their parts of the saved state. The heir has no space.
//   2. The heir deals each logged frame out to them (dealer.hpp). They exchange frames among themselves, and
//      drop those for the survivors, who have had them.
//   3. For each state they send the heir an *account*. The heir checks what they were dealt
//      (deal_check.hpp), and reports the sum as its own step.
//   4. In their last step the layout gives the whole region to the heir, so all agents are migrants.
//   5. The heir steps on. It drops the frames that a survivor had from the lost node, and sends the rest,
//      beginning with a key frame.
//   6. The replay is *confirmed* once all that was dropped agrees with what the survivors had (witness.hpp).
//
// Nothing reaches a survivor before the deals of all states are checked. The heir's reports must not count
// before the replay is confirmed. Any mismatch is a failure of the heir.
#pragma once

#include <deque>

#include "exchange/account.hpp"
#include "exchange/deal_check.hpp"
#include "exchange/dealer.hpp"
#include "exchange/links.hpp"
#include "exchange/schedule.hpp"

namespace halo {

class Replay {
 public:
  /// One state of the whole region.
  struct Whole {
    Schedule::Reached reached;
    std::vector<CompressedChunk> captured;
    std::vector<Clump> blocks;
  };

  /// `rules` must outlive this. `own` and `send` are as for Links. `forward` is for the frames that are
  /// dealt.
  Replay(const StepRules& rules, CastPtr cast, const FrameHeader& own, Links::Send send, Links::Send forward);

  bool is_stand_in() const { return cast_->is_stand_in(rules_.self); }
  DealCheck& check() { return check_; }
  /// The last for which a survivor has had a frame from the lost node.
  uint64_t last_witnessed_state() const { return last_witnessed_state_; }
  /// What the replay adds to the run's plans.
  Plan plan() const;

  // Any thread may call these two. They throw Corrupt.
  /// Takes every whole frame that comes, those of one link in order.
  void deal(ByteView frame);
  /// Drops a frame that a survivor has had, or sends one that only the replay has. False for any other.
  bool takes(OutgoingFrame& outgoing);

  // At a stand-in.
  void add_captured(uint64_t state, CompressedChunk chunk) { captured_[state].push_back(std::move(chunk)); }
  void send_account(Schedule::Reached reached);

  // At the heir. They throw Corrupt.
  void add_account(ByteView frame);
  void add_own(Schedule::Reached reached) { own_states_.push_back(std::move(reached)); }
  /// The next state, once every stand-in has accounted for it.
  std::optional<Whole> take_whole();
  /// Call it once the last witnessed state is whole.
  void confirm();
  /// The stand-ins whose accounts hold the next state up.
  std::vector<NodeIndex> waiting_for() const;

 private:
  /// Passes one survivor's frames on, as if they came from it.
  struct Forwarder {
    Forwarder(const Replay& replay, const FrameHeader& first);

    std::mutex mutex;
    Dealer dealer;
    Links links;
  };

  const Testimony* testimony_of(NodeIndex survivor) const;
  bool was_had(const OutgoingFrame& outgoing) const;

  const StepRules& rules_;
  const CastPtr cast_;
  const LostNode& role_;
  const std::vector<NodeIndex> stand_ins_;
  const uint64_t last_state_;
  uint64_t last_witnessed_state_ = last_state_;
  const Links::Send forward_;
  Links links_;
  DealCheck check_;

  std::mutex mutex_;  ///< guards the next two
  std::map<StepperId, Forwarder> forwarders_;
  std::map<NodeIndex, uint64_t> witnesses_;  ///< of the frames that were dropped

  RecordedRows rows_;
  std::map<uint64_t, std::vector<CompressedChunk>> captured_;  ///< by state

  std::deque<Schedule::Reached> own_states_;
  std::map<std::pair<uint64_t, NodeIndex>, Account> accounts_;  ///< by state and stand-in
};

}  // namespace halo
