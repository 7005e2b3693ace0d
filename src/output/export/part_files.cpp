#include "output/export/part_files.hpp"

#include <fmt/format.h>

#include <mutex>
#include <nlohmann/json.hpp>

namespace halo {
namespace {

struct PartOrder {
  PartFormat format = PartFormat::hdf5;
  Selection selection;

  /// In CBOR, since a box may be infinite.
  std::string encode() const {
    const auto& [low, high] = selection.box;
    std::string bytes;
    nlohmann::json::to_cbor({{"format", format},
                             {"box", {low.x, low.y, low.z, high.x, high.y, high.z}},
                             {"kinds", selection.kinds},
                             {"fields", selection.fields},
                             {"sample", selection.sample}},
                            bytes);
    return bytes;
  }

  /// Throws nlohmann::json::exception.
  static PartOrder decode(const std::string& bytes) {
    const auto json = nlohmann::json::from_cbor(bytes);
    const std::array<double, 6> at = json.at("box");
    return {json.at("format"),
            {.box = {{at[0], at[1], at[2]}, {at[3], at[4], at[5]}},
             .kinds = json.at("kinds"),
             .fields = json.at("fields"),
             .sample = json.at("sample"),
             .groups = {Table::Group::agents, Table::Group::messages}}};
  }
};

class PartConverter final : public ChunkConverter {
 public:
  PartConverter(ModelPtr model, std::string conversion)
      : model_(std::move(model)), conversion_(std::move(conversion)) {}

  ~PartConverter() override {
    const std::scoped_lock lock(library_mutex);
    writer_.reset();
  }

  void begin(const std::string& file) override {
    order_ = PartOrder::decode(conversion_);
    tables_ = chosen_tables(model_->world, order_.selection);
    const std::scoped_lock lock(library_mutex);
    writer_ = order_.format == PartFormat::vtkhdf ? vtkhdf_part_writer(file, tables_)
                                                  : hdf5_part_writer(file, model_->world, tables_);
  }

  void add(Bytes chunk) override {
    const std::optional<Rows> rows = rows_in(model_->world, tables_, order_.selection, chunk);
    if (!rows) return;
    const std::function<void()> write = writer_->convert(*rows);
    const std::scoped_lock lock(library_mutex);
    write();
  }

  void finish() override {
    const std::scoped_lock lock(library_mutex);
    writer_->close();
    writer_.reset();
  }

 private:
  /// Not every build of the HDF5 library is safe for threads.
  static inline std::mutex library_mutex;

  const ModelPtr model_;
  const std::string conversion_;
  PartOrder order_;
  std::vector<Table> tables_;
  std::unique_ptr<RowWriter> writer_;
};

std::vector<std::filesystem::path> paths_of_parts(const Manifest& state, const std::filesystem::path& out) {
  std::vector<std::filesystem::path> paths;
  for (size_t shard = 0; shard < state.shards.size(); ++shard) {
    paths.push_back(out.parent_path() /
                    fmt::format("step-{}.part-{:05}{}", state.id.step, shard, out.extension().string()));
  }
  return paths;
}

Conversion conversion_for(const World& world, Selection selection, PartFormat format) {
  selection.box = box_of_part(world, selection);
  return {PartOrder{format, std::move(selection)}.encode(), make_part_converter};
}

}  // namespace

std::shared_ptr<ChunkConverter> make_part_converter(ModelPtr model, std::string conversion) {
  return std::make_shared<PartConverter>(std::move(model), std::move(conversion));
}

PartFiles::PartFiles(SavedRun& run, const Manifest& state, const ExportOrder& order, PartFormat format)
    : paths_(paths_of_parts(state, order.out)),
      files_(run, state, paths_, conversion_for(run.model()->world, order.selection, format)) {}

std::vector<hdf5::Source> PartFiles::sources_of(const std::string& dataset) const {
  std::vector<hdf5::Source> sources;
  for (size_t shard = 0; shard < paths_.size(); ++shard) {
    const hdf5::Shape shape = hdf5::Group::open_file(files_.draft(shard)).open_dataset(dataset, {}).shape();
    sources.push_back({paths_[shard].filename(), shape.at(0)});
  }
  return sources;
}

}  // namespace halo
