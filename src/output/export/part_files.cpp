#include "output/export/part_files.hpp"

#include <fmt/format.h>

namespace halo {
namespace {

std::vector<std::filesystem::path> paths_of_parts(const Manifest& state, const std::filesystem::path& out) {
  std::vector<std::filesystem::path> paths;
  for (size_t shard = 0; shard < state.shards.size(); ++shard) {
    paths.push_back(out.parent_path() /
                    fmt::format("step-{}.part-{:05}{}", state.id.step, shard, out.extension().string()));
  }
  return paths;
}

}  // namespace

PartFiles::PartFiles(SavedRun& run, const Manifest& state, const ExportOrder& order, PartFormat format)
    : paths_(paths_of_parts(state, order.out)),
      files_(run, state, paths_,
             conversion_for(run.model()->world, order.selection, format, run.time_axis().at(state.id.step))) {
}

std::vector<hdf5::Source> PartFiles::sources_of(const std::string& dataset) const {
  std::vector<hdf5::Source> sources;
  for (size_t shard = 0; shard < paths_.size(); ++shard) {
    const hdf5::Shape shape = hdf5::Group::open_file(files_.draft(shard)).open_dataset(dataset, {}).shape();
    sources.push_back({paths_[shard].filename(), shape.at(0)});
  }
  return sources;
}

}  // namespace halo
