#include "step/recorded_frames.hpp"

#include "agents/recorded/sample.hpp"

namespace halo {

void record_frames(const RecordPlan& plan, const SlotStore::Access& access, const Block& block,
                   uint64_t state, RecordedRows& rows) {
  for (uint32_t number = 0; number < plan.series.size(); ++number) {
    const RecordPlan::Series& series = plan.series[number];
    if (series.every == 0 || state % series.every != 0) continue;
    for (uint32_t kind = 0; kind < plan.kinds; ++kind) {
      if (!series.has_kind[kind]) continue;
      const AgentTable& table = block.kinds[kind].agents;
      const SlotColumns columns = access.columns(kind, state);
      Bytes record(table.format.record_bytes);
      for (size_t index = 0; index < table.size();) {
        const size_t page_end = std::min<size_t>(table.size(), (index / page_slots + 1) * page_slots);
        index += first_in_sample({columns.ids + table.slot(index), page_end - index}, series.sample);
        if (index == page_end) continue;
        if (table.holds(index)) {
          if (!series.copies[kind].empty()) table.read_records(columns, index, 1, record.data());
          const Slot slot = table.slot(index);
          rows.add_to_frame(number, kind, columns.ids[slot], columns.position(slot), record.data());
        }
        ++index;
      }
    }
  }
}

}  // namespace halo
