#include "model/compile.hpp"

#include <elf.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <deque>
#include <future>
#include <string>
#include <system_error>

#include "base/checksum.hpp"
#include "base/ownership.hpp"
#include "base/scratch_folder.hpp"
#include "model/complex_arithmetic.hpp"
#include "model/cpp_library.hpp"
#include "model/files.hpp"
#include "model/included_data.hpp"
#include "model/initialisation.hpp"
#include "model/inspect_build.hpp"
#include "model/installation.hpp"
#include "model/isolation.hpp"
#include "model/lane_width.hpp"
#include "model/library.hpp"
#include "model/optimiser_settings.hpp"
#include "model/plain_build.hpp"
#include "model/purity.hpp"
#include "model/read_code.hpp"
#include "model/run_compiler.hpp"
#include "model/sources.hpp"
#include "model/suspensions.hpp"
#include "model/zero_subtraction.hpp"
#include "model/zeroing.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view common_flags =
    "-std=c++20 -DNDEBUG -fPIC -fno-lto -fvisibility=hidden -fvisibility-inlines-hidden " HALO_MODEL_FLAGS;
/// So that a crash can name its line. They do not change the code.
constexpr std::string_view line_tables = "-g1 -gz";

/// A compiler's command, and the flags of its two builds of a model. cmake/HaloModel.cmake explains them.
struct Compiler {
  std::string command, version;

  explicit Compiler(const std::string& name) : command(name), version(run_compiler(name, "--version")) {}

  bool is_clang() const { return version.find("clang") != std::string::npos; }

  std::string flags() const {
    return fmt::format("{} {}", common_flags, is_clang() ? HALO_CLANG_FLAGS : HALO_GCC_FLAGS);
  }
  std::string fast_flags() const { return flags() + " -O3 " HALO_FAST_FLAGS; }
  std::string plain_flags() const { return flags() + " " HALO_PLAIN_FLAGS; }
};

std::string environment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

