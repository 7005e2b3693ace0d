#include "model/compile.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <boost/tokenizer.hpp>
#include <cstdlib>
#include <deque>
#include <future>
#include <set>
#include <sstream>
#include <string>

#include "base/checksum.hpp"
#include "base/release.hpp"
#include "base/scratch_folder.hpp"
#include "model/assigned_choices.hpp"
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
#include "model/precompiled_headers.hpp"
#include "model/purity.hpp"
#include "model/read_code.hpp"
#include "model/run_compiler.hpp"
#include "model/shared_assembly.hpp"
#include "model/sources.hpp"
#include "model/suspensions.hpp"
#include "model/unvouched_code.hpp"
#include "model/zero_subtraction.hpp"
#include "model/zeroing.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view common_flags =
    "-std=c++20 -DNDEBUG -fPIC -fno-lto -fvisibility=hidden -fvisibility-inlines-hidden " HALO_MODEL_FLAGS;
/// Random123 would include the intrinsics of every x86, which are two fifths of the text and which it does
/// not use. Those of SSE2 stay, since they bring <stdlib.h>, without which a model's abs(x) would take an
/// int.
constexpr std::string_view fewer_headers =
    "-DR123_USE_X86INTRIN_H=0 -DR123_USE_XMMINTRIN_H=1 -DR123_USE_EMMINTRIN_H=1";
/// So that a crash can name its line. They do not change the code.
constexpr std::string_view line_tables = "-g1 -gz";

/// Of the files that a command names, such as a script that adds an option only to some calls, or a library.
std::string checksums_of_files_in(const std::string& command) {
  using Separator = boost::escaped_list_separator<char>;
  const boost::tokenizer<Separator> tokens(command, Separator("", " ,", "'\""));
  const char* const path = std::getenv("PATH");
  std::vector<std::string> folders, names;
  std::istringstream of_programs(fmt::format(".:{}", path != nullptr ? path : ""));
  for (std::string folder; std::getline(of_programs, folder, ':');) folders.push_back(folder);
  for (const std::string& word : tokens) {
    if (word.starts_with("-L")) folders.push_back(word.substr(2));
    names.push_back(word.starts_with("-l:")  ? word.substr(3)
                    : word.starts_with("-l") ? fmt::format("lib{}.a", word.substr(2))
                                             : word);
    if (std::error_code unknown; fs::is_directory(word, unknown)) folders.push_back(word);  // as after -L
  }
  std::set<fs::path> files;
  for (const std::string& name : names) {
    for (const std::string& folder : folders) {
      std::error_code missing;
      const fs::path file = fs::canonical(fs::path(folder) / name, missing);
      if (fs::is_regular_file(file, missing) && access(file.c_str(), R_OK) == 0) files.insert(file);
    }
  }
  std::string checksums;
  for (const fs::path& file : files) checksums += fmt::format("{:016x}", checksum(read_file(file)));
  return checksums;
}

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

  /// All but the text that decides what is made of a model, or whether it is refused.
  std::string identity() const {
    // The command may be a script, which adds other options in another folder or after an edit.
    const std::string expanded = run_compiler(command, "-### -fsyntax-only -x c++ /dev/null");
    return fmt::format("{} {} {} {} {} {} {} {} {} {}", halo_version, HALO_BUILDER_CHECKSUM,
                       is_clang() ? 0 : checksum(read_file(plugin_for_gcc())), command, fast_flags(),
                       plain_flags(), line_tables, version, expanded, checksums_of_files_in(command));
  }
};

/// Writes the model to `text`, without its settings for the optimiser. Returns it with them.
Bytes preprocess(const Compiler& compiler, const std::string& flags, const fs::path& source,
                 const fs::path& text) {
  run_compiler(compiler.command,
               fmt::format("{} {} -isystem {} -include {} -E -x c++ {} -o {}", flags, fewer_headers,
                           for_shell(installation().headers), for_shell(header_of_read_code()),
                           for_shell(absolute_without_dots(source)), for_shell(text)));
  Bytes whole = bytes_of(with_plain_complex_arithmetic(with_sound_initialisation(text_of(read_file(text)))));
  if (!compiler.is_clang()) whole = bytes_of(with_ordered_choices(text_of(whole)));
  whole.append(view_of(mark_for_waiting(text_of(whole))));
  whole.append(view_of(mark_for_single_steps(text_of(whole))));
  write_file(text, view_of(with_regex_out_of_line(without_optimiser_settings(text_of(whole)))));
  return whole;
}

std::string link_flags(const std::string& linker, const fs::path& library) {
  return fmt::format("-shared -o {} -L{} -l:libsleef.so.3 {}", for_shell(library),
                     for_shell(installation().libraries), flags_for_own_cpp_library(linker));
}

/// One .cpp file of a model, with a folder for what is made of it.
struct Part {
  explicit Part(const SourceFile& file)
      : source(file.path), compiler(file.command), scratch(scratch_in_cache()) {}

  fs::path source;
  Compiler compiler;
  ScratchFolder scratch;
  Bytes identity;  ///< all that decides its objects
};

