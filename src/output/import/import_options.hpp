// What a user says of a file of agents that was not made for the model. See docs/import.md.
#pragma once

#include <halo/geometry.hpp>
#include <map>
#include <optional>

#include "output/import/csv_reader.hpp"

namespace halo {

/// All but `origin` are for CSV. A column is named here as the file names it, in any case that leaves no
/// doubt.
struct ImportOptions {
  CsvDialect dialect;
  std::map<std::string, std::string> new_names;
  /// By the two parts of COLUMN:OLD, cut at its first colon. `apply_to` finds where the column's name ends.
  std::map<std::string, std::map<std::string, std::string>> new_values;
  std::vector<std::string> ignored;  ///< names, or a shell's patterns
  bool ignores_unknown = false;      ///< columns that the model lacks
  Vec3 origin;                       ///< where the world's low corner is, in the file's coordinates

  struct FileColumn {
    std::optional<std::string> name;  ///< for the model; nothing if it is ignored
    std::map<std::string, std::string> new_values;
    bool may_be_unknown = false;  ///< it is ignored if the model lacks it

    /// What a cell is read as. An old value that is a number stands for all its spellings. Throws BadInput.
    const std::string& recoded(const std::string& cell) const;
  };
  /// What becomes of each of a file's columns. Throws BadInput if an option names one that is not there.
  std::vector<FileColumn> apply_to(const CsvReader& file) const;

  bool concern_csv() const;
  /// Tells different options apart. Empty for the defaults.
  std::string hash() const;

  bool operator==(const ImportOptions&) const = default;
};

}  // namespace halo
