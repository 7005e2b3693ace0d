// From what a user asks to have recorded, to the plan that nodes and readers follow.
#pragma once

#include "agents/recorded/plan.hpp"
#include "recording/recording.pb.h"

namespace halo {

/// Reads the value of --frames, such as "every=100,kinds=Soma,Segment,sample=0.01". Throws BadInput.
RecordOptions::Frames parse_frames(const std::string& text);

/// The plan lays out the rows that runs have stored, so the same arguments must always give the same plan.
/// Throws BadInput for a kind or field that the model lacks, or a name that is used twice.
RecordPlanPtr plan_recording(const World& world, const RecordOptions& options);

/// As a user would give them. Empty for none.
std::string record_flags_of(const RecordOptions& options);

}  // namespace halo
