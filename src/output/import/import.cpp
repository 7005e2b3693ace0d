#include "output/import/import.hpp"

#include <fmt/format.h>

#include <climits>
#include <fstream>

#include "agents/moves.hpp"
#include "base/checksum.hpp"
#include "output/import/meters.hpp"
#include "output/import/parcel_maker.hpp"
#include "output/output_file.hpp"
#include "output/tables/provenance.hpp"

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

/// One of a CSV file's other files, which `called_after` names. It may lie beside the file, or beside a link
/// on the way from `path` to it. Throws BadInput if there are several that differ.
std::optional<fs::path> find_beside(const fs::path& path,
                                    const std::function<fs::path(const fs::path&)>& called_after) {
  std::optional<fs::path> found;
  for (const fs::path& name : names_along_links(path)) {
    const fs::path file = called_after(name);
    if (file.filename().native().size() > NAME_MAX || !fs::exists(file)) continue;
    if (found && !fs::equivalent(*found, file) && checksum_of_file(*found) != checksum_of_file(file)) {
      throw BadInput(fmt::format(
          "{} leads to {}, and each has the files of an export beside it: {} and {} differ. Remove the one "
          "that does not belong to these agents, or import a copy of them",
          path.string(), name.string(), found->string(), file.string()));
    }
    found = file;
  }
  return found;
}

/// An HDF5 file, or a CSV file with those beside it.
class InputFiles {
 public:
  InputFiles(const ModelPtr& model, const fs::path& path)
      : path_(path), is_hdf5_(is_hdf5(path_)), tables_(model), hash_(current_hash()) {
    if (is_hdf5_) {
      provenance_ = hdf5_provenance(path_);
    } else if (const auto file = find_beside(path_, provenance_beside)) {
      const std::string text(std::istreambuf_iterator<char>(*open_input(*file)), {});
      provenance_ = Provenance::parse(text, *file);
    }
    if (provenance_) tables_.number_messages_as(provenance_->messages);
    if (is_hdf5_) hdf5_rows_ = hdf5_rows(tables_, path_);
  }

  const std::optional<Provenance>& provenance() const { return provenance_; }
  const std::string& hash() const { return hash_; }

  /// From the start. It must not outlive this, nor be used after the next call.
  std::unique_ptr<RowSource> rows() const {
    return is_hdf5_ ? hdf5_rows_() : csv_rows(tables_, csv_inputs());
  }

  void check_unchanged() const {
    if (current_hash() != hash_) throw BadInput(fmt::format("{} changed while it was read", path_.string()));
  }

 private:
  /// The file of agents, and those beside it that the model has a use for.
  std::vector<CsvInput> csv_inputs() const {
    std::vector<CsvInput> inputs;
    for (const Table::Group group : {Table::Group::messages, Table::Group::agents, Table::Group::grids}) {
      if (tables_of(tables_.model->world, group).empty()) continue;
      const auto called_after = [group](const fs::path& name) { return beside(name, name_of(group)); };
      const auto file = group == Table::Group::agents ? path_ : find_beside(path_, called_after);
      if (file) inputs.push_back({group, *file, open_input(*file)});
    }
    return inputs;
  }

  std::string current_hash() const {
    if (is_hdf5_) return fmt::format("{:016x}", checksum_of_file(path_));
    std::string hash;
    for (const CsvInput& input : csv_inputs()) hash += fmt::format("{:016x}", checksum_of_file(input.name));
    if (const auto file = find_beside(path_, provenance_beside))
      hash += fmt::format("{:016x}", checksum_of_file(*file));
    return hash;
  }

  fs::path path_;
  bool is_hdf5_;
  ImportTables tables_;
  std::string hash_;
  std::optional<Provenance> provenance_;
  std::function<std::unique_ptr<RowSource>()> hdf5_rows_;
};

uint64_t fresh_salt_of(const InputFiles& files) {
  FreshSalt salt;
  const RowSource::Take take = [&](const RowSource::Row& row) {
    if (row.table->group == Table::Group::agents) salt.add(load<AgentHead>(row.bytes.data()).id);
  };
  for (const std::unique_ptr<RowSource> rows = files.rows(); rows->read(take);) continue;
  return salt.value();
}

/// Gives a parcel's kinds, messages and grids the numbers that they have in `world`. Leaves out its globals.
Bytes renumbered(const World& world, const Renumbering& numbers, ParcelView parcel) {
  const auto number_of = [&](Table::Group group, size_t index) {
    return numbers[static_cast<size_t>(group)][index];
  };
  const std::vector<AgentColumns> kinds = parcel.kinds;
  for (size_t kind = 0; kind < kinds.size(); ++kind)
    parcel.kinds[number_of(Table::Group::agents, kind)] = kinds[kind];
  Bytes letters(parcel.letters);
  for (size_t at = 0; at < letters.size(); at += world.letter_bytes()) {
    auto letter = load<Letter>(&letters[at]);
    letter.type = number_of(Table::Group::messages, letter.type);
    store(&letters[at], letter);
  }
  parcel.letters = letters;
  for (GridPart& part : parcel.grids) part.grid = number_of(Table::Group::grids, part.grid);
  parcel.globals = {};
  return pack(world, parcel);
}

/// The parcels of `rest`, and before them one with the global values if there are any or it has no parcel.
std::function<Bytes()> with_globals(ModelPtr model, std::vector<GlobalValue> globals,
                                    std::function<Bytes()> rest) {
  return [model = std::move(model), globals = std::move(globals), rest = std::move(rest),
          begun = false]() mutable {
    if (std::exchange(begun, true)) return rest();
    Bytes parcel = globals.empty() ? rest() : Bytes();
    return parcel.empty() ? pack_globals(model->world, globals) : std::move(parcel);
  };
}

