#include "output/import/import.hpp"

#include <fmt/format.h>

#include <fstream>

#include "base/checksum.hpp"
#include "output/import/parcel_maker.hpp"
#include "output/output_file.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

std::shared_ptr<std::istream> open_input(const fs::path& path) {
  std::error_code error;
  auto file = std::make_shared<std::ifstream>();
  if (fs::is_regular_file(path, error)) file->open(path, std::ios::binary);
  if (!file->is_open()) throw BadInput(fmt::format("cannot read the file {}", path.string()));
  return file;
}

uint64_t checksum_of_file(const fs::path& path) {
  const std::shared_ptr<std::istream> file = open_input(path);
  std::string block(size_t{1} << 20, '\0');
  Bytes sums;
  while (file->read(block.data(), std::ssize(block)).gcount() != 0)
    put(sums, checksum(view_of(block).first(file->gcount())));
  return checksum(sums);
}

bool is_hdf5(const fs::path& path) {
  std::string start(4, '\0');
  open_input(path)->read(start.data(), std::ssize(start));
  return start == "\x89HDF";
}

/// The file of agents, and those beside it that the model has a use for.
std::vector<CsvInput> csv_inputs(const World& world, const fs::path& path) {
  std::vector<CsvInput> inputs;
  for (const Table::Group group : {Table::Group::messages, Table::Group::agents, Table::Group::grids}) {
    const fs::path file = group == Table::Group::agents ? path : beside(path, name_of(group));
    if (!tables_of(world, group).empty() && fs::exists(file))
      inputs.push_back({group, file, open_input(file)});
  }
  return inputs;
}

bool reads_alike(const World& a, const World& b) {
  constexpr auto name = &detail::ObservableSpec::name;
  return a.readings.empty() == b.readings.empty() && a.conditions.size() == b.conditions.size() &&
         std::ranges::equal(a.observables, b.observables, {}, name, name);
}

}  // namespace

Import import_file(const ModelPtr& model, const fs::path& path) {
  struct Reading {
    ImportTables tables;
    std::unique_ptr<RowSource> source;
    std::unique_ptr<ParcelMaker> maker;
  };
  const auto reading = std::make_shared<Reading>(Reading{ImportTables(model)});
  std::string hash;
  if (is_hdf5(path)) {
    hash = fmt::format("{:016x}", checksum_of_file(path));
    reading->source = hdf5_rows(reading->tables, path);
  } else {
    const std::vector<CsvInput> inputs = csv_inputs(model->world, path);
    for (const CsvInput& input : inputs) hash += fmt::format("{:016x}", checksum_of_file(input.name));
    reading->source = csv_rows(reading->tables, inputs);
  }
  reading->maker = std::make_unique<ParcelMaker>(*model, *reading->source);
  return {hash, [reading] { return reading->maker->next(); }};
}

Import import_state(const ModelPtr& model, std::shared_ptr<SavedRun> run, const Manifest& state) {
  const World& saved = run->model()->world;
  std::string reason = difference_in_shape(saved, model->world);
  if (saved.fixed_point_bits != model->world.fixed_point_bits) reason = "their positions differ in precision";
  if (!saved.readings.empty() && !reads_alike(saved, model->world))
    reason = "the saved step holds readings, so they must have the same observables and as many conditions";
  if (!reason.empty())
    throw BadInput("this model and these settings cannot go on from the saved ones: " + reason);

  struct Reading {
    Reading(std::shared_ptr<SavedRun> from, const Manifest& state)
        : run(std::move(from)), parcels(*run, state.pieces) {}
    std::shared_ptr<SavedRun> run;
    ParcelStream parcels;
    Digest digest;
    bool begun = false;
  };
  const auto next = [model, reading = std::make_shared<Reading>(std::move(run), state),
                     digest = state.digest] {
    const World& world = model->world;
    Bytes parcel = reading->parcels.next();
    if (!std::exchange(reading->begun, true) && parcel.empty())
      parcel = pack(world, {.kinds = std::vector<AgentColumns>(world.kinds.size())});
    if (!parcel.empty()) reading->digest += digest_of(world, unpack(world, parcel));
    if (parcel.empty() && reading->digest != digest)
      throw Corrupt("the saved step does not have its recorded digest");
    return parcel;
  };
  return {state.digest.hex(), next};
}

}  // namespace halo
