// What a save costs the steps: forecast before there has been one, and measured when there is.
//
// Nodes compress a block now and then, which tells early how large a save will be and how long compressing
// takes. Only the price of moving a byte is assumed. journal/streamed-saves.md has the figures.
#pragma once

#include "cluster/coordinator/epochs/launch.hpp"
#include "cluster/memory.hpp"
#include "cluster/wire.pb.h"

namespace halo {

class SaveCost {
 public:
  SaveCost(const std::vector<Capacity>& nodes, uint32_t copies, bool on_one_machine);

  void set_nodes(const std::vector<Capacity>& nodes, uint32_t copies, bool on_one_machine);

  /// The first state was saved in so many bytes, which stands in for a sample until there is one.
  void set_restored_bytes(uint64_t bytes) { restored_bytes_ = static_cast<double>(bytes); }
  /// Takes each step's sum.
  void note(const wire::StepSum& sum);

  /// Of one copy of the latest state.
  double bytes() const;
  /// By how long a save of that state is expected to hold the run up.
  double forecast_seconds() const;

  /// Steps from now on are slowed by a save.
  void begin();
  /// By how long they have been. It compares the share of the time that went on stepping with that before, so
  /// neither growth nor a slower machine counts as the save's.
  double end();

 private:
  struct Times {
    double total = 0, stepping = 0;
  };
  struct Samples {
    double memory_bytes = 0, bytes = 0, seconds = 0;
  };

  double nodes_ = 0, threads_ = 0;
  double seconds_to_move_byte_ = 0;
  double memory_bytes_ = 0;
  double restored_bytes_ = 0;                            ///< until the first step's sum
  double unsampled_share_ = chunk_bytes_per_state_byte;  ///< of the memory, that a save takes
  Samples samples_;
  Times usual_;
  std::optional<Times> while_saving_;
};

}  // namespace halo
