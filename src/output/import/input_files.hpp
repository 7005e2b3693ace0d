// What `--import` reads: an HDF5 file, or a CSV file with those that belong to it.
#pragma once

#include "output/import/csv_files.hpp"

namespace halo {

/// What to do with files that are not one whole export.
enum class Incomplete : uint8_t { refuse, take_as_is };

class InputFiles {
 public:
  /// Throws BadInput.
  InputFiles(const ModelPtr& model, const std::filesystem::path& path, Incomplete incomplete,
             const ImportOptions& options);
  InputFiles(const InputFiles&) = delete;

  const std::optional<Provenance>& provenance() const { return provenance_; }
  /// Whether the tables are known to be of the provenance's export, or edited from it, and not of another.
  bool belong_together() const {
    return provenance_ && provenance_->salt && (!csv_ || !provenance_->files.empty());
  }
  /// As in CsvFiles.
  std::string doubt() const { return csv_ ? csv_->doubt : ""; }
  bool has_unlisted_grids() const { return csv_ && csv_->has_unlisted_grids; }
  bool are_agents_edited() const { return csv_ && csv_->are_agents_edited; }
  /// Whether a user may have taken agents out of an export. One in HDF5 has no checksum that would tell.
  bool may_lack_agents() const { return csv_ ? csv_->are_agents_edited : provenance_.has_value(); }
  /// Agents that are all of their state have no column that names their export. If they have no provenance
  /// either, this takes one of `step` from their folder that has their digest, with its own readings.
  void find_provenance_by_digest(uint64_t step, const std::function<std::string(const Provenance&)>& digest);
  /// Of the contents of all files, and of the options.
  const std::string& hash() const { return hash_; }

  /// From the start. It must not outlive this, nor be used after the next call.
  std::unique_ptr<RowSource> rows() const;
  /// Throws BadInput if a file is no longer what `hash` is of.
  void check_unchanged() const;

  /// What a reading of the rows has found.
  struct Counts {
    std::array<uint64_t, all_groups.size()> rows{};  ///< of each group
    uint64_t agents_with_gaps = 0;

    void add(const RowSource::Row& row);
  };
  /// Tells the user what was read from which file, and what comes from the model instead.
  std::string describe(const Counts& counts) const;

 private:
  std::vector<CsvFiles::File> files_;
  ImportTables tables_;
  std::optional<CsvFiles> csv_;
  std::function<std::unique_ptr<RowSource>()> hdf5_rows_;
  std::optional<Provenance> provenance_;
  std::string hash_;
  Vec3 origin_;
};

}  // namespace halo
