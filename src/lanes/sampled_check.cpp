#include "lanes/sampled_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>

namespace halo::on_lanes {
namespace {

bool is_same_number(double a, double b) {
  return std::bit_cast<uint64_t>(a) == std::bit_cast<uint64_t>(b) || (std::isnan(a) && std::isnan(b));
}

bool is_same_field(const detail::Field& field, const std::byte* a, const std::byte* b) {
  const auto all_same = [&]<class Real>(Real) {
    for (size_t at = field.offset; at < field.offset + field.bytes; at += sizeof(Real)) {
      if (!is_same_number(load<Real>(a + at), load<Real>(b + at))) return false;
    }
    return true;
  };
  if (field.scalar == detail::Scalar::f32) return all_same(0.0F);
  if (field.scalar == detail::Scalar::f64) return all_same(0.0);
  return std::memcmp(a + field.offset, b + field.offset, field.bytes) == 0;
}

}  // namespace

Sampler& Sampler::of_kind(uint64_t serial) {
  thread_local std::array<Sampler, 16> samplers;
  Sampler& sampler = samplers[serial % samplers.size()];
  if (std::exchange(sampler.serial_, serial) != serial) {
    sampler.due_.fill(checks_at_first);
    sampler.wanted_ = ~0U;
    sampler.batches_ = sampler.turn_ = 0;
  }
  return sampler;
}

void Sampler::begin_batch(Frame& frame) {
  if (++batches_ % batches_between_checks == 0) {
    for (uint32_t& due : due_) due = std::max(due, 1U);
    wanted_ = ~0U;
  }
  frame.bodies_wanted = wanted_;
}

Bits Sampler::choose(Frame& frame) {
  Bits chosen = 0;
  for (uint32_t left = std::exchange(frame.bodies_entered, 0); left != 0; left &= left - 1) {
    const int body = std::countr_zero(left);
    const auto lanes = static_cast<uint16_t>(frame.entered_by[body] & frame.live);
    if (lanes == 0) continue;
    const int start = static_cast<int>(turn_++ % width);
    chosen |= Bits{1} << (std::countr_zero(std::rotr(lanes, start)) + start) % width;
    if (--due_[body] == 0) frame.bodies_wanted = wanted_ &= ~(1U << body);
  }
  return chosen;
}

void Verdict::add(detail::lanes::Action action, uint32_t index, double first, double second) {
  actions.insert(actions.end(), {static_cast<double>(action), static_cast<double>(index), first, second});
}

std::string Verdict::difference_from(const Verdict& other, const Schema& kind) const {
  for (const detail::Field& field : kind.fields) {
    if (!is_same_field(field, record.data(), other.record.data()))
      return fmt::format("the field '{}'", field.name);
  }
  for (size_t axis = 0; axis < 3; ++axis) {
    if (!is_same_number(target[axis], other.target[axis])) return "its move";
  }
  if (is_dead != other.is_dead) return "whether it dies";
  return std::ranges::equal(actions, other.actions, is_same_number) ? ""
                                                                    : "what it observes or does to others";
}

// Lanes can neither send nor give birth, so any mark makes a difference.
void RecordingHost::send(const detail::AgentMessage& message, ByteView fields) {
  verdict_.actions.push_back(-1);
  if (!is_trial_) host_.send(message, fields);
}

void RecordingHost::give_birth(size_t agent, uint32_t kind, Id child, Vec3 target, const void* record) {
  verdict_.actions.push_back(-1);
  if (!is_trial_) host_.give_birth(agent, kind, child, target, record);
}

void RecordingHost::record(size_t agent, uint32_t table, ByteView row) {
  verdict_.actions.push_back(-1);
  if (!is_trial_) host_.record(agent, table, row);
}

void RecordingHost::deposit(uint32_t grid, const Vec3& position, double amount, double uptake) {
  verdict_.add(detail::lanes::Action::deposit, grid, amount, uptake);
  if (!is_trial_) host_.deposit(grid, position, amount, uptake);
}

void RecordingHost::observe(uint32_t observable, double value) {
  verdict_.add(detail::lanes::Action::observe, observable, value, value);
  if (!is_trial_) host_.observe(observable, value);
}

}  // namespace halo::on_lanes