/// Whoever could write there could have their code run.
bool is_only_ours_to_write(const struct stat& status) {
  return status.st_uid == geteuid() && (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
}

void refuse_shared_cache(const fs::path& cache) {
  struct stat status {};
  if (stat(cache.c_str(), &status) != 0) throw std::system_error(errno, std::generic_category());
  if (is_only_ours_to_write(status)) return;
  throw BadInput(
      fmt::format("another user could put code in {}: set HALO_CACHE to a folder of your own, in which only "
                  "you can write",
                  cache.string()));
}

/// Another user may have left the file before the cache was private, and a power cut may have damaged it.
bool is_fit_to_reuse(const fs::path& plugin) {
  struct stat status {};
  if (lstat(plugin.c_str(), &status) != 0 || !S_ISREG(status.st_mode) || !is_only_ours_to_write(status))
    return false;
  const Bytes bytes = read_file(plugin);
  return text_of(bytes).starts_with(ELFMAG) && !is_cut_short(bytes);
}

/// Writes the model to `text`, without its settings for the optimiser. Returns it with them.
Bytes preprocess(const Compiler& compiler, const std::string& flags, const fs::path& source,
                 const fs::path& text) {
  run_compiler(compiler.command,
               fmt::format("{} -isystem {} -include {} -E -x c++ {} -o {}", flags,
                           for_shell(installation().headers), for_shell(header_of_read_code()),
                           for_shell(absolute_without_dots(source)), for_shell(text)));
  Bytes whole = bytes_of(with_plain_complex_arithmetic(with_sound_initialisation(text_of(read_file(text)))));
  whole.append(view_of(mark_for_waiting(text_of(whole))));
  whole.append(view_of(mark_for_single_steps(text_of(whole))));
  write_file(text, view_of(with_regex_out_of_line(without_optimiser_settings(text_of(whole)))));
  return whole;
}

std::string link_flags(const std::string& linker, const fs::path& library) {
  return fmt::format("-shared -o {} -L{} -l:libsleef.so.3 {}", for_shell(library),
                     for_shell(installation().libraries), flags_for_own_cpp_library(linker));
}

void build_plain(const Compiler& compiler, const fs::path& text) {
  const fs::path assembly = fs::path(text).replace_extension(".s");
  compile_and_inspect(fmt::format("{} {} {} -w", compiler.command, compiler.plain_flags(), line_tables), text,
                      assembly);
  run_linker(compiler.command, fmt::format("-gz -w -c {} -o plain.o", for_shell(assembly)),
             text.parent_path());
}

/// Makes model.o from model.ii and plain.o from plain.ii, all in `scratch`, at once. Returns the compiler's
/// warnings.
std::string build_both(const Compiler& compiler, const fs::path& source, const ScratchFolder& scratch) {
  auto plain = std::async(std::launch::async, build_plain, compiler, scratch / "plain.ii");
  std::string warnings = compile_with_zeroing(
      fmt::format("{} {} {} -Wall", compiler.command, compiler.fast_flags(), line_tables),
      scratch / "model.ii", "-c", scratch / "model.o", source);
  plain.get();
  return warnings;
}

/// The same with the checks, which run beside the builds, since few models have to be built again.
std::string build_objects(const Compiler& compiler, const fs::path& source, const ScratchFolder& scratch) {
  const fs::path text = scratch / "model.ii", copy = scratch / "copy.ii";
  const std::string compile = fmt::format("{} {}", compiler.command, compiler.flags());
  fs::copy_file(text, copy);
  auto purity =
      std::async(std::launch::async, check_purity, compile, scratch / "plain.ii", scratch / "probe.o");
  auto rewritten = std::async(std::launch::async,
                              [&] { return !compiler.is_clang() && keep_zero_subtractions(compile, copy); });
  std::string warnings = build_both(compiler, source, scratch);
  purity.get();
  if (rewritten.get()) {
    fs::rename(copy, text);
    keep_zero_subtractions(compile, scratch / "plain.ii");
    build_both(compiler, source, scratch);
  }
  return warnings;
}

/// One .cpp file of a model, with a folder for what is made of it.
struct Part {
  explicit Part(const SourceFile& file)
      : source(file.path), compiler(file.command), scratch(scratch_in_cache()) {}

  fs::path source;
  Compiler compiler;
  ScratchFolder scratch;
};

/// Makes model.so in the folder of the first part.
std::string build_plugin(const std::deque<Part>& parts) {
  std::string warnings, plain_objects, objects;
  for (const Part& part : parts) {
    warnings += build_objects(part.compiler, part.source, part.scratch);
    for (const char* object : {"plain.o", "model.o"}) mark_as_read(part.scratch / object);
    plain_objects += for_shell(part.scratch / "plain.o") + " ";
    objects += for_shell(part.scratch / "model.o") + " ";
  }
  const std::string& linker = parts.front().compiler.command;
  const ScratchFolder& scratch = parts.front().scratch;
  const fs::path plain = scratch / "plain.so", embedding = scratch / "embedding.s";
  run_linker(linker, fmt::format("-gz {} -Wl,-Bsymbolic {}", plain_objects, link_flags(linker, plain)),
             plain.parent_path());
  write_file(embedding, view_of(assembly_that_embeds(plain)));
  return warnings + run_linker(linker,
                               fmt::format("-gz {} {} {}", objects, for_shell(embedding),
                                           link_flags(linker, scratch / "model.so")),
                               plain.parent_path());
}

/// Makes model.ii and plain.ii, and adds the files behind them to `source`. Returns all that decides the
/// objects.
Bytes read_part(const Part& part, stored::Source& source) {
  const Compiler& compiler = part.compiler;
  const fs::file_time_type began =
      fs::last_write_time(part.scratch / ".");  // by the clock of files, which lags
  auto plain_text = std::async(std::launch::async, preprocess, compiler, compiler.plain_flags(), part.source,
                               part.scratch / "plain.ii");
  Bytes identity = preprocess(compiler, compiler.fast_flags(), part.source, part.scratch / "model.ii");
  refuse_loose_arithmetic(text_of(identity));
  refuse_misread_data(text_of(identity));
  refuse_compound_suspensions(text_of(identity));

  // The stored files must be those that are compiled, even if one has just been saved.
  const stored::Source read = read_source(compiler.command, part.source, identity);
  if (is_changed_since(read, began) &&
      !std::ranges::equal(
          identity, preprocess(compiler, compiler.fast_flags(), part.source, part.scratch / "again.ii")))
    throw BadInput("it changed while it was being compiled; give the command again");
  add_source(read, source);

  identity.append(plain_text.get());
  identity.append(
      view_of(fmt::format("{} {} {} {} {} {}", halo_version, compiler.command, compiler.fast_flags(),
                          compiler.plain_flags(), line_tables, compiler.version)));
  return identity;
}

}  // namespace

