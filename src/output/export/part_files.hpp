// A split export has one *part file* for each shard of the step, which the node that holds the shard writes.
// The client then writes the file that lists the parts, or for VTK joins them (hdf5::Group::create_joined).
#pragma once

#include "output/export/export.hpp"
#include "output/export/part_writer.hpp"
#include "output/shard_files.hpp"
#include "output/tables/hdf5.hpp"

namespace halo {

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
