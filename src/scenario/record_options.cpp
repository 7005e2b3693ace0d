#include "scenario/record_options.hpp"

#include "recording/options.hpp"

namespace halo {

void RecordFlags::write_to(RunDefinition& run, const World& world, const RunDefinition* origin) const {
  const bool inherits =
      continues_origin && !is_given() && origin != nullptr && !record_flags_of(origin->recording()).empty();
  if (!is_given() && !inherits && world.event_tables.empty()) return;
  RecordOptions& options = *run.mutable_recording();
  if (inherits) options = origin->recording();
  for (const std::string& text : frames) *options.add_frames() = parse_frames(text);
  const std::set kinds(lineage_kinds.begin(), lineage_kinds.end());
  if (lineage || !kinds.empty()) options.mutable_lineage()->mutable_kinds()->Add(kinds.begin(), kinds.end());
  plan_recording(world, options);
}

}  // namespace halo
