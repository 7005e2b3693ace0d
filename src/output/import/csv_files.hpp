// Which files belong to a CSV file of agents: its grids, its messages and its provenance.
//
// The `export` column of the agents names their export, and the provenance with that name lists the other
// files with their checksums. The column outlives pandas, R and spreadsheets, so edited agents are told from
// those of another export, and find their files under any name in the same folder. A file without the column
// is a user's own or an earlier release's, and goes with the files that are named after it.
#pragma once

#include <map>

#include "output/import/row_source.hpp"

namespace halo {

struct CsvFiles {
  struct File {
    std::filesystem::path path;
    std::string checksum;
  };

  /// Looks only for the groups that `world` has. Throws BadInput.
  CsvFiles(const World& world, const std::filesystem::path& agents, ImportOptions given);

  /// In the order of RowSource.
  std::vector<CsvInput> open() const;

  ImportOptions options;  ///< for the agents; the other files share its dialect, but for the names
  std::map<Table::Group, File> tables;
  std::optional<File> provenance_file;
  std::optional<Provenance> provenance;
  std::string export_name;  ///< that all agents must have, if they have one; empty if that is not checked
  bool has_unlisted_grids = false;  ///< beside the agents of an export that lists no files
  bool are_agents_edited = false;   ///< since the export that `provenance` lists
  /// Why these may not be the files of one export, and what to do; empty if there is no reason.
  std::string doubt;
};

/// Each provenance in the agents' folder with that name, or with any if it is empty.
std::map<std::filesystem::path, Provenance> exports_beside(const std::filesystem::path& agents,
                                                           const std::string& export_name);

/// These throw BadInput if the file cannot be read.
std::shared_ptr<std::istream> open_input(const std::filesystem::path& path);
Provenance read_provenance(const std::filesystem::path& path);
std::string checksum_of_file(const std::filesystem::path& path, uint64_t most_bytes = UINT64_MAX);

}  // namespace halo
