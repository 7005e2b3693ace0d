// Runs a sample of the agents that lanes have stepped again, singly, and fails the run if anything differs.
//
// The types and the trace rule out the usual mistakes. This is for the rest, such as code that asks for the
// size of a number, or a compiler's bug.
//
// A difference that hangs on a rare draw would escape a sample. So now and then a group is also *tried* both
// ways with loaded dice, and nothing that it does is kept.
#pragma once

#include <string>

#include "base/bytes.hpp"
#include "lanes/transfer.hpp"

namespace halo::on_lanes {

/// Chooses the lanes to check, for one thread and one kind. Each body of the rule is checked as often as any
/// other, however seldom it is entered: the first times, and then once in so many batches.
class Sampler {
 public:
  static Sampler& of_kind(uint64_t serial);

  void begin_batch(Frame& frame);
  bool wants_trial() const { return batches_ <= trials_at_first || batches_ % batches_between_trials == 0; }
  /// Those to check among the frame's live lanes, after a group has entered some of the bodies that are
  /// wanted.
  Bits choose(Frame& frame);

 private:
  static constexpr uint32_t checks_at_first = 64, batches_between_checks = 64;
  static constexpr uint32_t trials_at_first = 32, batches_between_trials = 1024;

  uint64_t serial_ = 0, batches_ = 0;
  uint32_t turn_ = 0;
  std::array<uint32_t, 32> due_{};  ///< for each body
  uint32_t wanted_ = 0;             ///< the bodies for which some are
};

/// What a rule did for one agent.
struct Verdict {
  Bytes record;
  Vec3 target;
  bool is_dead = false;
  std::vector<double> actions;  ///< four numbers for each

  void add(detail::lanes::Action action, uint32_t index, double first, double second);
  /// Such as "the field 'age'", or empty if nothing differs. All NaNs are alike.
  std::string difference_from(const Verdict& other, const Schema& kind) const;
};

/// Notes in a Verdict what the rule does to others. It passes every call on, but in a trial only questions.
class RecordingHost : public detail::Host {
 public:
  RecordingHost(detail::Host& host, Verdict& verdict, bool is_trial)
      : host_(host), verdict_(verdict), is_trial_(is_trial) {}
  virtual ~RecordingHost() = default;

  std::span<const uint32_t> neighbours(size_t agent, detail::Sought sought, double range,
                                       detail::Order order) override {
    return host_.neighbours(agent, sought, range, order);
  }
  uint32_t find(size_t agent, uint32_t kind, Id id) override { return host_.find(agent, kind, id); }
  const detail::ExactSum* pair_sums(uint32_t sum) override { return host_.pair_sums(sum); }
  ByteView inbox(size_t agent) override { return host_.inbox(agent); }
  double exact_total(std::span<const double> terms) override { return host_.exact_total(terms); }
  void draw(std::span<const Id> ids, uint64_t key, detail::RandomWords* words) override {
    host_.draw(ids, key, words);
  }
  double concentration(uint32_t grid, const Vec3& position) override {
    return host_.concentration(grid, position);
  }
  Vec3 gradient(uint32_t grid, const Vec3& position) override { return host_.gradient(grid, position); }

  void send(const detail::AgentMessage& message, ByteView fields) override;
  void give_birth(size_t agent, uint32_t kind, Id child, Vec3 target, const void* record) override;
  void deposit(uint32_t grid, const Vec3& position, double amount, double uptake) override;
  void observe(uint32_t observable, double value) override;
  void record(size_t agent, uint32_t table, ByteView row) override;

 private:
  detail::Host& host_;
  Verdict& verdict_;
  bool is_trial_;
};

}  // namespace halo::on_lanes
