// A split export has one *part file* for each shard of the step, which the node that holds the shard writes.
// The client then writes a file whose datasets are the parts' datasets, joined (hdf5::Group::create_joined).
#pragma once

#include "output/export/export.hpp"
#include "output/shard_files.hpp"
#include "output/tables/hdf5.hpp"

namespace halo {

enum class PartFormat : uint8_t { hdf5, vtkhdf };

/// Writes the rows of agents and messages to one file.
class RowWriter {
 public:
  virtual ~RowWriter() = default;
  /// As for `scan`. Only the function that it returns uses the HDF5 library.
  virtual std::function<void()> convert(const Rows& rows) = 0;
  virtual void close() = 0;
};
std::unique_ptr<RowWriter> hdf5_part_writer(const std::filesystem::path& file, const World& world,
                                            std::vector<Table> tables);
std::unique_ptr<RowWriter> vtkhdf_part_writer(const std::filesystem::path& file, std::vector<Table> tables);

/// For CheckpointSettings::make_converter.
std::shared_ptr<ChunkConverter> make_part_converter(ModelPtr model, std::string conversion);

class PartFiles {
 public:
  /// Returns once every part is synced, as a draft beside `order.out`.
  PartFiles(SavedRun& run, const Manifest& state, const ExportOrder& order, PartFormat format);

  /// Each part, with its number of rows in this dataset.
  std::vector<hdf5::Source> sources_of(const std::string& dataset) const;
  void publish() { files_.publish(); }

 private:
  std::vector<std::filesystem::path> paths_;
  ShardFiles files_;
};

}  // namespace halo
