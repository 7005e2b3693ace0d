#include "model/rebuild.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <regex>
#include <set>

#include "base/checksum.hpp"
#include "base/utf8.hpp"
#include "model/isolation.hpp"
#include "model/resolve.hpp"
#include "model/run_compiler.hpp"
#include "model/sources.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

bool is_shipped(const stored::Source& source) {
  return std::ranges::count(shipped_models(), source.shipped()) != 0;
}

/// Whether a compiler's command names an object or a library, other than those that every model gets.
bool links_more(const std::string& command) {
  static const std::regex linked(
      R"((^|[ ,'"])-l(?!(m|pthread|sleef|stdc\+\+)($|[ ,'"]))|(^|[ ,])[^- ,][^ ,]{0,999}\.(o|a|so[.0-9]{0,9})($|[ ,'"]))");
  static const std::regex quote("['\"]"),
      output(" -(o|MT|MQ|MF) (?:(?! -).){1,4096}");  // as CMake gives them
  return std::regex_search(std::regex_replace(std::regex_replace(command, quote, ""), output, ""), linked);
}

/// Where a stored path lies in a copy of the files. The folders that it passes before a ".." are made too, so
/// that the compiler can follow an #include as it was written.
fs::path place_in(const fs::path& root, const fs::path& path) {
  fs::path place = root;
  for (const fs::path& part : path.relative_path()) {
    if (part == "..") {
      fs::create_directories(place);
      if (place != root) place = place.parent_path();
    } else if (!part.empty() && part != ".") {
      place /= part;
    }
  }
  return place;
}

/// A file that is included by its absolute path cannot be found through -I. So the copy names the copy.
std::string with_includes_in(const fs::path& root, const stored::Source& source, std::string text) {
  static const std::regex directive(R"([ \t]*#[ \t]*include[ \t]*["<])");
  for (const stored::File& file : source.files()) {
    if (!file.path().starts_with('/')) continue;
    for (size_t at = 0; (at = text.find(file.path(), at)) != std::string::npos; ++at) {
      const size_t line = text.rfind('\n', at) + 1;
      if (at - line < 100 && std::regex_match(text.substr(line, at - line), directive))
        text.insert(at, root.string());
    }
  }
  return text;
}

/// Writes the files, and returns their description as they are there. The folder is named after them, since
/// its path goes into the plug-in, and the same command must make the same run.
stored::Source unpack(const stored::Source& source, const fs::path& root, const ScratchFolder& scratch) {
  stored::Source copy = source;
  for (stored::File& file : *copy.mutable_files()) {
    if (file.is_read_by_python()) continue;
    if (checksum(view_of(file.content())) != file.checksum() || file.path().find('\0') != std::string::npos)
      throw BadInput("a stored source is damaged");
    const fs::path place = place_in(root, file.path());
    const std::string content = with_includes_in(root, source, file.content());
    file = file_at(place, view_of(content));
    fs::create_directories(place.parent_path());
    write_file(scratch / "file", view_of(content));
    // g++ takes two paths for one file under `#pragma once` if the contents and the times are equal.
    fs::last_write_time(scratch / "file", std::chrono::file_clock::from_sys(std::chrono::sys_seconds{}));
    fs::rename(scratch / "file", place);
  }
  return copy;
}

std::string command_for(const stored::Source& source, const stored::Unit& unit, const fs::path& root) {
  static const std::regex macro_start("-[DU][A-Za-z_]");
  std::vector<std::string> words{compiler_for(source)};
  for (const std::string& macro : unit.macros()) {
    if (!std::regex_match(macro.substr(0, 3), macro_start)) throw BadInput("a stored macro is damaged");
    words.push_back(for_shell(macro));
  }
  std::ranges::copy_if(unit.flags(), std::back_inserter(words), is_language_flag);
  for (const std::string& folder : unit.search_folders())
    words.insert(words.end(), {"-I", for_shell(place_in(root, folder))});
  for (const std::string& file : unit.forced_includes())
    words.insert(words.end(), {"-include", for_shell(place_in(root, file))});
  return fmt::format("{}", fmt::join(words, " "));
}

