// Whether one link sends its ghosts raw or as deltas.
#pragma once

#include <algorithm>
#include <cstdint>

namespace halo {

enum class HaloCodec : uint8_t { automatic, raw, delta };

/// What encoding deltas did on a link in one step.
struct DeltaTrial {
  uint64_t raw_bytes = 0, delta_bytes = 0;

  DeltaTrial& operator+=(const DeltaTrial& other) {
    raw_bytes += other.raw_bytes;
    delta_bytes += other.delta_bytes;
    return *this;
  }
};

/// `automatic` sends deltas while they spare a tenth of the bytes, which repays their time on any network.
/// When they do not, it tries again after a pause that doubles. No clock has a say, since the core
/// may be interrupted (journal/large-blocks.md).
class CodecChoice {
 public:
  explicit CodecChoice(HaloCodec codec) : codec_(codec) {}

  bool use_delta() const {
    return codec_ == HaloCodec::delta || (codec_ == HaloCodec::automatic && pause_ == 0);
  }

  void end_step(const DeltaTrial& trial) {
    // Steps that were begun before the pause still bring their trials.
    if (pause_ > 0) return static_cast<void>(--pause_);
    if (trial.raw_bytes == 0) return;
    const bool lost = 10 * trial.delta_bytes > 9 * trial.raw_bytes;
    losses_ = lost ? losses_ + 1 : 0;
    // One loss is forgiven: the model may do something only now and then.
    if (losses_ > 1) pause_ = 1U << std::min(2 * losses_ - 2, 8U);
  }

 private:
  HaloCodec codec_;
  uint32_t losses_ = 0, pause_ = 0;
};

}  // namespace halo
