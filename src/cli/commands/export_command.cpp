// halo export: saved steps as files that other tools open.
#include <fmt/format.h>

#include <map>

#include "access/opened_run.hpp"
#include "access/own_files.hpp"
#include "base/presence.hpp"
#include "cli/commands/commands.hpp"
#include "cli/options/cluster_flags.hpp"
#include "host/machine.hpp"
#include "host/private_files.hpp"
#include "output/export/export.hpp"
#include "output/output_file.hpp"

namespace halo::cli {
namespace {

namespace fs = std::filesystem;

const std::map<std::string, Written (*)(SavedRun&, const ExportOrder&, Workers&)> formats = {
    {"csv", export_csv}, {"hdf5", export_hdf5},     {"vtkhdf", export_vtkhdf},
    {"swc", export_swc}, {"stream", export_stream}, {"observables", export_observables}};

struct ExportOptions {
  SourceOptions source;
  std::string format, out;
  std::optional<std::string> table;
  StepRange recorded_steps;
  std::vector<uint64_t> steps;
  bool all_steps = false, split = false, with_past = false, with_labels = false;
  Selection selection;
  std::vector<double> box;
  std::vector<uint32_t> part;
  LinkFields links;
  size_t threads = usable_cores();
};

Selection selection_of(const ExportOptions& options) {
  Selection selection = options.selection;
  if (!(selection.sample > 0 && selection.sample <= 1))
    throw BadInput("--sample must be above 0 and at most 1");
  if (const std::vector<double>& at = options.box; !at.empty()) {
    if (at.size() == 6) selection.box = {{at[0], at[1], at[2]}, {at[3], at[4], at[5]}};
    if (at.size() != 6 || selection.box.empty())
      throw BadInput("--box takes the low x,y,z and then a higher x,y,z");
  }
  if (!options.part.empty()) {
    if (options.part.size() != 2 || options.part[0] == 0 || options.part[0] > options.part[1]) {
      throw BadInput("--part takes I/N, with I from 1 to N");
    }
    selection.part = options.part[0] - 1;
    selection.parts = options.part[1];
  }
  if (options.format == "observables" &&
      (!selection.kinds.empty() || !selection.fields.empty() || !options.box.empty() ||
       selection.sample != 1 || selection.parts != 1))
    throw BadInput(
        "observables are of the whole run: leave out --kinds, --fields, --box, --sample and --part");
  return selection;
}

/// A model need not have the fields that are looked for by default.
void require_named_fields(const LinkFields& links, SavedRun& run) {
  for (const auto field :
       {&LinkFields::parent, &LinkFields::diameter, &LinkFields::radius, &LinkFields::type}) {
    if (links.*field == LinkFields().*field) continue;
    const auto has_it = [&](const Table& table) { return table.find_in_parts(links.*field) != nullptr; };
    if (std::ranges::none_of(tables_of(run.model()->world, Table::Group::agents), has_it))
      throw BadInput(fmt::format("no kind of agent has a field '{}'", links.*field));
  }
}

std::vector<const Manifest*> states_of(const ExportOptions& options, SavedRun& run) {
  if ((options.all_steps || options.steps.size() > 1) && options.format != "vtkhdf") {
    throw BadInput("only --format vtkhdf holds several steps; give one --step");
  }
  if (options.all_steps || options.steps.empty()) {
    const Manifest& last = run.state();  // Without it, the steps would not be all.
    return options.all_steps ? run.states() : std::vector{&last};
  }
  std::vector<const Manifest*> states;
  for (const uint64_t step : std::set(options.steps.begin(), options.steps.end()))
    states.push_back(&run.state(step));
  return states;
}

/// The other files of a VTKHDF export are named after `out`, so those that are named after `target` would
/// stay.
void refuse_to_split_export(const fs::path& out, const fs::path& target) {
  std::error_code unknown;
  const auto check = [&](const fs::path& theirs, const fs::path& ours) {
    if (!fs::exists(theirs, unknown) || fs::canonical(theirs) == fs::canonical(ours, unknown)) return;
    throw BadInput(
        fmt::format("{} is a link to {}, which would be left beside {} of an earlier export; give --out {}, "
                    "or remove the link",
                    out.string(), target.string(), theirs.string(), target.string()));
  };
  check(beside(target, "lines"), beside(out, "lines"));
  const std::string stem = target.stem().string();
  for (const fs::path& file : fs::directory_iterator(fs::absolute(target).parent_path(), unknown)) {
    const std::string name = (target.has_extension() ? file.stem() : file.filename()).string();
    if (name.starts_with(stem + ".grid.") && file.native().ends_with(target.extension().native()))
      check(file, beside(out, name.substr(stem.size() + 1)));
  }
}

void refuse_links_into_other_exports(const ExportOptions& options) {
  constexpr int most_links = 40;
  std::error_code unknown;
  fs::path path = options.out;
  for (int links = 0; links < most_links && fs::is_symlink(path, unknown); ++links) {
    // Standard output has no files beside it.
    if (fs::canonical(fs::absolute(path).parent_path(), unknown).native().starts_with("/proc/")) return;
    path = path.parent_path() / fs::read_symlink(path);
    refuse_to_split_export(options.out, path);
  }
}

/// The file by which a split export is opened. It is alone with its parts in their folder, since it is of no
/// use without them.
fs::path main_file_of_split(const ExportOptions& options) {
  if (options.format != "hdf5" && options.format != "vtkhdf")
    throw BadInput("--split needs --format hdf5 or vtkhdf");
  const fs::path folder = options.out;
  const auto is_draft = [](const fs::path& file) { return !drafted_by(file).empty(); };
  if (fs::is_directory(folder) && std::ranges::all_of(fs::directory_iterator(folder), is_draft)) {
    for (const fs::path& file : fs::directory_iterator(folder)) fs::remove(file);  // of an interrupted export
  }
  if (is_there(folder) && !(fs::is_directory(folder) && fs::is_empty(folder)))
    throw BadInput(fmt::format("{} is not an empty folder; choose another for a split export", options.out));
  return folder / (options.format == "hdf5" ? "all.h5" : "all.vtkhdf");
}

/// A model's field that is called like one of a series' own columns, such as `step`, is `field.step` there.
Selection selection_in_series(const ExportOptions& options, SavedRun& run, StepRange steps) {
  Selection selection = selection_of(options);
  for (const RecordedSeries whole(run, *options.table, {.kinds = selection.kinds}, steps);
       const Table& table : whole.tables()) {
    for (const std::string& name : options.selection.fields) {
      if (name != "id" && name != "position" && table.find(name) != nullptr &&
          table.find("field." + name) != nullptr)
        selection.fields.push_back("field." + name);
    }
  }
  return selection;
}

void export_series(const ExportOptions& options) {
  const std::map writers{std::pair{std::string("csv"), &export_series_csv},
                         {"vtkhdf", &export_series_vtkhdf},
                         {"stream", &export_series_stream}};
  if (!writers.contains(options.format)) throw BadInput("--table needs --format csv, vtkhdf or stream");
  if (options.steps.size() > 1)
    throw BadInput("with --table, give one --step, or --first-step and --last-step");
  const StepRange steps =
      options.steps.empty() ? options.recorded_steps : StepRange{options.steps[0], options.steps[0]};
  if (steps.first > steps.last) throw BadInput("--first-step must not be after --last-step");
  const OpenedRun run(options.source);
  run.saved()->use_threads(options.threads);
  const RecordedSeries series(*run.saved(), *options.table, selection_in_series(options, *run.saved(), steps),
                              steps);
  if (!options.steps.empty() && series.steps().empty())
    throw BadInput(fmt::format("'{}' was not recorded at step {}, or no later step is saved", *options.table,
                               steps.first));
  const std::optional<uint64_t> saved = last_saved_step(run.saved()->metadata());
  const RunDefinition& definition = run.saved()->definition();
  const bool has_ended =
      definition.has_asked_steps() && saved == definition.steps();  // so no later row exists
  if (steps.last != UINT64_MAX && steps.last > saved.value_or(0) && !has_ended) {
    throw BadInput(fmt::format("--last-step is {}, but no step after {} is saved, so rows would be missing",
                               steps.last, saved.value_or(0)));
  }
  if ((steps.last == UINT64_MAX ? steps.first : steps.last) > saved) {
    print_warning(saved ? fmt::format("there are no rows after step {}, the last that is saved", *saved)
                        : "there are no rows, since no step is saved yet");
  }
  const OutputLock lock(options.out);
  Workers workers(options.threads);
  const ExportOrder order{.out = options.out, .with_labels = options.with_labels};
  fmt::print(stderr, "Wrote {}\n", writers.at(options.format)(series, order, workers).at(0).string());
  run.report_faults();
}

void export_run(const ExportOptions& options) {
  create_ordinary_files();
  refuse_to_replace_stored(options.out);
  if (std::error_code absent; fs::is_regular_file(options.out, absent) &&
                              fs::equivalent(options.out, options.source.place.cluster, absent))
    throw BadInput(options.out + " is the cluster's file; choose another --out");
  if (std::set<fs::path>{".gz", ".bz2", ".xz", ".zst", ".zip"}.contains(fs::path(options.out).extension()))
    throw BadInput(options.out +
                   " is the name of a compressed file, which an export is not; choose another --out");
  if (options.format != "csv") refuse_links_into_other_exports(options);
  if (options.table) return export_series(options);
  const Selection selection = selection_of(options);
  OpenedRun run(options.source, /*with_history=*/options.format == "observables");
  require_named_fields(options.links, *run.saved());
  ExportOrder order{options.out, states_of(options, *run.saved()), selection, options.links, options.split};
  const OutputLock lock(options.out);
  order.with_past = options.with_past;
  order.with_labels = options.with_labels;
  if (options.split) order.out = main_file_of_split(options);
  // A state in which nothing is left has no parts to join.
  for (const Manifest* state : order.states) order.is_split &= !state->shards.empty();
  Workers workers(options.threads);
  run.saved()->use_threads(options.threads);
  const Written written = formats.at(options.format)(*run.saved(), order, workers);
  const uint64_t step = order.states.back()->id.step;
  if (options.format == "swc") {
    fmt::print(stderr, "Wrote {} trees of step {} in {}\n", written.size(), step, options.out);
  } else {
    for (const auto& path : written) fmt::print(stderr, "Wrote {} (step {})\n", path.string(), step);
  }
  run.report_faults();
}

CLI::Option* as_list(CLI::Option* option, const std::string& shape, char delimiter = ',') {
  return option->type_name(shape)->delimiter(delimiter)->allow_extra_args(false);
}

void add_selection(CLI::App& command, ExportOptions& options) {
  Selection& selection = options.selection;
  for (CLI::Option* option : {
           as_list(command.add_option("--kinds", selection.kinds, "Only agents of these kinds"), "NAME,..."),
           as_list(
               command.add_option("--fields", selection.fields, "Only these fields, with id and position"),
               "NAME,..."),
           as_list(command.add_option("--box", options.box,
                                      "Only what is in this box; for swc, the trees whose roots are"),
                   "X,Y,Z,X,Y,Z")
               ->transform(nearest_double()),
           command
               .add_option("--sample", selection.sample,
                           "Only this share of the agents, the same at every step")
               ->transform(nearest_double()),
           as_list(add_number(command, "--part", options.part,
                              "Only one of N shares, so that N processes can export at once", 0, 1 << 20),
                   "I/N", '/'),
       }) {
    option->group("Choosing a part");
  }
}

void add_recorded(CLI::App& command, ExportOptions& options) {
  const std::string group = "What the run has recorded, in place of a saved step";
  command.add_option("--table", options.table, "frames, births, deaths, or one of the model's tables")
      ->type_name("NAME")
      ->excludes("--split", "--with-past")
      ->group(group);
  for (CLI::Option* option :
       {add_number(command, "--first-step", options.recorded_steps.first, "Only from this step on"),
        add_number(command, "--last-step", options.recorded_steps.last, "Only up to this one")})
    option->needs("--table")->excludes("--step")->group(group);
}

void add_links(CLI::App& command, LinkFields& links) {
  const std::string group = "Fields that make agents a tree, for swc and vtkhdf";
  const auto add_field = [&](const char* name, std::string& field, const char* help) {
    return command.add_option(name, field, help)->type_name("NAME")->capture_default_str()->group(group);
  };
  add_field("--parent-field", links.parent, "The id of an agent's parent");
  CLI::Option* diameter = add_field("--diameter-field", links.diameter,
                                    "How thick its line is (default: diameter, or twice radius)");
  add_field("--radius-field", links.radius, "Or half of that")->excludes(diameter);
  command.add_option("--diameter", links.other_diameter, "For the kinds that have no such field")
      ->check(CLI::PositiveNumber)
      ->group(group);
  add_field("--type-field", links.type, "Its SWC type");
}

}  // namespace

void add_export_command(CLI::App& app) {
  auto [command, options] =
      add_command(app, "export", "Write a saved step, the observables or a recording, for other tools",
                  "halo export runs/a --format vtkhdf --all-steps --out tissue.vtkhdf", export_run);
  add_options(command, options.source);
  command.add_option("--format", options.format, "See docs/files.md")
      ->check(CLI::IsMember(formats))
      ->required();
  command.add_option("--out", options.out, "The file to write; for swc and --split, a folder")
      ->type_name("PATH")
      ->required();
  CLI::Option* step =
      add_number(command, "--step", options.steps, "A saved step that is kept (default: the last)");
  // Off, since each step costs its own time and room: 0.81 to 1.05 s and 249 MB for 491,866 agents in VTKHDF.
  // It gives one series in place of many exports; no gain in time was measured. Turn it on to play a run in
  // ParaView. See journal/export-formats.md.
  command.add_flag("--all-steps", options.all_steps, "Every step that is kept, as one time series")
      ->excludes(as_list(step, "N,..."));
  // Off, so that the exports of a chain of jobs can be joined with no row twice. It changes no speed. Turn it
  // on for a branch's whole series. See journal/pasts-of-branches.md.
  command.add_flag("--with-past", options.with_past,
                   "For observables: also those of the runs that this one came --from");
  // Off, since programs that compare an enum's column with a number would then find no match. It changes no
  // speed. Turn it on for a table that people read. See journal/units-and-names.md.
  command.add_flag("--labels", options.with_labels,
                   "For csv: enums by name. For observables: a first line with the units");
  // Off, since one file is easier to hand on, and only that can be imported. With it no agent passes through
  // the client: 10 million took 3.7 s for 5.5, on eight nodes with one disk. Turn it on for more agents than
  // one machine should write. See journal/exports-where-the-data-is.md.
  command.add_flag("--split", options.split, "Have the nodes write a folder of files, which open as one");
  add_number(command, "--threads", options.threads, "To convert with (default: all cores)", 1, most_threads);
  add_selection(command, options);
  add_recorded(command, options);
  add_links(command, options.links);
}

}  // namespace halo::cli
