#include "output/import/import.hpp"

#include <fmt/format.h>

#include "agents/moves.hpp"
#include "base/checksum.hpp"
#include "output/import/chunk_maker.hpp"
#include "output/import/meanings.hpp"
#include "output/import/meters.hpp"
#include "output/late_salt.hpp"
#include "output/tables/provenance.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

/// Passes on the rows of the files, and learns of them what a run must know before it starts.
class Survey final : public RowSource {
 public:
  Survey(const World& world, const InputFiles& files)
      : rows_(files.rows()), substances_(substance_rules(world)) {}

  bool read(const Take& take) override {
    return rows_->read([&](const Row& row) {
      counts.add(row);
      if (row.table->group == Table::Group::agents) {
        salt.add(load<AgentHead>(row.bytes.data()).id);
        has_id_in_full |= !row.spelling.has_numbered_id;
      }
      salt_with_links(row);
      numbered_enums[{row.table->group, row.table->index}] |= row.spelling.numbered_enums;
      if (row.table->group == Table::Group::grids && negative_substance.empty() &&
          load<VoxelRow>(row.bytes.data()).value < 0 &&
          substance_of(substances_, row.table->index) != nullptr)
        negative_substance = where(*row.table, row.number);
      take(row);
    });
  }
  std::string where(const Table& table, uint64_t number) const override {
    return rows_->where(table, number);
  }

  InputFiles::Counts counts;
  FreshSalt salt;
  bool has_id_in_full = false;
  NumberedEnums numbered_enums;
  std::string negative_substance;  ///< where the first such voxel is

 private:
  /// The living may be the very agents that their run began with, and only their links tell of its dead.
  void salt_with_links(const Row& row) {
    for (const Field& field : row.table->fields) {
      if (field.scalar != Scalar::id ||
          (row.table->group == Table::Group::agents && field.offset == offsetof(AgentHead, id)))
        continue;
      for (size_t index = 0; index < field.count; ++index) {
        if (const Id link = load<Id>(&row.bytes[field.offset + index * sizeof(Id)]); link.high != 0)
          salt.add(link);
      }
    }
  }

  std::unique_ptr<RowSource> rows_;
  std::vector<SubstanceRule> substances_;
};

/// Agents that a user has taken out of an export lose their messages, as if they had died.
ChunkMaker::Strays strays_of(const InputFiles& files) {
  return files.may_lack_agents() ? ChunkMaker::Strays::drop : ChunkMaker::Strays::refuse;
}

/// For a run that starts at a later step than 0 from files that are not the whole state of that step. Returns
/// a warning if the user can have meant that, and otherwise throws BadInput, unless they are taken as is.
std::string explain_new_start(const World& world, const InputFiles& files, const Survey& survey,
                              const fs::path& path, uint64_t step, Incomplete incomplete) {
  const std::optional<Provenance>& origin = files.provenance();
  if (!origin && survey.salt.value() == 0 && world.readings.empty()) return "";
  const bool of_this_step = origin && origin->step == step;
  const bool has_readings = of_this_step && !(origin->observed.empty() && origin->conditions.empty());
  const auto cause = [&] {
    if (!origin) return "has no provenance";
    if (!of_this_step) return "is an export of another step";
    if (!origin->salt) return "is from an earlier release, and its origin is unknown";
    return "does not have the digest of its step (it is partial or edited, or the model differs)";
  };
  const std::string text = fmt::format(
      "{} {}, so a run from it at step {} continues no other: it may draw other random numbers{}.",
      path.string(), cause(), step,
      world.readings.empty() || has_readings ? "" : ", and it starts with no readings and no condition met");
  const bool is_users_own = !origin && !survey.has_id_in_full;
  const bool is_knowingly_changed = of_this_step && files.belong_together() && !origin->digest.empty();
  if (is_users_own || is_knowingly_changed) return text;
  refuse_unless_as_is(incomplete, origin && !of_this_step
                                      ? fmt::format("{} Give --from-step {}", text, origin->step)
                                      : text + " Go on with --from the run's folder or an archive");
  return text;
}

