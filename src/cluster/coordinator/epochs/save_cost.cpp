#include "cluster/coordinator/epochs/save_cost.hpp"

namespace halo {
namespace {

/// Of one thread, on rented virtual machines: to write a byte, and to send and receive one.
constexpr double seconds_to_write_byte = 1e-9;
constexpr double seconds_to_send_byte = 13e-9;
constexpr double seconds_to_send_byte_within_machine = 2e-9;
/// For each byte of state, until a block has been tried.
constexpr double assumed_seconds_to_compress = 1e-9;
/// Older samples fade once newer ones cover this share of the state.
constexpr double remembered_share = 0.05;
constexpr double weight_of_step = 0.02;

}  // namespace

SaveCost::SaveCost(const std::vector<Capacity>& nodes, uint32_t copies, bool on_one_machine) {
  set_nodes(nodes, copies, on_one_machine);
}

void SaveCost::set_nodes(const std::vector<Capacity>& nodes, uint32_t copies, bool on_one_machine) {
  nodes_ = static_cast<double>(nodes.size());
  seconds_to_move_byte_ =
      copies * seconds_to_write_byte +
      (copies - 1) * (on_one_machine ? seconds_to_send_byte_within_machine : seconds_to_send_byte);
  threads_ = 0;
  for (const Capacity& node : nodes) threads_ += node.threads;
}

void SaveCost::note(const wire::StepSum& sum) {
  memory_bytes_ = static_cast<double>(sum.memory_bytes());
  if (restored_bytes_ > 0)
    unsampled_share_ = std::min(unsampled_share_, std::exchange(restored_bytes_, 0) / (memory_bytes_ + 1));
  if (const auto sampled = static_cast<double>(sum.sampled_memory_bytes()); sampled > 0) {
    const double kept = 1 - sampled / (sampled + remembered_share * memory_bytes_);
    samples_ = {kept * samples_.memory_bytes + sampled,
                kept * samples_.bytes + static_cast<double>(sum.sampled_save_bytes()),
                kept * samples_.seconds + sum.sampled_seconds()};
  }
  const StepSplit& split = sum.seconds();
  Times& times = while_saving_ ? *while_saving_ : usual_;
  const double kept = while_saving_ ? 1 : 1 - weight_of_step;
  times = {kept * times.total + split.total(),
           kept * times.stepping + split.compute() + split.codec() + split.hand_over() - split.interrupted()};
}

double SaveCost::bytes() const {
  const bool sampled = samples_.memory_bytes > 0;
  return memory_bytes_ * (sampled ? samples_.bytes / samples_.memory_bytes : unsampled_share_);
}

double SaveCost::forecast_seconds() const {
  const bool sampled = samples_.memory_bytes > 0;
  const double to_compress = sampled ? samples_.seconds / samples_.memory_bytes : assumed_seconds_to_compress;
  return (memory_bytes_ * to_compress + bytes() * seconds_to_move_byte_) / threads_;
}

void SaveCost::begin() { while_saving_ = Times(); }

double SaveCost::end() {
  const Times saving = std::exchange(while_saving_, std::nullopt).value_or(Times());
  if (usual_.stepping <= 0) return 0;
  // An interruption may have fallen into the save's own work. No save costs more than all of its time.
  return (saving.total - std::max(saving.stepping, 0.0) * usual_.total / usual_.stepping) / nodes_;
}

}  // namespace halo
