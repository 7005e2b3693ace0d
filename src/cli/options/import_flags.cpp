#include "cli/options/import_flags.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "cli/commands/commands.hpp"

namespace halo::cli {
namespace {

/// Cuts at the last `mark`, since a file's names are more likely to hold one than the model's.
std::pair<std::string, std::string> cut_at_last(char mark, const std::string& text, std::string_view usage) {
  const size_t at = text.rfind(mark);
  if (at == std::string::npos) throw BadInput(fmt::format("write {}, not '{}'", usage, text));
  return {text.substr(0, at), text.substr(at + 1)};
}

void add_replacement(std::map<std::string, std::string>& all, const std::string& from,
                     const std::string& to) {
  if (all.emplace(from, to).first->second != to)
    throw BadInput(fmt::format("'{}' cannot become both '{}' and '{}'", from, all.at(from), to));
}

}  // namespace

void add_import_flags(CLI::App& command, ImportOptions& options) {
  const auto finish = [](CLI::Option* option) {
    return option->needs("--import")->group("An --import that was not made for the model");
  };
  const auto add_repeatable = [&](const std::string& name, const std::string& form, const std::string& help,
                                  const std::function<void(const std::string&)>& take) {
    const auto take_all = [take](const std::vector<std::string>& all) { std::ranges::for_each(all, take); };
    return finish(command.add_option_function<std::vector<std::string>>(name, take_all, help))
        ->type_name(form)
        ->allow_extra_args(false);
  };
  add_repeatable("--rename", "COLUMN=NAME", "Read a column as the model's NAME",
                 [&](const std::string& text) {
                   const auto [from, to] = cut_at_last('=', text, "--rename COLUMN=NAME");
                   add_replacement(options.new_names, from, to);
                 });
  add_repeatable("--kind-column", "COLUMN", "The one that says which kind an agent is",
                 [&](const std::string& column) { add_replacement(options.new_names, column, "kind"); });
  add_repeatable("--recode", "COLUMN:OLD=NEW", "Read one of a column's values as another",
                 [&](const std::string& text) {
                   const auto [cell, to] = cut_at_last('=', text, "--recode COLUMN:OLD=NEW");
                   const size_t colon = cell.find(':');
                   if (colon == std::string::npos)
                     throw BadInput("write --recode COLUMN:OLD=NEW, with the column");
                   add_replacement(options.new_values[cell.substr(0, colon)], cell.substr(colon + 1), to);
                 });
  add_repeatable("--ignore", "COLUMN,...", "Leave these out; * stands for any text",
                 [&](const std::string& pattern) { options.ignored.push_back(pattern); })
      ->delimiter(',');
  // Off, since a misspelt column would then silently leave a field at its default. It changes no speed. Turn
  // it on for an instrument's table of many columns. See journal/files-as-people-have-them.md.
  finish(command.add_flag("--ignore-unknown", options.ignores_unknown, "Leave out all that the model lacks"));
  add_repeatable("--columns", "NAME,...", "For a file that does not begin with their names",
                 [&](const std::string& name) { options.dialect.names.push_back(name); })
      ->delimiter(',');
  const auto set_origin = [&](const std::vector<double>& corner) {
    if (corner.size() < 2 || corner.size() > 3) throw BadInput("write --origin X,Y,Z, or X,Y");
    for (size_t axis = 0; axis < corner.size(); ++axis) options.origin[axis] = corner[axis];
  };
  finish(command.add_option_function<std::vector<double>>(
             "--origin", set_origin,
             "Where the world's low corner is in the file; it is subtracted from positions"))
      ->transform(nearest_double())
      ->type_name("X,Y,Z")
      ->delimiter(',')
      ->allow_extra_args(false);
}

}  // namespace halo::cli
