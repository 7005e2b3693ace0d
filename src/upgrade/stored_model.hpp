// Decides which model goes on from a stored run, and makes it fit for this release.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/identity.hpp"
#include "model/compile.hpp"
#include "output/saved_run.hpp"
#include "report/event_printer.hpp"

namespace halo {

/// What a run stores: `plugin` with its description. `model` is that plug-in, loaded with the run's settings.
/// It keeps the caution, the past and the origins' sources of the description that it replaces.
Bytes model_to_store(ByteView plugin, const stored::Source& source, const Model& model,
                     const stored::Description& replaced = {});

/// Throws BadInput, which ends with `choices`, if the model's files have been edited on this machine.
void refuse_if_edited(const stored::Description& description, const std::string& choices);

/// Whether a model that the user has named cannot stand for the stored `model`, given how their code
/// compares. Where that is unknown, their word holds only for a run whose own plug-in can no longer be
/// stepped.
bool contradicts_stored_model(const Likeness& code, ByteView model);

/// Throws BadInput if a migration has found that the run cannot go on.
void refuse_if_defective(const stored::Description& description);

enum class ModelUse : uint8_t { to_go_on, to_check_saved_steps };

/// Warns if `built` may compute other bits than the stored model would have. For a run of another release.
/// Throws BadInput if the run is to go on, has no record of its compiler's options, and the user has not
/// stated them.
void check_rebuilt_model(ByteView model, const BuiltModel& built, EventPrinter& printer,
                         ModelUse use = ModelUse::to_go_on);

/// From the stored sources. If that fails, throws BadInput, which ends with `how_to_name`.
BuiltModel rebuild(const stored::Description& description, const std::string& how_to_name,
                   EventPrinter& printer);

/// Nothing if the plug-in in `model`, which a run has stored, is for this release. Otherwise what is to take
/// its place: built from the stored sources, or from the model that the user has `named`, unless that is
/// empty. Throws BadInput if `named` is another model, if there are no sources, or if the saved steps do not
/// fit.
std::optional<Bytes> renewed_model(ByteView model, const RunDefinition& run, const std::string& named,
                                   EventPrinter& printer, ModelUse use = ModelUse::to_go_on);

}  // namespace halo