/// Gives a chunk's kinds, messages and grids the numbers that they have in `world`. Leaves out its globals.
Bytes renumbered(const World& world, const Renumbering& numbers, ChunkView chunk) {
  const auto number_of = [&](Table::Group group, size_t index) {
    return numbers[static_cast<size_t>(group)][index];
  };
  const std::vector<AgentColumns> kinds = chunk.kinds;
  for (size_t kind = 0; kind < kinds.size(); ++kind)
    chunk.kinds[number_of(Table::Group::agents, kind)] = kinds[kind];
  Bytes agent_messages(chunk.agent_messages);
  for (size_t at = 0; at < agent_messages.size(); at += world.agent_message_bytes()) {
    auto agent_message = load<AgentMessage>(&agent_messages[at]);
    agent_message.type = number_of(Table::Group::messages, agent_message.type);
    store(&agent_messages[at], agent_message);
  }
  chunk.agent_messages = agent_messages;
  for (GridPart& part : chunk.grids) part.grid = number_of(Table::Group::grids, part.grid);
  chunk.globals = {};
  return pack(world, chunk);
}

/// The chunks of `rest`, and before them one with the global values if there are any or it has no chunk.
std::function<Bytes()> with_globals(ModelPtr model, std::vector<GlobalValue> globals,
                                    std::function<Bytes()> rest) {
  return [model = std::move(model), globals = std::move(globals), rest = std::move(rest),
          begun = false]() mutable {
    if (std::exchange(begun, true)) return rest();
    Bytes chunk = globals.empty() ? rest() : Bytes();
    return chunk.empty() ? pack_globals(model->world, globals) : std::move(chunk);
  };
}

/// The same chunks, unless an agent has one of the PlotIds.
std::function<Bytes()> without_ids_of_plots(const ModelPtr& model, uint64_t seed,
                                            std::function<Bytes()> next) {
  return [model, ids = PlotIds::of(model->world, seed), next = std::move(next)] {
    Bytes chunk = next();
    if (!chunk.empty() && !ids.plots.empty()) ids.refuse_in(unpack(model->world, chunk));
    return chunk;
  };
}

/// Opens the files when the first chunk is asked for.
std::function<Bytes()> chunks_of(const ModelPtr& model, const std::shared_ptr<const InputFiles>& files) {
  struct Reading {
    std::shared_ptr<const InputFiles> files;
    std::unique_ptr<RowSource> rows;
    std::optional<ChunkMaker> maker;
  };
  const auto reading = std::make_shared<Reading>();
  reading->files = files;
  return [model, reading] {
    if (!reading->maker) {
      reading->rows = reading->files->rows();
      reading->maker.emplace(*model, *reading->rows, strays_of(*reading->files));
    }
    Bytes chunk = reading->maker->next();
    if (chunk.empty()) reading->files->check_unchanged();
    return chunk;
  };
}

std::function<Bytes()> chunks_of(const ModelPtr& model, const Renumbering& numbers,
                                 std::shared_ptr<SavedRun> run, const Manifest& state) {
  struct Reading {
    std::shared_ptr<SavedRun> run;
    std::optional<ChunkStream> chunks;  ///< from the first chunk that is asked for
    Digest digest;
  };
  const auto reading = std::make_shared<Reading>();
  reading->run = std::move(run);
  return [model, numbers, reading, state] {
    if (!reading->chunks) reading->chunks.emplace(*reading->run, state.shards);
    const World& world = reading->run->model()->world;
    const Bytes chunk = reading->chunks->next();
    if (chunk.empty() && reading->digest != state.digest)
      throw Corrupt("the saved step does not have its recorded digest");
    if (chunk.empty()) return Bytes();
    const ChunkView view = unpack(world, chunk);
    reading->digest += digest_of(world, view);
    return renumbered(model->world, numbers, view);
  };
}

std::string digest_of(const World& world, const std::function<Bytes()>& next_chunk) {
  Digest digest;
  for (Bytes chunk; !(chunk = next_chunk()).empty();) digest += digest_of(world, unpack(world, chunk));
  return digest.hex();
}

/// Of the files' rows with the readings of `origin`. Empty if they cannot be read so.
std::string digest_as_export(const ModelPtr& model, const std::shared_ptr<const InputFiles>& files,
                             const Provenance& origin) try {
  return digest_of(model->world,
                   with_globals(model, origin.globals_in(model->world), chunks_of(model, files)));
} catch (const BadInput&) {
  return "";
}

/// Whether the files hold the state of their provenance, however they have been spelt, split or joined.
bool hold_exported_state(const ModelPtr& model, const std::shared_ptr<const InputFiles>& files) {
  const std::optional<Provenance>& origin = files->provenance();
  return origin && origin->salt && origin->digest == digest_as_export(model, files, *origin);
}

}  // namespace

