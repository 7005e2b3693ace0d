#include "cli/options/model_options.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include "cli/commands/commands.hpp"
#include "keeper/toml_text.hpp"
#include "model/description.hpp"
#include "model/files.hpp"
#include "model/load.hpp"
#include "model/plain_build.hpp"
#include "model/resolve.hpp"
#include "output/import/dataset_files.hpp"

namespace halo::cli {
namespace {

/// The keys of a table within a table are joined with dots. A path after @ starts at the folder of `file`.
void flatten(const toml::table& table, const std::string& prefix, const std::string& file, Settings& into) {
  for (const auto& [name, node] : table) {
    const std::string key = prefix + std::string(name.str());
    if (const auto* inner = node.as_table()) {
      flatten(*inner, key + ".", file, into);
    } else if (const auto* text = node.as_string()) {
      const std::string& value = text->get();
      const std::filesystem::path folder = std::filesystem::path(file).parent_path();
      into[key] = value.starts_with('@') ? '@' + (folder / value.substr(1)).string() : value;
    } else if (const auto* whole = node.as_integer()) {
      into[key] = fmt::to_string(whole->get());
    } else if (const auto* real = node.as_floating_point()) {
      into[key] = fmt::to_string(real->get());
    } else if (const auto* flag = node.as_boolean()) {
      into[key] = fmt::to_string(flag->get());
    } else {
      throw BadInput(fmt::format("{}, line {}: '{}' must be a number, a string, true or false", file,
                                 node.source().begin.line, key));
    }
  }
}

Settings read_config(const std::string& file) {
  try {
    Settings settings;
    flatten(parse_toml(text_of(read_file(file))), "", file, settings);
    return settings;
  } catch (const toml::parse_error& error) {
    throw BadInput(fmt::format("{}, line {}: {}", file, error.source().begin.line, error.description()));
  }
}

}  // namespace

void ModelOptions::add_to(CLI::App& command) {
  command.add_option("model", model, "A shipped model's name, a .cpp file, or a built plug-in")->required();
  command
      .add_option(
          "--set", assignments,
          "Set a parameter; `halo describe MODEL` lists them. A table is @FILE.csv, and an image @FILE.npy")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command.add_option("--config", config, "Set parameters from lines of KEY = VALUE")->type_name("FILE.toml");

  const std::string csv = "CSV files that leave a doubt";
  command
      .add_option_function<std::string>(
          "--separator",
          [this](const std::string& text) { dialect.separator = text == "tab" ? '\t' : text[0]; },
          "The only one between values (default: a comma, a semicolon or a tab)")
      ->check(CLI::IsMember({",", ";", "|", " ", "tab"}))
      ->group(csv);
  // Off, since "1,5" is two values in most files. It changes no speed. Turn it on for the files of a
  // spreadsheet that writes one and a half so. See journal/files-as-people-have-them.md.
  command.add_flag("--decimal-comma", dialect.decimal_comma, "Numbers are written 1,5")->group(csv);
  add_number(command, "--skip-lines", dialect.skipped_lines, "How many stand above the names of the columns")
      ->group(csv);
}

BuiltModel ModelOptions::build(EventPrinter& printer, const std::string& compiler) const {
  std::optional<CompileTimer> timer;
  if (is_source(model)) timer.emplace();
  BuiltModel built = resolve_model(model, compiler);
  if (const size_t last = built.warnings.find_last_not_of('\n'); last != std::string::npos) {
    printer.warning(fmt::format("{} says of {}:\n{}", compiler, model, built.warnings.substr(0, last + 1)));
  }
  return built;
}

const Settings& ModelOptions::settings() const {
  if (given) return given->settings;
  Settings all = config.empty() ? Settings{} : read_config(config);
  for (const std::string& assignment : assignments) {
    const size_t equals = assignment.find('=');
    if (equals == std::string::npos)
      throw BadInput(fmt::format("--set takes KEY=VALUE, not '{}'", assignment));
    all[assignment.substr(0, equals)] = assignment.substr(equals + 1);
  }
  Datasets read;
  for (auto& [key, value] : all) {
    if (value.starts_with('@')) value = add_dataset(read_dataset(value.substr(1), dialect), read);
  }
  given = {std::move(all), std::move(read)};
  return given->settings;
}

const Datasets& ModelOptions::datasets() const {
  settings();
  return given->datasets;
}

ModelPtr ModelOptions::load(const BuiltModel& built) const {
  return load_model(built.plugin, settings(), datasets());
}

void refuse_other_compiler(const stored::Source& then, const stored::Source& now) {
  const auto family_of = [](const stored::Source& source) -> std::string_view {
    return source.compiler().find("clang") == std::string::npos ? "g++" : "clang++";
  };
  if (!then.shipped().empty() || now.compiler().empty() || family_of(then) == family_of(now)) return;
  throw BadInput(
      fmt::format("{0} built the run's model, and {1} may give it other bits. "
                  "Install {0} and set HALO_CXX to it, or give --other-compiler to go on with {1}",
                  family_of(then), family_of(now)));
}

// Off, since it gives up the run's own bits. It changes no speed. Turn it on where the run's compiler cannot
// be had. See journal/one-identity.md.
void add_other_compiler_flag(CLI::App& command, bool& is_given) {
  const auto choose = [&is_given] {
    is_given = true;
    setenv("HALO_CXX", usual_compiler().c_str(), 1);
  };
  command.add_flag_callback("--other-compiler", choose,
                            "Go on with clang++ though g++ built the run's model, or the reverse");
}

ModelPtr load_plain_build(ByteView plugin, const Settings& settings, const Datasets& datasets) {
  if (const std::optional<Bytes> plain = plain_build_in(plugin))
    return load_model(*plain, settings, datasets_in(plugin, datasets));
  throw BadInput(
      "the model's plug-in has no plain build, so its arithmetic could only be compared with itself. Build "
      "it "
      "with `halo compile` or halo_add_model");
}

ModelPtr load_for_reference(ByteView plugin, const Settings& settings, EventPrinter& printer,
                            const Datasets& datasets) {
  if (plain_build_in(plugin)) return load_plain_build(plugin, settings, datasets);
  ModelPtr model = load_model(plugin, settings, datasets);
  printer.warning(
      "the model's plug-in has no plain build, so the reference runs the same machine code as a run, and "
      "shares any mistake of the compiler. Build it with `halo compile` or halo_add_model");
  return model;
}

}  // namespace halo::cli