fs::path cache_folder() {
  if (!environment("HALO_CACHE").empty()) return environment("HALO_CACHE");
  if (!environment("XDG_CACHE_HOME").empty()) return fs::path(environment("XDG_CACHE_HOME")) / "halo";
  if (!environment("HOME").empty()) return fs::path(environment("HOME")) / ".cache/halo";
  throw BadInput("there is nowhere to keep its plug-in: set HALO_CACHE to a folder");
}

ScratchFolder scratch_in_cache() {
  const fs::path cache = cache_folder();
  refuse_root_foreign_folders_above(cache / ".");
  try {
    if (fs::create_directories(cache)) fs::permissions(cache, fs::perms::owner_all);
    refuse_shared_cache(cache);
    return ScratchFolder(fs::absolute(cache));
  } catch (const std::system_error&) {
    throw BadInput(fmt::format("cannot write in {}: set HALO_CACHE to another folder", cache.string()));
  }
}

bool is_compiler_chosen() { return !environment("HALO_CXX").empty(); }

std::string usual_compiler() {
  if (is_compiler_chosen()) return environment("HALO_CXX");
  const fs::path own = installation().libraries / "halo/compiler/c++";
  return fs::exists(own) ? for_shell(own) : "g++";
}

std::optional<std::string> other_compiler() {
  const bool usual_is_clang = Compiler(usual_compiler()).is_clang();
  const std::string other = usual_is_clang ? "g++" : "clang++";
  try {
    if (Compiler(other).is_clang() != usual_is_clang) return other;
  } catch (const BadInput&) {  // NOLINT(bugprone-empty-catch): it is not installed
  }
  return std::nullopt;
}

BuiltModel compile_model(const std::vector<SourceFile>& files) {
  // The very texts that name the cache's entry are compiled, so an edit meanwhile cannot poison it.
  BuiltModel built;
  std::deque<Part> parts;
  Bytes identity;
  for (const SourceFile& file : files) identity.append(read_part(parts.emplace_back(file), built.source));
  const ScratchFolder& scratch = parts.front().scratch;
  built.plugin =
      cache_folder() / fmt::format("{}-{:016x}.so", files.front().path.stem().string(), checksum(identity));

  // Warnings are kept beside the plug-in, so that they are shown every time and not only the first.
  const fs::path warnings = fs::path(built.plugin).replace_extension(".warnings");
  if (is_fit_to_reuse(built.plugin)) {
    if (fs::exists(warnings)) built.warnings = text_of(read_file(warnings));
    return built;
  }
  built.warnings = build_plugin(parts);
  if (!built.warnings.empty()) {
    write_file(scratch / "warnings", view_of(built.warnings));
    fs::rename(scratch / "warnings", warnings);
  }
  fs::permissions(scratch / "model.so", fs::perms::group_write | fs::perms::others_write,
                  fs::perm_options::remove);
  fs::rename(scratch / "model.so", built.plugin);
  return built;
}

}  // namespace halo
