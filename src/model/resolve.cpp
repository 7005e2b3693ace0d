#include "model/resolve.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "model/compile.hpp"
#include "model/description.hpp"
#include "model/files.hpp"
#include "model/installation.hpp"
#include "model/isolation.hpp"
#include "model/parameters.hpp"
#include "model/purity.hpp"
#include "model/python.hpp"
#include "model/sources.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void refuse_name(const std::string& model, const std::vector<std::string>& shipped) {
  const std::string near = nearest_name(model, shipped);
  throw BadInput(
      fmt::format("there is no model '{}'{} Give a .cpp or .py file, a built plug-in, or one of: {}", model,
                  near.empty() ? "." : fmt::format("; did you mean '{}'?", near), fmt::join(shipped, ", ")));
}

void refuse_unfit(ByteView plugin) {
  refuse_impure(plugin);
  refuse_outside_input(plugin);
}

BuiltModel resolve_plugin(const fs::path& file) {
  const Bytes plugin = read_file(file);
  refuse_unfit(plugin);
  BuiltModel built{file, description_in(plugin).value_or(stored::Description()).source()};
  *built.source.mutable_given_plugin() = file_at(absolute_without_dots(file), plugin);
  return built;
}

BuiltModel resolve_python(const fs::path& file, const std::string& compiler) {
  const Translation translation = translation_of(file);
  BuiltModel built = resolve_sources({{translation.cpp, compiler}});
  built.source.mutable_files(0)->set_meaning(translation.meaning);
  if (built.source.has_text_checksum()) built.source.set_text_checksum(translation.meaning);
  built.source.mutable_files()->Add(translation.input.begin(), translation.input.end());
  note_inputs(built.source);
  return built;
}

}  // namespace

std::vector<std::string> shipped_models() {
  std::vector<std::string> names;
  std::error_code none_shipped;
  for (const fs::path& file : fs::directory_iterator(installation().models, none_shipped)) {
    if (file.extension() == ".so") names.push_back(file.stem());
  }
  std::ranges::sort(names);
  return names;
}

bool is_source(const fs::path& model) {
  return model.extension() == ".cpp" || model.extension() == ".cc" || model.extension() == ".cxx" ||
         is_python(model) || is_translation(model);
}

BuiltModel resolve_sources(const std::vector<SourceFile>& files) {
  BuiltModel built = compile_model(files);
  refuse_unfit(read_file(built.plugin));
  return built;
}

BuiltModel resolve_model(const std::string& model, const std::string& compiler) {
  const std::vector<std::string> shipped = shipped_models();
  if (std::ranges::binary_search(shipped, model))
    return {installation().models / (model + ".so"), source_of_shipped(model)};
  if (std::error_code unreadable; !fs::is_regular_file(model, unreadable)) refuse_name(model, shipped);
  try {
    if (is_python(model) || is_translation(model)) return resolve_python(model, compiler);
    return is_source(model) ? resolve_sources({{model, compiler}}) : resolve_plugin(model);
  } catch (const BadInput& error) {
    throw BadInput(fmt::format("{} is refused, because {}", model, error.what()));
  }
}

}  // namespace halo
