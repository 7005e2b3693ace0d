// What an export holds besides its tables: which step of which run it is, and the part of the state that
// belongs to no place. Everything is named, so that it can be given to a model that is declared in another
// order.
#pragma once

#include <map>

#include "output/saved_run.hpp"
#include "output/tables/table.hpp"

namespace halo {

/// The last column of a CSV export's agents, if they are not all of the state. No field has a keyword's name.
inline constexpr std::string_view export_column = "export";
/// What a model's field of that name is called.
inline constexpr std::string_view export_field = "field.export";

struct Provenance {
  struct Observed {
    std::string name;
    uint64_t step = 0;
    double value = 0;
  };
  /// A condition has no name, so it is known by what it compares.
  struct Condition {
    std::string test;     ///< such as "alive >= && radius >"
    std::string numbers;  ///< the lags and thresholds, which a branch may change
    std::optional<uint64_t> met_in;
  };

  struct File {
    std::string name;      ///< in the provenance's own folder
    std::string checksum;  ///< a FileChecksum
  };

  uint64_t seed = 0, step = 0;
  /// Absent in some exports of earlier releases. Their ids may be made again by any run that is not freshly
  /// salted, so no run continues them.
  std::optional<uint64_t> salt;
  std::string digest;  ///< of the whole state; empty if any of the above has been edited
  /// How far an agent may be from the place of its meter. It is 0 unless a substance is metered.
  double meter_reach = 0;

  std::vector<std::string> messages;  ///< the names of their types, in order
  std::vector<Observed> observed;
  std::vector<Condition> conditions;

  std::string labels;  ///< as JSON, with the state's time. Only the `enums` are read back
  /// By kind or type of message, and by field, the number for each name.
  std::map<std::string, std::map<std::string, std::map<std::string, size_t>>> enums;

  /// These two are not in an export of 0.2.0 or earlier.
  std::map<std::string, std::string> settings;           ///< the parameters that the run was given
  std::map<std::string, std::array<int32_t, 3>> voxels;  ///< by grid

  /// These two are only in a CSV export of 0.2.0 or later.
  std::string export_name;  ///< as in the `export_column`; all exports of one state have the same
  std::map<Table::Group, File> files;

  /// Empty if no such file is listed.
  std::string checksum_of(Table::Group group) const;

  static Provenance of(SavedRun& run, const Manifest& state);
  /// Throws BadInput, which names `file`.
  static Provenance parse(std::string_view json, const std::string& file);
  std::string json() const;

  /// Numbered as in `world`. Throws BadInput if one has no place there.
  std::vector<GlobalValue> globals_in(const World& world) const;
};

/// As the state holds them.
std::vector<GlobalValue> globals_of(SavedRun& run, const Manifest& state);

/// "cells.csv" gives "cells.provenance.json", and "cells.10" gives "cells.10.provenance". No two share one.
std::filesystem::path provenance_beside(const std::filesystem::path& csv);

}  // namespace halo
