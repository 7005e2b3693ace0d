#include "scenario/model_options.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include "keeper/toml_text.hpp"
#include "model/description.hpp"
#include "model/files.hpp"
#include "model/load.hpp"
#include "model/plain_build.hpp"
#include "model/resolve.hpp"
#include "output/import/dataset_files.hpp"
#include "report/reported_build.hpp"

namespace halo {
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

BuiltModel ModelOptions::build(EventPrinter& printer, const std::string& compiler) const {
  return build_and_report(model, printer, compiler);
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

void warn_if_off_lanes(const Model& model, EventPrinter& printer) {
  const auto warn = [&](const std::string& what, const std::string& reason) {
    printer.warning(
        fmt::format("{} cannot run on lanes, since {}. It runs singly, which is slower.", what, reason));
  };
  const std::vector<Schema>& kinds = model.world.kinds;
  for (const auto& [kind, reason] : model.off_lanes.kinds) warn("the rule of " + kinds[kind].name, reason);
  for (const auto& [pair, reason] : model.off_lanes.terms)
    warn(fmt::format("the term of {} with {}", kinds[pair.first].name, kinds[pair.second].name), reason);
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

}  // namespace halo
