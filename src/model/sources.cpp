#include "model/sources.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/erase.hpp>
#include <climits>
#include <map>
#include <optional>
#include <regex>
#include <set>
#include <sstream>

#include "base/checksum.hpp"
#include "model/compile.hpp"
#include "model/files.hpp"
#include "model/installation.hpp"
#include "model/python.hpp"
#include "model/run_compiler.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

/// A line of preprocessed text, `# LINE "FILE" FLAGS`.
struct Marker {
  std::string file;
  bool enters = false;  ///< the compiler has opened the file, so the name is not one from #line
};

/// clang++ writes each byte that is not ASCII in octal.
std::string unescaped(std::string_view name) {
  std::string plain;
  for (size_t at = 0; at < name.size(); ++at) {
    if (name[at] != '\\' || ++at == name.size()) {
      plain += name[std::min(at, name.size() - 1)];
    } else if (name[at] >= '0' && name[at] <= '3') {
      plain += static_cast<char>(std::stoi(std::string(name.substr(at, 3)), nullptr, 8));
      at += 2;
    } else {
      plain += name[at] == 'n' ? '\n' : name[at] == 't' ? '\t' : name[at];
    }
  }
  return plain;
}

std::optional<Marker> marker_in(std::string_view line) {
  if (!line.starts_with("# ")) return std::nullopt;
  const size_t open = line.find('"'), close = line.rfind('"');
  if (open == close) return std::nullopt;
  return Marker{.file = unescaped(line.substr(open + 1, close - open - 1)),
                .enters = line.substr(close + 1).starts_with(" 1")};
}

std::vector<std::string> text_lines(std::string_view text) {
  std::vector<std::string> lines;
  std::istringstream stream{std::string(text)};
  for (std::string line; std::getline(stream, line);) lines.push_back(std::move(line));
  return lines;
}

/// What the compiler says of an empty file. A wrapper may not answer that, and this is then empty.
std::string probe(const std::string& command, const std::string& options) {
  try {
    return run_compiler(command, options + " -E -x c++ /dev/null");
  } catch (const BadInput&) {
    return "";
  }
}

std::vector<fs::path> search_folders(const std::string& command) {
  std::vector<fs::path> folders;
  bool in_list = false;
  for (const std::string& line : text_lines(probe(command, "-v -o /dev/null"))) {
    in_list = line.ends_with("search starts here:") || (in_list && line.starts_with(" "));
    if (in_list && line.starts_with(" ")) folders.emplace_back(line.substr(1));
  }
  return folders;
}

bool lies_in(const fs::path& file, const fs::path& folder) {
  std::error_code error;
  const std::string home = fs::canonical(file.parent_path(), error) / "";
  const std::string start = fs::canonical(folder, error) / "";
  return !error && home.starts_with(start);
}

/// The compiler's own folders. It is asked with -nostdinc for the others, whatever has added them.
std::vector<fs::path> system_folders(const std::string& command, std::vector<fs::path> all) {
  const std::vector<fs::path> added = search_folders(command + " -nostdinc");
  std::erase_if(all, [&](const fs::path& folder) {
    return folder == "/usr/local/include" ||
           (folder != "/usr/include" && std::ranges::count(added, folder) != 0);
  });
  return all;
}

/// Of folders that lie in each other, the innermost decides.
bool is_of_system(const fs::path& file, const std::vector<fs::path>& all,
                  const std::vector<fs::path>& system) {
  const fs::path* innermost = nullptr;
  for (const fs::path& folder : all) {
    if (lies_in(file, folder) && (innermost == nullptr || lies_in(folder / "file", *innermost)))
      innermost = &folder;
  }
  return innermost != nullptr && std::ranges::count(system, *innermost) != 0;
}

/// Adds the macros and the forced includes of the command. The compiler tells them, since a wrapper may add
/// some.
void add_command_line(const std::string& command, const std::set<fs::path>& files, stored::Unit& unit) {
  static const std::regex directive(R"(#(define|undef) (\w+)(\([^)]*\))? ?)");
  std::map<std::string, std::string> macros;
  std::string file;
  for (const std::string& line : text_lines(probe(command, "-dD"))) {
    std::smatch parts;
    if (const std::optional<Marker> marker = marker_in(line)) {
      const fs::path path = absolute_without_dots(marker->file);
      if (marker->enters && file.starts_with('<') && files.contains(path)) unit.add_forced_includes(path);
      file = marker->file;
    } else if (file.starts_with("<command") &&
               std::regex_search(line, parts, directive, std::regex_constants::match_continuous)) {
      macros[parts[2]] = parts[1] == "undef"
                             ? "-U" + parts.str(2)
                             : fmt::format("-D{}{}={}", parts.str(2), parts.str(3), parts.suffix().str());
    }
  }
  // The compilers' drivers define these themselves.
  for (const char* own : {"_GNU_SOURCE", "__GCC_HAVE_DWARF2_CFI_ASM"}) macros.erase(own);
  for (const auto& [name, option] : macros) unit.add_macros(option);
}