/// The same parcels. An agent with the id of an addition's plot is refused, since both would make the same
/// ids.
std::function<Bytes()> without_ids_of_plots(const ModelPtr& model, uint64_t seed,
                                            std::function<Bytes()> next) {
  return [model, seed, next = std::move(next)] {
    const World& world = model->world;
    const auto check = [&](Id id) {
      const uint64_t addition = (id.low >> 40) - 1, plot = id.low % (uint64_t{1} << 40);
      if (id.high != seed || addition >= world.additions.size()) return;
      if (plot >= detail::Plots{world.additions[addition].box, world.plot_side}.count()) return;
      throw BadInput(
          fmt::format("with this seed, world.add_agents needs the id {}, which an agent has; give that agent "
                      "another id, or the run another --seed",
                      to_string(id)));
    };
    Bytes parcel = next();
    if (parcel.empty() || world.additions.empty()) return parcel;
    const ParcelView view = unpack(world, parcel);
    for (const AgentColumns& agents : view.kinds) std::for_each_n(agents.ids, agents.count, check);
    return parcel;
  };
}

/// Opens the files when the first parcel is asked for.
std::function<Bytes()> parcels_of(const ModelPtr& model, const std::shared_ptr<const InputFiles>& files) {
  struct Reading {
    std::shared_ptr<const InputFiles> files;
    std::unique_ptr<RowSource> rows;
    std::optional<ParcelMaker> maker;
  };
  const auto reading = std::make_shared<Reading>();
  reading->files = files;
  return [model, reading] {
    if (!reading->maker) {
      reading->rows = reading->files->rows();
      reading->maker.emplace(*model, *reading->rows);
    }
    Bytes parcel = reading->maker->next();
    if (parcel.empty()) reading->files->check_unchanged();
    return parcel;
  };
}

std::function<Bytes()> parcels_of(const ModelPtr& model, const Renumbering& numbers,
                                  std::shared_ptr<SavedRun> run, const Manifest& state) {
  struct Reading {
    Reading(std::shared_ptr<SavedRun> from, const Manifest& state)
        : run(std::move(from)), parcels(*run, state.pieces) {}
    std::shared_ptr<SavedRun> run;
    ParcelStream parcels;
    Digest digest;
  };
  return [model, numbers, reading = std::make_shared<Reading>(std::move(run), state), digest = state.digest] {
    const World& world = reading->run->model()->world;
    const Bytes parcel = reading->parcels.next();
    if (parcel.empty() && reading->digest != digest)
      throw Corrupt("the saved step does not have its recorded digest");
    if (parcel.empty()) return Bytes();
    const ParcelView view = unpack(world, parcel);
    reading->digest += digest_of(world, view);
    return renumbered(model->world, numbers, view);
  };
}

std::string digest_of(const World& world, const std::function<Bytes()>& next_parcel) {
  Digest digest;
  for (Bytes parcel; !(parcel = next_parcel()).empty();) digest += digest_of(world, unpack(world, parcel));
  return digest.hex();
}

}  // namespace

Import import_file(const ModelPtr& model, const fs::path& path, uint64_t seed, uint64_t step) {
  const World& world = model->world;
  const auto files = std::make_shared<const InputFiles>(model, path);
  const std::optional<Provenance>& origin = files->provenance();
  const bool of_this_step = origin && origin->step == step;
  Import import{.hash = files->hash(), .meter_reach = origin ? origin->meter_reach : 0};
  if (of_this_step) import.globals = origin->globals_in(world);
  const auto read = [model, seed, files, globals = import.globals] {
    return with_globals(model, globals, without_ids_of_plots(model, seed, parcels_of(model, files)));
  };
  import.next_parcel = read();
  import.read_again = read;
  import.meter_reach = std::max(import.meter_reach, reach_of_meters(*model, parcels_of(model, files)));

  const bool whole =
      of_this_step && origin->salt &&
      origin->digest == digest_of(world, with_globals(model, import.globals, parcels_of(model, files)));
  import.salt = whole ? origin->salt : fresh_salt_of(*files);
  if (!whole && step != 0 && (origin || import.salt != 0 || !world.readings.empty())) {
    import.warning = fmt::format(
        "{} is not known to be a whole, unchanged export of step {}, so this run does not continue that one: "
        "it may draw other random numbers{}. `--from` an archive or a run's folder continues a run.",
        path.string(), step,
        of_this_step || world.readings.empty() ? ""
                                               : ", and it starts with no readings and no condition met");
  }
  return import;
}

Import import_state(const ModelPtr& model, std::shared_ptr<SavedRun> run, const Manifest& state,
                    uint64_t seed) {
  const World& saved = run->model()->world;
  Renumbering numbers;
  std::string reason = match_tables(saved, model->world, numbers);
  if (saved.fixed_point_bits != model->world.fixed_point_bits) reason = "their positions differ in precision";
  if (!reason.empty())
    throw BadInput("this model and these settings cannot go on from the saved ones: " + reason);

  const Provenance origin = Provenance::of(*run, state);
  Import import{.hash = origin.digest,
                .globals = origin.globals_in(model->world),
                .salt = origin.salt,
                .meter_reach = origin.meter_reach};

  const auto read = [model, seed, numbers, run = std::move(run), state, globals = import.globals] {
    return with_globals(model, globals,
                        without_ids_of_plots(model, seed, parcels_of(model, numbers, run, state)));
  };
  import.next_parcel = read();
  import.read_again = read;
  return import;
}

}  // namespace halo
