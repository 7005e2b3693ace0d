// An export's numbers may mean something else to the model that imports them. These throw BadInput if so.
#pragma once

#include "output/import/input_files.hpp"

namespace halo {

/// Throws `reason`, with advice, unless the files are taken as they are.
void refuse_unless_as_is(Incomplete incomplete, const std::string& reason);

/// For each table, the Spelling::numbered_enums of all its rows.
using NumberedEnums = std::map<std::pair<Table::Group, uint32_t>, uint32_t>;
void require_same_enums(const World& world, const Provenance& origin, const NumberedEnums& numbered,
                        Incomplete incomplete);

/// For a run that would pass for the continuation of the exported one. It may be given other values.
void require_settings_given(const Model& model, const Provenance& origin, const Settings& given,
                            Incomplete incomplete);

}  // namespace halo
