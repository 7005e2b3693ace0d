// halo new, halo describe and halo compile: for a model's author.
#include <fmt/format.h>

#include "cli/commands/commands.hpp"
#include "cli/options/model_options.hpp"
#include "model/files.hpp"
#include "model/installation.hpp"
#include "model/load.hpp"
#include "model/parameters.hpp"
#include "model/plain_build.hpp"
#include "output/output_file.hpp"

namespace halo::cli {
namespace {

namespace fs = std::filesystem;

void copy_whole(const fs::path& from, const fs::path& to) {
  OutputFile copy(to);
  copy.write(text_of(read_file(from)));
  copy.commit();
}

struct NewOptions {
  std::string file;
};

void write_starter(const NewOptions& options) {
  fs::path file = options.file;
  if (!file.has_extension()) file += ".cpp";
  if (file.extension() != ".cpp") throw BadInput(fmt::format("{} must end in .cpp", file.string()));
  if (fs::exists(fs::symlink_status(file)))
    throw BadInput(fmt::format("{} exists already; choose another name", file.string()));
  copy_whole(installation().shared_files / "starter.cpp", file);
  fmt::print("Wrote {0}. Run it with:\n  halo run {0} --seed 1 --steps 500 --dir runs/{1}\n", file.string(),
             file.stem().string());
}

struct DescribeOptions {
  ModelOptions model;
  bool sources = false;
  bool all_sources = false;
};

void describe(const DescribeOptions& options) {
  Reporter reporter(false);
  const BuiltModel built = options.model.build(reporter);
  if (options.sources || options.all_sources) {
    Checksums files = built.sources;
    if (options.all_sources) files.insert(built.searched_sources.begin(), built.searched_sources.end());
    for (const auto& [file, sum] : files) fmt::print("{:016x} {}\n", sum, file);
    return;
  }
  const ModelPtr model = load_model(built.plugin, options.model.settings());
  const World& world = model->world;
  fmt::print("{}: a world of {} x {} x {}, radius {}\n", model->rules->name(), world.size.x, world.size.y,
             world.size.z, world.radius);
  for (const detail::Parameter& parameter : model->parameters) {
    fmt::print("parameter {} = {}: {} ({})\n", parameter.name, value_text(parameter), parameter.help,
               allowed_text(parameter));
  }
  for (const Schema& kind : world.kinds) {
    fmt::print("kind {}, {} bytes:", kind.name, kind.bytes);
    for (const detail::Field& field : kind.fields) {
      fmt::print(" {}{}", field.name, field.visible ? " (visible)" : "");
    }
    fmt::print("\n");
  }
  for (const GridSettings& grid : world.grids) {
    fmt::print("grid {}, {} x {} x {} voxels\n", grid.name, grid.voxels[0], grid.voxels[1], grid.voxels[2]);
  }
  for (const auto& observable : world.observables) fmt::print("observable {}\n", observable.name);
}

struct CompileOptions {
  std::string source, out;
};

void compile(const CompileOptions& options) {
  if (fs::path(options.out).extension() != ".so") throw BadInput("--out must end in .so");
  Reporter reporter(false);
  copy_whole(ModelOptions{options.source}.build(reporter).plugin, options.out);
}

struct LauncherOptions {
  std::string last_flags;
  std::vector<std::string> command;
};

void launch_compiler(const LauncherOptions& options) {
  fmt::print(stderr, "{}", compile_plainly(options.command, options.last_flags));
}

}  // namespace

void add_model_commands(CLI::App& app) {
  auto [starter, starter_options] =
      add_command(app, "new", "Write a small model to start from", "halo new colony.cpp", write_starter);
  starter.add_option("file", starter_options.file, "The .cpp file to make")->required();

  auto [description, described] =
      add_command(app, "describe", "List a model's parameters, kinds and observables",
                  "halo describe spheres --set side=60", describe);
  described.model.add_to(description);
  // Off, since it replaces the description. It lets a script see that a model or one of its headers was
  // edited; nothing was measured. Turn it on for that, as the Slurm job does. See
  // journal/l7-job-discards-results.md.
  description.add_flag("--sources", described.sources,
                       "List only the files that it is built from, each after its checksum");
  // Off, for the same reason; nothing was measured. Turn it on in a new script. --sources stays as it is,
  // since the folders of earlier jobs hold its list. See journal/w41-headers-of-the-include-path.md.
  description.add_flag("--all-sources", described.all_sources,
                       "As --sources, with the headers that are found through $CPLUS_INCLUDE_PATH");

  auto [compiler, files] =
      add_command(app, "compile", "Build a model's plug-in, for machines with no compiler",
                  "halo compile colony.cpp --out colony.so", compile);
  compiler.add_option("model", files.source, "The model's .cpp file")->required();
  compiler.add_option("--out", files.out, "Where to write the plug-in")->type_name("FILE.so")->required();

  // Only halo_add_model calls this, so the help does not list it.
  auto [launcher, launch] =
      add_command(app, "compile-plainly", "Compile one file of a model that CMake builds",
                  "halo compile-plainly --last=-O2 -- g++ -o a.o -c a.cpp", launch_compiler);
  launcher.group("");
  launcher.add_option("--last", launch.last_flags, "Flags that override the command's own");
  launcher.add_option("command", launch.command, "The compiler and its arguments")->required();
}

}  // namespace halo::cli