void add_flags(const std::string& command, stored::Unit& unit) {
  constexpr std::string_view own =
      " -fPIC -fvisibility=hidden -fvisibility-inlines-hidden " HALO_MODEL_FLAGS " " HALO_FAST_FLAGS " ";
  static const std::regex flag(R"((?:^|\s)['"]?(-f[^\s'"]+))");
  for (std::sregex_iterator found(command.begin(), command.end(), flag), end; found != end; ++found) {
    if (own.find(fmt::format(" {} ", found->str(1))) == std::string::npos) unit.add_flags(found->str(1));
  }
}

void add_file(const fs::path& name, const fs::path& place, stored::Source& source) {
  const Bytes content = read_file(place);
  stored::File& file = *source.add_files() = file_at(name, content);
  file.set_content(string_of(content));
}

/// Adds the file, and then those that it includes in quotes, as a compiler would read them.
void add_shipped(const fs::path& name, stored::Source& source) {
  static const std::regex include(R"rx(\n#include "([^"]+)")rx");
  if (std::ranges::count(source.files(), name.string(), &stored::File::path) != 0) return;
  add_file(name, installation().model_sources / name, source);
  const std::string text = source.files().rbegin()->content();
  for (std::sregex_iterator found(text.begin(), text.end(), include), end; found != end; ++found)
    add_shipped(name.parent_path() / found->str(1), source);
}

/// halo's headers include these, and a package has them beside its own.
constexpr std::array packaged_libraries = {"Random123", "hwy"};

bool is_of_halo(const fs::path& file) {
  const auto has_it = [&](const char* folder) { return lies_in(file, installation().headers / folder); };
  return has_it("halo") || std::ranges::any_of(packaged_libraries, has_it);
}

bool is_input_of_translation(const stored::File& file) {
  return file.is_read_by_python() || is_python(file.path());
}

bool is_same_code(const stored::File& one, const stored::File& other) {
  return one.checksum() == other.checksum() || (one.has_meaning() && one.meaning() == other.meaning());
}

/// The packages of earlier releases listed their libraries' headers among a model's files.
std::vector<stored::File> users_files(const stored::Source& source) {
  std::vector<stored::File> files(source.files().begin(), source.files().end());
  std::erase_if(files, is_input_of_translation);
  for (const char* library : packaged_libraries) {
    const std::string folder = fmt::format("/include/{}/", library);
    std::erase_if(files,
                  [&](const stored::File& file) { return file.path().find(folder) != std::string::npos; });
  }
  return files;
}

/// Whether 0.4.0, whose translations have no `meaning`, made `then` of just the Python that `now` is made of.
bool is_translated_anew(const stored::Source& then, const stored::Source& now) {
  const auto input_of = [](const stored::Source& source) {
    std::set<uint64_t> checksums;
    for (const stored::File& file : source.files()) {
      if (is_input_of_translation(file)) checksums.insert(file.checksum());
    }
    return checksums;
  };
  const auto class_of = [](const stored::Source& source) {
    return fs::path(source.files(0).path()).filename();
  };
  return !input_of(then).empty() && input_of(then) == input_of(now) && class_of(then) == class_of(now) &&
         !then.files(0).has_meaning() && now.files(0).has_meaning();
}

/// Whether the preprocessed text and the recorded flags tell all. Another command may link other code in.
bool only_compiles(const std::string& command) {
  static const std::regex compiler(R"(\S*(g|c|clang)\+\+[-.0-9]*)"), option(R"(-([DUIfOg]|std=|W(?!l,))\S*)");
  if (!is_compiler_chosen() && command == usual_compiler()) return true;
  std::istringstream words(command);
  bool is_first = true;
  for (std::string word; words >> word;) {
    if (word.size() > PATH_MAX || !std::regex_match(word, std::exchange(is_first, false) ? compiler : option))
      return false;
  }
  return true;
}

/// A path is in the markers, and wherever a file says __FILE__.
uint64_t checksum_without_paths(ByteView text) {
  std::string kept;
  std::set<std::string> paths;
  for (std::string& line : text_lines(text_of(text))) {
    if (marker_in(line)) {
      paths.insert(line.substr(0, line.rfind('"') + 1).substr(line.find('"')));
    } else if (!line.empty()) {
      if (line.find('"') != std::string::npos) {
        for (const std::string& path : paths) boost::erase_all(line, path);
      }
      (kept += line) += '\n';
    }
  }
  return checksum(view_of(kept));
}

}  // namespace

stored::Source read_source(const std::string& command, const fs::path& file, ByteView text) {
  const std::vector<fs::path> folders = search_folders(command), system = system_folders(command, folders);
  stored::Source source;
  const std::string version = run_compiler(command, "--version");
  source.set_compiler(version.substr(0, version.find('\n')));
  source.set_compiler_command(command);
  if (only_compiles(command)) source.set_text_checksum(checksum_without_paths(text));
  stored::Unit& unit = *source.add_units();
  unit.set_path(absolute_without_dots(file));

  std::set<fs::path> own{unit.path()};
  add_file(unit.path(), unit.path(), source);
  std::map<fs::path, bool> is_system_folder;
  for (const std::string& line : text_lines(text_of(text))) {
    const std::optional<Marker> marker = marker_in(line);
    if (!marker || !marker->enters || marker->file.starts_with('<')) continue;
    const fs::path path = absolute_without_dots(marker->file);
    const auto [known, is_new] = is_system_folder.try_emplace(path.parent_path());
    if (is_new) known->second = is_of_halo(path) || is_of_system(path, folders, system);
    if (!known->second && own.insert(path).second) add_file(path, path, source);
  }
  for (const fs::path& folder : folders) {
    const std::string start = absolute_without_dots(folder) / "";
    if (std::ranges::any_of(own, [&](const fs::path& path) { return path.native().starts_with(start); }))
      unit.add_search_folders(start);
  }
  add_command_line(command, own, unit);
  add_flags(command, unit);
  return source;
}

void add_source(const stored::Source& part, stored::Source& whole) {
  if (whole.units().empty()) {
    whole.set_compiler(part.compiler());
    whole.set_compiler_command(part.compiler_command());
  }
  const std::array texts{whole.text_checksum(), part.text_checksum()};
  const bool tell_all = part.has_text_checksum() && (whole.units().empty() || whole.has_text_checksum());
  tell_all ? whole.set_text_checksum(checksum(std::as_bytes(std::span(texts)))) : whole.clear_text_checksum();
  whole.mutable_units()->MergeFrom(part.units());
  for (const stored::File& file : part.files()) {
    const auto is_same = [&](const stored::File& other) {
      return other.path() == file.path() && other.checksum() == file.checksum();
    };
    if (std::ranges::none_of(whole.files(), is_same)) *whole.add_files() = file;
  }
}

bool is_changed_since(const stored::Source& source, fs::file_time_type time) {
  return std::ranges::any_of(source.files(), [&](const stored::File& file) {
    std::error_code error;
    return fs::last_write_time(file.path(), error) >= time || error;
  });
}

stored::Source source_of_shipped(const std::string& name) {
  stored::Source source;
  source.set_shipped(name);
  const fs::path main = fs::path(name) / (name + ".cpp");
  if (!fs::exists(installation().model_sources / main)) return source;
  source.add_units()->set_path(main);
  add_shipped(main, source);
  return source;
}

stored::File file_at(const fs::path& path, ByteView content) {
  stored::File file;
  file.set_path(path);
  file.set_checksum(checksum(content));
  return file;
}

namespace {

/// Has a Source for each set of files that was translated to that.
fs::path inputs_with_meaning(uint64_t meaning) {
  return cache_folder() / "sources" / fmt::format("inputs-{:016x}", meaning);
}

std::vector<std::string> files_with_other_bytes(const stored::Source& source) {
  std::vector<std::string> edited;
  const auto look_at = [&](const stored::File& file) {
    if (!fs::path(file.path()).is_absolute() || file.has_meaning()) return;  // That is only in the cache.
    try {
      const bool has_other_size = file.has_content() && fs::file_size(file.path()) != file.content().size();
      if (has_other_size || checksum(read_file(file.path())) != file.checksum())
        edited.push_back(file.path());
    } catch (const std::runtime_error&) {
      return;  // A file that is not here offers no other model.
    }
  };
  std::ranges::for_each(users_files(source), look_at);
  for (const stored::File& file : source.files()) {
    if (is_input_of_translation(file)) look_at(file);
  }
  look_at(source.given_plugin());
  return edited;
}

/// Whether the files, as they are now, are known to give the same translation.
bool translate_alike(const std::vector<std::string>& edited, const stored::Source& source) {
  if (!has_files(source) || !source.files(0).has_meaning()) return false;
  std::error_code none_known;
  for (const fs::path& entry :
       fs::directory_iterator(inputs_with_meaning(source.files(0).meaning()), none_known)) {
    stored::Source known;
    if (!is_own_entry(entry) || !known.ParseFromString(string_of(read_file(entry)))) continue;
    const auto is_among = [&](const std::string& path) {
      return std::ranges::count(known.files(), path, &stored::File::path) != 0;
    };
    if (std::ranges::all_of(edited, is_among) && files_with_other_bytes(known).empty()) return true;
  }
  return false;
}

std::multiset<uint64_t> inputs_of_translation(const stored::Source& source) {
  std::multiset<uint64_t> checksums;
  for (const stored::File& file : source.files()) {
    if (is_input_of_translation(file)) checksums.insert(file.checksum());
  }
  return checksums;
}

/// halo 0.4 wrote other C++ for some models, and noted no meaning. Then only the same Python tells.
bool has_same_python_as_before(const stored::Source& then, const stored::Source& now) {
  const std::multiset<uint64_t> inputs = inputs_of_translation(then);
  return !inputs.empty() && inputs == inputs_of_translation(now) && !then.files(0).has_meaning() &&
         now.files(0).has_meaning();
}

}  // namespace

void note_inputs(const stored::Source& translated) {
  stored::Source inputs;
  for (const stored::File& file : translated.files()) {
    if (is_input_of_translation(file)) (*inputs.add_files() = file).clear_content();
  }
  const std::string bytes = inputs.SerializeAsString();
  const fs::path folder = inputs_with_meaning(translated.files(0).meaning());
  const ScratchFolder scratch = scratch_in_cache();
  write_file(scratch / "inputs", view_of(bytes));
  fs::permissions(scratch / "inputs", fs::perms::owner_read | fs::perms::owner_write);
  fs::create_directories(folder);
  fs::rename(scratch / "inputs", folder / fmt::format("{:016x}", checksum(view_of(bytes))));
}

std::vector<std::string> edited_files(const stored::Source& source) {
  std::vector<std::string> edited = files_with_other_bytes(source);
  if (!edited.empty() && translate_alike(edited, source)) edited.clear();
  return edited;
}

std::vector<uint64_t> checksums_of(const stored::Source& source) {
  std::vector<uint64_t> checksums;
  std::ranges::transform(users_files(source), std::back_inserter(checksums), [](const stored::File& file) {
    return file.has_meaning() ? file.meaning() : file.checksum();
  });
  return checksums;
}

std::vector<std::string> options_of(const stored::Source& source) {
  std::vector<std::string> options;
  for (const stored::Unit& unit : source.units()) {
    options.insert(options.end(), unit.macros().begin(), unit.macros().end());
    options.insert(options.end(), unit.flags().begin(), unit.flags().end());
  }
  return options;
}

// g++ begins the line with that name.
std::string compiler_version_of(const stored::Source& source) {
  return source.compiler().substr(source.compiler().find(' ') + 1);
}

std::vector<std::string> differences_between(const stored::Source& then, const stored::Source& now) {
  std::vector<std::string> differences;
  if (has_same_python_as_before(then, now) && options_of(then) == options_of(now)) return differences;
  const auto name_of = [](const stored::File& file) { return fs::path(file.path()).filename().string(); };
  const auto lacks = [](const stored::Source& source, const stored::File& file) {
    return std::ranges::none_of(source.files(),
                                [&](const stored::File& own) { return is_same_code(own, file); });
  };
  const bool has_same_python = is_translated_anew(then, now);
  const auto files_of = [&](const stored::Source& source) {
    return has_same_python ? std::vector<stored::File>() : users_files(source);
  };
  for (const stored::File& file : files_of(now)) {
    if (lacks(then, file)) differences.push_back(name_of(file) + " differs");
  }
  for (const stored::File& file : files_of(then)) {
    if (differences.empty() && lacks(now, file)) differences.push_back(name_of(file) + " is no longer read");
  }
  if (then.units().empty() || now.units().empty()) return differences;  // Nothing more was recorded.

  if (differences.empty() && !std::ranges::equal(files_of(then), files_of(now), is_same_code))
    differences.emplace_back("its files are read in another order");
  const std::vector<std::string> before = options_of(then), after = options_of(now);
  for (const std::string& option : after) {
    if (std::ranges::count(before, option) == 0) differences.push_back(option + " is new");
  }
  for (const std::string& option : before) {
    if (std::ranges::count(after, option) == 0) differences.push_back(option + " is missing");
  }
  if (differences.empty() && before != after) differences.emplace_back("its options are in another order");
  return differences;
}

}  // namespace halo