Import import_file(const ModelPtr& model, const fs::path& path, uint64_t seed, uint64_t step,
                   Incomplete incomplete, const ImportOptions& options, const Settings& settings) {
  const World& world = model->world;
  const auto files = std::make_shared<InputFiles>(model, path, incomplete, options);
  files->find_provenance_by_digest(
      step, [&](const Provenance& origin) { return digest_as_export(model, files, origin); });
  if (!files->doubt().empty() && incomplete == Incomplete::refuse && !hold_exported_state(model, files))
    refuse_unless_as_is(incomplete, files->doubt());
  const std::optional<Provenance>& origin = files->provenance();
  const bool of_this_step = origin && origin->step == step;
  Import import{.hash = files->hash(), .meter_reach = origin ? origin->meter_reach : 0};
  if (of_this_step) import.globals = origin->globals_in(world);
  const auto read = [model, seed, files, globals = import.globals] {
    return with_globals(model, globals, without_ids_of_plots(model, seed, chunks_of(model, files)));
  };
  import.next_chunk = read();
  import.read_again = read;
  import.meter_reach = std::max(import.meter_reach, reach_of_meters(*model, chunks_of(model, files)));

  Survey survey(world, *files);
  bool whole = false;
  if (of_this_step && origin->salt) {
    ChunkMaker maker(*model, survey, strays_of(*files));
    whole =
        origin->digest == digest_of(world, with_globals(model, import.globals, [&] { return maker.next(); }));
  }
  while (survey.read([](const RowSource::Row&) {})) continue;
  if (!whole && !survey.negative_substance.empty())
    throw BadInput(survey.negative_substance + ": a substance's concentration must not be negative");
  if (origin) require_same_enums(world, *origin, survey.numbered_enums, incomplete);
  if (of_this_step && step != 0) require_settings_given(*model, *origin, settings, incomplete);
  import.summary = files->describe(survey.counts);
  import.salt = whole ? *origin->salt : survey.salt.value();
  if (!whole && step != 0) import.warning = explain_new_start(world, *files, survey, path, step, incomplete);
  if (files->has_unlisted_grids() && !whole && incomplete == Incomplete::refuse &&
      !hold_exported_state(model, files)) {
    digest_of(world, read());  // A mistake in a row is told first, since --as-is would not help with it.
    refuse_unless_as_is(incomplete, path.string() +
                                        " is an export of halo 0.1.0, and no digest shows that the grids "
                                        "beside it are of the same step. Export the run again");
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

  require_salt(run->definition());
  const Provenance origin = Provenance::of(*run, state);
  Import import{.hash = origin.digest,
                .globals = origin.globals_in(model->world),
                .salt = origin.salt,
                .meter_reach = origin.meter_reach};

  const auto digest_of_globals = [&](const std::vector<GlobalValue>& globals) {
    return digest_of(saved, ChunkView{.globals = globals});
  };
  if (!state.shards.empty() && std::ranges::all_of(numbers, std::ranges::is_sorted) &&
      digest_of_globals(import.globals) == digest_of_globals(globals_of(*run, state))) {
    import.saved_state = SavedRun::source_of(run, state);
    import.saved_state->refused_ids = PlotIds::of(model->world, seed);
  }

  const auto read = [model, seed, numbers, run = std::move(run), state, globals = import.globals] {
    return with_globals(model, globals,
                        without_ids_of_plots(model, seed, chunks_of(model, numbers, run, state)));
  };
  import.next_chunk = read();
  import.read_again = read;
  return import;
}

std::vector<Bytes> part_of_state(const Model& model, SavedRun& run, const Manifest& state, const Box& box,
                                 uint64_t most_agents) {
  const World& saved = run.model()->world;
  Renumbering numbers;
  HALO_CHECK(match_tables(saved, model.world, numbers).empty());
  std::vector<Bytes> part;
  uint64_t agents = 0;
  // It is read to its end, so that no thread is still at work on it afterwards.
  ChunkStream chunks(run, state.shards, {box});
  for (Bytes chunk; !(chunk = chunks.next()).empty();) {
    if (agents > most_agents) continue;
    const Bytes inside = clip(saved, unpack(saved, chunk), box);
    if (inside.empty()) continue;
    const ChunkView view = unpack(saved, inside);
    agents += view.agents();
    part.push_back(renumbered(model.world, numbers, view));
  }
  return part;
}

Digest digest_as_saved(const World& saved, const World& world, const ChunkView& chunk) {
  Renumbering numbers;
  HALO_CHECK(match_tables(saved, world, numbers).empty());
  Renumbering back = numbers;
  for (size_t group = 0; group < numbers.size(); ++group) {
    for (uint32_t index = 0; index < numbers[group].size(); ++index)
      back[group][numbers[group][index]] = index;
  }
  const Bytes as_saved = renumbered(saved, back, chunk);
  return digest_of(saved, unpack(saved, as_saved));
}

}  // namespace halo