/// Compiles model.ii and plain.ii at once, each with `more_flags`.
Assembly compile_both(const Part& part, const std::string& more_flags, const PrecompiledHeaders& headers) {
  const ScratchFolder& scratch = part.scratch;
  const auto with = [&](const std::string& flags) {
    return fmt::format("{} {} {}{}", part.compiler.command, flags, line_tables, more_flags);
  };
  auto plain = std::async(std::launch::async, compile_and_inspect, with(part.compiler.plain_flags()) + " -w",
                          scratch / "plain.ii", scratch / "plain.s", headers);
  std::string warnings =
      compile_with_zeroing(with(part.compiler.fast_flags()) + " -Wall", scratch / "model.ii", "-S",
                           scratch / "model.s", part.source, headers);
  plain.get();
  return {string_of(read_file(scratch / "model.s")), string_of(read_file(scratch / "plain.s")),
          std::move(warnings)};
}

/// The same with the checks, which run beside the builds, since few models have to be built again.
Assembly compile_and_check(const Part& part, const std::string& more_flags) {
  const Compiler& compiler = part.compiler;
  const PrecompiledHeaders headers =
      compiler.is_clang() ? PrecompiledHeaders() : PrecompiledHeaders(compiler.identity(), more_flags);
  const fs::path text = part.scratch / "model.ii", copy = part.scratch / "copy.ii",
                 plain = part.scratch / "plain.ii";
  const std::string compile = fmt::format("{} {}", compiler.command, compiler.flags());
  fs::copy_file(text, copy);
  auto purity =
      std::async(std::launch::async, check_purity, compile, plain, part.scratch / "probe.o", headers);
  auto rewritten = std::async(std::launch::async, [&] {
    return !compiler.is_clang() && keep_zero_subtractions(compile, copy, headers);
  });
  Assembly assembly = compile_both(part, more_flags, headers);
  purity.get();
  if (!rewritten.get()) return assembly;
  fs::rename(copy, text);
  keep_zero_subtractions(compile, plain, {});
  Assembly again = compile_both(part, more_flags, {});
  again.warnings = assembly.warnings;  // which are about the text as it was written
  return again;
}

/// Returns the object's path, as a word of a command.
std::string assemble(const Part& part, const std::string& name, const std::string& code) {
  const fs::path assembly = part.scratch / (name + ".s"), object = part.scratch / (name + ".o");
  write_file(assembly, view_of(code));
  run_linker(part.compiler.command, fmt::format("-gz -w -c {} -o {}.o", for_shell(assembly), name),
             part.scratch.path());
  mark_as_read(object);
  return for_shell(object) + " ";
}

/// Makes model.so in the folder of the first part. Returns the warnings.
std::string build_plugin(const std::deque<Part>& parts) {
  std::string warnings, plain_objects, objects;
  for (const Part& part : parts) {
    const SharedAssembly shared(part.source, text_of(part.identity));
    std::optional<Assembly> assembly = shared.find();
    if (!assembly) assembly = shared.keep(compile_and_check(part, shared.flag()), part.scratch / "assembly");
    warnings += assembly->warnings;
    plain_objects += assemble(part, "plain", assembly->plain);
    objects += assemble(part, "model", assembly->fast);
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

/// Makes model.ii, plain.ii and the part's identity, and adds the files behind them to `source`.
void read_part(Part& part, stored::Source& source) {
  const Compiler& compiler = part.compiler;
  const fs::file_time_type began =
      fs::last_write_time(part.scratch / ".");  // by the clock of files, which lags
  auto plain_text = std::async(std::launch::async, preprocess, compiler, compiler.plain_flags(), part.source,
                               part.scratch / "plain.ii");
  Bytes identity = preprocess(compiler, compiler.fast_flags(), part.source, part.scratch / "model.ii");
  refuse_loose_arithmetic(text_of(identity));
  refuse_misread_data(text_of(identity));
  refuse_compound_suspensions(text_of(identity));
  refuse_unvouched_code(text_of(identity));

  // The stored files must be those that are compiled, even if one has just been saved.
  const stored::Source read = read_source(compiler.command, part.source, identity);
  if (is_changed_since(read, began) &&
      !std::ranges::equal(
          identity, preprocess(compiler, compiler.fast_flags(), part.source, part.scratch / "again.ii")))
    throw BadInput("it changed while it was being compiled; give the command again");
  add_source(read, source);

  identity.append(plain_text.get());
  identity.append(view_of(compiler.identity()));
  part.identity = std::move(identity);
}

}  // namespace

bool is_compiler_chosen() {
  const char* const chosen = std::getenv("HALO_CXX");
  return chosen != nullptr && *chosen != 0;
}

std::string usual_compiler() {
  if (is_compiler_chosen()) return std::getenv("HALO_CXX");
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
  for (const SourceFile& file : files) {
    read_part(parts.emplace_back(file), built.source);
    identity.append(parts.back().identity);
  }
  const ScratchFolder& scratch = parts.front().scratch;
  built.plugin =
      cache_folder() / fmt::format("{}-{:016x}.so", files.front().path.stem().string(), checksum(identity));

  // Warnings are kept beside the plug-in, so that they are shown every time and not only the first.
  const fs::path warnings = fs::path(built.plugin).replace_extension(".warnings");
  if (is_sound_entry(built.plugin)) {
    if (is_sound_entry(warnings)) built.warnings = text_of(read_file(warnings));
    return built;
  }
  built.warnings = build_plugin(parts);
  if (!built.warnings.empty()) {
    write_file(scratch / "warnings", view_of(built.warnings));
    put_in_cache(scratch / "warnings", warnings);
  }
  put_in_cache(scratch / "model.so", built.plugin);
  return built;
}

}  // namespace halo