BuiltModel build_in(const fs::path& root, const stored::Source& source, const ScratchFolder& scratch) {
  stored::Source copy = unpack(source, root, scratch);
  std::vector<SourceFile> files;
  for (const stored::Unit& unit : source.units())
    files.push_back({place_in(root, unit.path()), command_for(source, unit, root)});
  BuiltModel built = resolve_sources(files);
  std::set<std::string> left_out;
  for (stored::Unit& unit : *copy.mutable_units()) {
    std::ranges::remove_copy_if(unit.flags(), std::inserter(left_out, left_out.end()), is_language_flag);
    unit.clear_flags();
  }
  for (stored::Unit& unit : *built.source.mutable_units()) unit.clear_flags();
  if (const auto differences = differences_between(copy, built.source); !differences.empty()) {
    throw BadInput(fmt::format("this is not the stored model: {}. $HALO_CXX or $CPATH may be the cause",
                               fmt::join(differences, ", ")));
  }
  built.warnings = left_out.empty()
                       ? ""
                       : fmt::format("results may differ, since the model is now built without {}",
                                     fmt::join(left_out, " "));
  stored::Source kept = source;
  kept.set_compiler(built.source.compiler());
  kept.set_compiler_command(built.source.compiler_command());
  built.source = std::move(kept);
  return built;
}

}  // namespace

bool is_language_flag(const std::string& flag) {
  static const std::regex meaning(
      "-f(no-)?((un)?signed-(char|bitfields)|short-(enums|wchar)|single-precision-constant|permissive|char8_"
      "t|"
      "cx-(limited-range|fortran-rules)|ms-extensions|pack-struct|rtti|elide-constructors|"
      "(constexpr-[a-z-]+|template-depth|bracket-depth|pack-struct)=[0-9]+)");
  return flag.size() < 100 && std::regex_match(flag, meaning);
}

std::string compiler_for(const stored::Source& source) {
  const std::string usual = usual_compiler();
  const bool was_clang = source.compiler().find("clang") != std::string::npos;
  if (is_compiler_chosen() || was_clang == is_clang(usual)) return usual;
  return was_clang ? "clang++" : "g++";  // even if it is missing, since the other may give other bits
}

bool can_rebuild(const stored::Source& source) {
  const auto is_c = [](const stored::Unit& unit) { return unit.path().ends_with(".c"); };
  // Without its library a model may still link, with weak defaults in the library's place.
  const bool lacks_library = links_more(source.compiler_command()) && !links_more(usual_compiler());
  return is_shipped(source) ||
         (!source.units().empty() && std::ranges::none_of(source.units(), is_c) && !lacks_library);
}

std::vector<std::string> lost_libraries(ByteView plugin, const stored::Source& source,
                                        const BuiltModel& built) {
  const bool is_newly_given = built.source.has_given_plugin() &&
                              built.source.given_plugin().checksum() != source.given_plugin().checksum();
  if (source.units().empty() || !(source.has_given_plugin() || links_more(source.compiler_command())) ||
      is_newly_given || links_more(built.source.compiler_command()))
    return {};
  static const std::regex weak(R"(\b(__)?weak(ref)?(__)?\b)"), maybe_compilers(R"(.*\.(c|cc|oS?|S))");
  const bool has_defaults = std::ranges::any_of(
      source.files(), [](const stored::File& file) { return std::regex_search(file.content(), weak); });
  std::set<std::string> known = linked_files_of(read_file(built.plugin));
  for (const stored::File& file : source.files()) known.insert(fs::path(file.path()).filename());
  std::vector<std::string> lost;
  for (const std::string& name : linked_files_of(plugin)) {
    // Compilers link parts of their own libraries, and not all the same ones.
    if (!known.contains(name) && (has_defaults || !std::regex_match(name.substr(0, 255), maybe_compilers)))
      lost.push_back(to_utf8(name));
  }
  return lost;
}

BuiltModel rebuild_model(const stored::Source& source) {
  if (is_shipped(source)) return resolve_model(source.shipped());
  const ScratchFolder scratch = scratch_in_cache();
  const fs::path root = fs::absolute(cache_folder()) /
                        fmt::format("sources-{:016x}", checksum(view_of(source.SerializeAsString())));
  try {
    return build_in(root, source, scratch);
  } catch (const std::runtime_error& error) {
    throw BadInput(fmt::format("it cannot be built again from its sources, which are now in {}: {}",
                               root.string(), error.what()));
  }
}

}  // namespace halo
