// halo new, halo describe and halo compile: for a model's author.
#include <fmt/format.h>

#include "access/opened_run.hpp"
#include "access/own_files.hpp"
#include "access/run_folder.hpp"
#include "branch/ancestry.hpp"
#include "cli/commands/commands.hpp"
#include "cli/options/model_flags.hpp"
#include "host/private_files.hpp"
#include "model/cpp_library.hpp"
#include "model/description.hpp"
#include "model/files.hpp"
#include "model/installation.hpp"
#include "model/load.hpp"
#include "model/parameters.hpp"
#include "model/plain_build.hpp"
#include "model/resolve.hpp"
#include "model/run_compiler.hpp"
#include "output/archive.hpp"
#include "output/output_file.hpp"
#include "scenario/model_options.hpp"

namespace halo::cli {
namespace {

namespace fs = std::filesystem;

void write_whole(ByteView content, const fs::path& to) {
  refuse_to_replace_stored(to);
  create_ordinary_files();
  OutputFile copy(to);
  copy.write(text_of(content));
  copy.commit();
}

struct NewOptions {
  std::string file;
};

void write_starter(const NewOptions& options) {
  fs::path file = options.file;
  if (!file.has_extension()) file += ".cpp";
  if (file.extension() != ".cpp" && file.extension() != ".py")
    throw BadInput(fmt::format("{} must end in .cpp or .py", file.string()));
  if (fs::exists(fs::symlink_status(file)))
    throw BadInput(fmt::format("{} exists already; choose another name", file.string()));
  write_whole(read_file(installation().shared_files / ("starter" + file.extension().string())), file);
  fmt::print("Wrote {0}. Run it with:\n  halo run {0} --seed 1 --steps 500 --dir runs/{1}\n", file.string(),
             file.stem().string());
}

struct DescribeOptions {
  ModelOptions model;
  bool sources = false;
};

void print_sources(const stored::Source& source) {
  for (const stored::File& file : source.files()) fmt::print("{:016x} {}\n", file.checksum(), file.path());
  if (const stored::File& given = source.given_plugin(); !given.path().empty())
    fmt::print("{:016x} {}\n", given.checksum(), given.path());
}

void print_title(std::string_view name, const World& world) {
  fmt::print("{}: a world of {} x {} x {}, radius {}\n", name, world.size.x, world.size.y, world.size.z,
             world.radius);
}

void print_enums(const Schema& record) {
  for (const detail::Field& field : record.fields) {
    std::string values;
    for (size_t value = 0; value < field.value_names.size(); ++value) {
      if (!field.value_names[value].empty()) values += fmt::format(" {}={}", field.value_names[value], value);
    }
    if (!values.empty()) fmt::print("enum {}.{}:{}\n", record.name, field.name, values);
  }
}

void print_units(const Units& units) {
  if (!units.length.empty()) fmt::print("unit of length: {}\n", units.length);
  if (!units.time.empty()) fmt::print("a step lasts {} {}\n", units.time_step, units.time);
  for (const auto& [name, unit] : units.of) fmt::print("unit of {}: {}\n", name, unit);
}

void print_tables(const World& world) {
  for (const Schema& kind : world.kinds) {
    fmt::print("kind {}, {} bytes:", kind.name, kind.bytes);
    for (const detail::Field& field : kind.fields) {
      fmt::print(" {}{}", field.name, field.visible ? " (visible)" : "");
    }
    fmt::print("\n");
    print_enums(kind);
  }
  for (const Schema& row : world.event_tables) {
    fmt::print("table {}:", row.name);
    for (const detail::Field& field : row.fields) fmt::print(" {}", field.name);
    fmt::print("\n");
    print_enums(row);
  }
  for (const GridSettings& grid : world.grids) {
    fmt::print("grid {}, {} x {} x {} voxels\n", grid.name, grid.voxels[0], grid.voxels[1], grid.voxels[2]);
  }
  for (const auto& observable : world.observables) fmt::print("observable {}\n", observable.name);
  print_units(world.units);
}

/// From what the run has stored, so no code is loaded.
void describe_run(const DescribeOptions& options) {
  if (!options.model.settings().empty())
    throw BadInput("a run has its own parameters: leave out --set and --config");
  const std::shared_ptr<SavedRun> run = OpenedRun({.place = {options.model.model}}).saved();
  const stored::Description description = description_of_run(run->stored_model());
  const stored::Source& source = description.source();
  if (options.sources) return print_sources(source);
  print_title(run->definition().model_name(), run->model()->world);
  fmt::print("built for halo {}", description.release().version());
  if (!source.compiler().empty()) fmt::print(" by {}, as {}", source.compiler(), source.compiler_command());
  fmt::print("\nseed {}\n", run->definition().seed());
  for (const stored::Parameter& parameter : description.schema().parameters())
    fmt::print("parameter {} = {}\n", parameter.name(), parameter.value());
  fmt::print("{}", ancestry_text(whole_ancestry(run->definition(), description), ""));
  fmt::print("{}", upgrades_text(run->definition(), ""));
  for (const stored::EarlierSource& earlier : description.earlier_sources()) {
    fmt::print("source {} had these files, each after its checksum:\n", earlier.checksum());
    print_sources(earlier.source());
  }
  print_tables(run->model()->world);
}

void describe(const DescribeOptions& options) {
  const std::string& name = options.model.model;
  std::error_code unreadable;
  const bool is_run = fs::is_directory(name, unreadable) && (is_archive(name) || RunFolder::holds_run(name));
  if (is_run && std::ranges::count(shipped_models(), name) == 0) return describe_run(options);
  EventPrinter printer(false);
  const BuiltModel built = options.model.build(printer);
  if (options.sources) return print_sources(built.source);
  const ModelPtr model = options.model.load(built);
  warn_if_off_lanes(*model, printer);
  print_title(model->rules->name(), model->world);
  for (const detail::Parameter& parameter : model->parameters) {
    fmt::print("parameter {} = {}: {} ({})\n", parameter.name, value_text(parameter), parameter.help,
               allowed_text(parameter));
  }
  print_tables(model->world);
}

/// So that a run of the plug-in can store them.
Bytes with_sources(const BuiltModel& built) {
  stored::Description description;
  *description.mutable_source() = built.source;
  *description.mutable_release() = this_release();
  return with_description(read_file(built.plugin), description);
}

struct CompileOptions {
  std::string source, out;
};

void compile(const CompileOptions& options) {
  if (fs::path(options.out).extension() != ".so") throw BadInput("--out must end in .so");
  EventPrinter printer(false);
  write_whole(with_sources(ModelOptions{options.source}.build(printer)), options.out);
}

struct AttachOptions {
  std::string plugin;
  std::vector<std::string> objects;
};

void attach_sources(const AttachOptions& options) {
  write_file(options.plugin, with_sources({options.plugin, source_of_objects(options.objects)}));
}

struct LauncherOptions {
  std::string last_flags;
  std::vector<std::string> command;
};

void launch_compiler(const LauncherOptions& options) {
  create_ordinary_files();
  fmt::print(stderr, "{}", compile_plainly(options.command, options.last_flags));
}

void launch_linker(const LauncherOptions& options) {
  create_ordinary_files();
  std::string command;
  for (const std::string& word : options.command) command += for_shell(word) + " ";
  fmt::print(stderr, "{}", run_compiler(command, flags_for_own_cpp_library(command)));
}

}  // namespace

void add_model_commands(CLI::App& app) {
  auto [starter, starter_options] =
      add_command(app, "new", "Write a small model to start from", "halo new colony.cpp", write_starter);
  starter.add_option("file", starter_options.file, "The .cpp or .py file to make")->required();

  auto [description, described] = add_command(
      app, "describe", "List the parameters, kinds and observables of a model, or of a stored run",
      "halo describe spheres --set side=60", describe);
  add_options(description, described.model);
  // Off, since it replaces the description. It lets a script see that a model or one of its headers was
  // edited; nothing was measured. Turn it on for that. See journal/self-describing-runs.md.
  description.add_flag("--sources,--all-sources", described.sources,
                       "List only the files that it is built from, each after its checksum");

  auto [compiler, files] =
      add_command(app, "compile", "Build a model's plug-in, for machines with no compiler",
                  "halo compile colony.cpp --out colony.so", compile);
  compiler.add_option("model", files.source, "The model's .cpp or .py file")->required();
  compiler.add_option("--out", files.out, "Where to write the plug-in")->type_name("FILE.so")->required();

  // Only halo_add_model calls these three, so the help does not list them.
  auto [launcher, launch] =
      add_command(app, "compile-plainly", "Compile one file of a model that CMake builds",
                  "halo compile-plainly --last=-O2 -- g++ -o a.o -c a.cpp", launch_compiler);
  launcher.group("");
  launcher.add_option("--last", launch.last_flags, "Flags that override the command's own");
  launcher.add_option("command", launch.command, "The compiler and its arguments")->required();

  auto [linker, link] = add_command(app, "link-model", "Link a model that CMake builds",
                                    "halo link-model -- g++ -shared -o a.so a.o", launch_linker);
  linker.group("");
  linker.add_option("command", link.command, "The compiler and its arguments")->required();

  auto [attacher, attached] =
      add_command(app, "attach-sources", "Add its sources to a plug-in that CMake has built",
                  "halo attach-sources a.so a.o", attach_sources);
  attacher.group("");
  attacher.add_option("plugin", attached.plugin, "The plug-in")->required();
  attacher.add_option("objects", attached.objects, "What compile-plainly has made for it")->required();
}

}  // namespace halo::cli
