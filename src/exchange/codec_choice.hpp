// Whether one link sends its ghosts raw or as deltas.
#pragma once

#include <algorithm>
#include <cstdint>

namespace halo {

enum class HaloCodec : uint8_t { automatic, raw, delta };

/// What encoding deltas did on a link in one step.
struct DeltaTrial {
  uint64_t raw_bytes = 0, delta_bytes = 0;
  double seconds = 0;

  DeltaTrial& operator+=(const DeltaTrial& other) {
    raw_bytes += other.raw_bytes;
    delta_bytes += other.delta_bytes;
    seconds += other.seconds;
    return *this;
  }
};

/// `automatic` sends deltas while the bytes that they spare are worth more than the time that they
/// take. When they are not, it tries again after a pause that doubles.
class CodecChoice {
 public:
  explicit CodecChoice(HaloCodec codec) : codec_(codec) {}

  bool use_delta() const {
    return codec_ == HaloCodec::delta || (codec_ == HaloCodec::automatic && pause_ == 0);
  }

  void end_step(const DeltaTrial& trial) {
    if (pause_ > 0) --pause_;
    if (trial.raw_bytes == 0) return;
    const double spared = static_cast<double>(trial.raw_bytes) - static_cast<double>(trial.delta_bytes);
    const bool lost = spared * seconds_per_byte <= 2 * trial.seconds;  // decoding costs about as much again
    losses_ = lost ? losses_ + 1 : 0;
    // One loss is forgiven: the thread may only have been interrupted.
    if (losses_ > 1) pause_ = 1U << std::min(2 * losses_ - 2, 8U);
  }

 private:
  /// Processor time to send a byte and to receive one; see journal/halo-codec.md.
  static constexpr double seconds_per_byte = 4e-9;

  HaloCodec codec_;
  uint32_t losses_ = 0, pause_ = 0;
};

}  // namespace halo
