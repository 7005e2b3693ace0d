#include "cli/options/model_options.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include "cli/commands/commands.hpp"
#include "keeper/toml_text.hpp"
#include "model/files.hpp"
#include "model/load.hpp"
#include "model/plain_build.hpp"
#include "model/resolve.hpp"

namespace halo::cli {
namespace {

/// The keys of a table within a table are joined with dots.
void flatten(const toml::table& table, const std::string& prefix, const std::string& file, Settings& into) {
  for (const auto& [name, node] : table) {
    const std::string key = prefix + std::string(name.str());
    if (const auto* inner = node.as_table()) {
      flatten(*inner, key + ".", file, into);
    } else if (const auto* text = node.as_string()) {
      into[key] = text->get();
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
  command.add_option("--set", assignments, "Set a parameter; `halo describe MODEL` lists them")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command.add_option("--config", config, "Set parameters from lines of KEY = VALUE")->type_name("FILE.toml");
}

BuiltModel ModelOptions::build(EventPrinter& printer, const std::string& compiler) const {
  BuiltModel built = resolve_model(model, compiler);
  if (const size_t last = built.warnings.find_last_not_of('\n'); last != std::string::npos) {
    printer.warning(fmt::format("{} says of {}:\n{}", compiler, model, built.warnings.substr(0, last + 1)));
  }
  return built;
}

Settings ModelOptions::settings() const {
  Settings all = config.empty() ? Settings{} : read_config(config);
  for (const std::string& assignment : assignments) {
    const size_t equals = assignment.find('=');
    if (equals == std::string::npos)
      throw BadInput(fmt::format("--set takes KEY=VALUE, not '{}'", assignment));
    all[assignment.substr(0, equals)] = assignment.substr(equals + 1);
  }
  return all;
}

ModelPtr load_for_reference(ByteView plugin, const Settings& settings, EventPrinter& printer) {
  if (const std::optional<Bytes> plain = plain_build_in(plugin)) return load_model(*plain, settings);
  ModelPtr model = load_model(plugin, settings);
  printer.warning(
      "the model's plug-in has no plain build, so the reference runs the same machine code as a run, and "
      "shares any mistake of the compiler. Build it with `halo compile` or halo_add_model");
  return model;
}

}  // namespace halo::cli
