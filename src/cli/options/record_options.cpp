#include "cli/options/record_options.hpp"

#include "cli/commands/commands.hpp"
#include "recording/options.hpp"

namespace halo::cli {

// Off, since only the user knows what is worth keeping, and every row stays on the disks. They gain no speed,
// but a film needs no saves. Turn them on for a film or a family tree. See journal/recording.md for the
// costs.
void RecordFlags::add_to(CLI::App& command) {
  const std::string group = "Recording; see docs/recording.md";
  command.add_option("--frames", frames, "Record agents every N steps, with no save; may be repeated")
      ->type_name("every=N[,kinds=A,B][,fields=a,b][,sample=SHARE][,name=NAME]")
      ->allow_extra_args(false)
      ->group(group);
  command.add_flag("--lineage", lineage, "Record every birth, with its parent, and every death")
      ->group(group);
  command.add_option("--lineage-of", lineage_kinds, "The same for agents of these kinds")
      ->type_name("KIND,...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->group(group);
}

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

}  // namespace halo::cli
