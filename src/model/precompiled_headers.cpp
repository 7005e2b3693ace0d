#include "model/precompiled_headers.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/erase.hpp>
#include <chrono>
#include <iomanip>
#include <set>
#include <sstream>
#include <vector>

#include "base/checksum.hpp"
#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "model/cache.hpp"
#include "model/files.hpp"
#include "model/run_compiler.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

/// One file takes 100 to 150 MB, and a model needs four.
constexpr uint64_t most_bytes_of_headers = uint64_t{2} << 30;
/// What was used so lately does not make way, or models that take turns would each precompile theirs anew.
constexpr std::chrono::hours time_in_use{1};

constexpr std::string_view start_of_warning = ": warning: ";

/// The files in the cache for one text of headers and one command.
struct HeaderFiles {
  explicit HeaderFiles(uint64_t key)
      : seen(fs::absolute(cache_folder()) / "headers" / fmt::format("{:016x}.seen", key)),
        failed(fs::path(seen).replace_extension(".failed")),
        said(fs::path(seen).replace_extension(".said")),
        compiled(fs::path(seen).replace_extension(".gch")) {}

  bool are_ready() const { return is_sound_entry(said) && is_sound_entry(compiled); }

  fs::path seen;    ///< empty; whoever precompiles the headers locks it
  fs::path failed;  ///< empty; its time is that of the last vain try
  fs::path said;    ///< what the compiler printed for the headers
  fs::path compiled;
};

bool is_in_use(const fs::path& file) {
  std::error_code missing;
  const fs::file_time_type time = fs::last_write_time(file, missing);
  return !missing && fs::file_time_type::clock::now() - time < time_in_use;
}

/// Returns whether more headers may be stored. Those that are not in use go once the limit is reached.
bool make_room_for_headers(const fs::path& folder) {
  const auto is_full = [&] {
    uint64_t bytes = 0;
    for (const fs::directory_entry& file : fs::directory_iterator(folder)) {
      std::error_code is_gone;
      if (const uint64_t size = file.file_size(is_gone); !is_gone) bytes += size;
    }
    return bytes >= most_bytes_of_headers || fs::space(folder).available < most_bytes_of_headers;
  };
  if (!is_full()) return true;
  for (const fs::path& file : fs::directory_iterator(folder)) {
    if (!is_in_use(file) && !is_in_use(fs::path(file).replace_extension(".gch"))) fs::remove(file);
  }
  return !is_full();
}

/// Precompiling costs as much as three builds save, so headers that come only once are not worth it. Nobody
/// waits for another process that is at it. Returns whether the files are ready.
bool precompile_if_seen_before(const HeaderFiles& files, const std::string& command, std::string_view headers,
                               const fs::path& scratch) try {
  if (fs::create_directory(files.seen.parent_path()))
    fs::permissions(files.seen.parent_path(), fs::perms::owner_all);
  if (!is_own_entry(files.seen.parent_path(), fs::file_type::directory)) return false;
  const bool is_new = !fs::exists(files.seen);
  const Descriptor seen(open(files.seen.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (is_new || (flock(seen.number(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)) return false;
  if (files.are_ready()) return true;
  if (is_in_use(files.failed) || !make_room_for_headers(files.seen.parent_path())) return false;

  const fs::path text = scratch.string() + ".hpp", compiled = scratch.string() + ".gch",
                 said = scratch.string() + ".said";
  write_file(text, view_of(headers));
  try {
    write_file(said, view_of(run_compiler(command, fmt::format("-fpreprocessed -x c++-header {} -o {}",
                                                               for_shell(text), for_shell(compiled)))));
  } catch (const BadInput&) {
    write_file(files.failed, {});
    return false;
  }
  put_in_cache(said, files.said);
  put_in_cache(compiled, files.compiled);
  return true;
} catch (const std::system_error&) {
  return false;  // such as a full disk, on which the model itself may still fit
}

/// g++ forgets the pragmas by which precompiled headers turn warnings off, as Highway's do for dozens.
/// Returns whether `said` has another warning than those: one that is not in, or inlined by way of, a header
/// that turns it off.
bool has_true_warning(std::string_view said, std::string_view headers) {
  constexpr std::string_view pragma = "\n#pragma GCC diagnostic ignored \"";
  const auto quoted_at = [&](size_t at) {
    const size_t start = headers.find('"', at) + 1;
    return headers.substr(start, headers.find('"', start) - start);
  };
  std::set<std::pair<std::string_view, std::string_view>> turned_off;  // a file and an option
  for (size_t at = 0; (at = headers.find(pragma, at)) != std::string_view::npos; ++at)
    turned_off.emplace(quoted_at(headers.rfind("\n# ", at)), quoted_at(at));
  for (size_t begin = 0, end = 0; (end = said.find(start_of_warning, begin)) != std::string_view::npos;
       begin = end) {
    end = std::min(said.find('\n', end), said.size());
    const std::string report = fmt::format("\n{}", said.substr(begin, end - begin));
    const auto explains = [&](const auto& one) {
      const auto has = [&](const char* before) {
        return report.find(fmt::format("{}{}:", before, one.first)) != std::string::npos;
      };
      return report.ends_with(fmt::format("[{}]", one.second)) && (has("\n") || has("' at "));
    };
    if (std::ranges::none_of(turned_off, explains)) return true;
  }
  return false;
}

}  // namespace

std::optional<HeadersAndRest> cut_after_headers(std::string_view text) {
  constexpr std::string_view in_model = "# 1 \"<model>\"";
  std::string headers, markers;
  size_t headers_end = 0, markers_end = 0, rest_begin = 0;
  std::vector<bool> are_systems;  // the files that are open, as they were entered
  bool is_systems = true, is_halos = false;
  for (size_t at = 0, end = 0; (end = text.find('\n', at)) != std::string_view::npos; at = end + 1) {
    const std::string_view line = text.substr(at, end + 1 - at);
    if (!line.starts_with("# ")) {
      if (is_systems) headers += line;
      if (is_systems || line.find_first_not_of(" \n") == std::string_view::npos) continue;
      break;
    }
    const std::string_view flags = line.substr(line.rfind('"') + 1);
    const bool was_systems = std::exchange(is_systems, flags.find('3') != std::string_view::npos);
    const bool was_halos = std::exchange(is_halos, line.find("/include/halo/") != std::string_view::npos);
    const bool leaves = flags.starts_with(" 2") && !are_systems.empty();
    const bool leaves_systems = leaves && are_systems.back();
    if (leaves) are_systems.pop_back();
    if (flags.starts_with(" 1")) are_systems.push_back(is_systems);
    markers += line;
    if (is_systems) {
      if (!was_systems) (headers += in_model) += '\n';
      headers += line;
    } else if (leaves_systems) {
      (headers += in_model) += " 2\n";
      if (was_halos) headers_end = headers.size(), markers_end = markers.size(), rest_begin = end + 1;
    }
  }
  if (rest_begin == 0) return std::nullopt;
  headers.resize(headers_end), markers.resize(markers_end);
  return HeadersAndRest{.headers = fmt::format("{}\n{}", in_model, headers),
                        .rest = markers.append(text.substr(rest_begin))};
}

std::string PrecompiledHeaders::compile(const std::string& command, const fs::path& text,
                                        const std::string& stage, const fs::path& source) const {
  const auto run = [&](const fs::path& input, const fs::path& for_hints) {
    return run_compiler(command, fmt::format("{} {}", for_shell(input), stage), for_hints);
  };
  const auto parts = tools_.empty() ? std::nullopt : cut_after_headers(text_of(read_file(text)));
  if (!parts) return run(text, source);
  const std::string common = boost::erase_all_copy(command, own_flag_);
  const HeaderFiles files(checksum(view_of(fmt::format("{}\n{}\n{}", tools_, common, parts->headers))));
  if (!files.are_ready() && !precompile_if_seen_before(files, common, parts->headers, text))
    return run(text, source);

  // The line marker that names the source must stay first.
  std::ostringstream shortened;
  shortened << parts->rest.substr(0, parts->rest.find('\n')) << "\n#pragma GCC pch_preprocess "
            << std::quoted(files.compiled.string()) << "\n"
            << parts->rest;
  const fs::path rest = fs::path(text).replace_extension(".rest.ii");
  write_file(rest, view_of(shortened.str()));
  std::error_code is_gone;
  fs::last_write_time(files.compiled, fs::file_time_type::clock::now(), is_gone);
  // Messages are taken from the whole text, or they would not say which of the user's files includes a
  // header.
  try {
    std::string said = string_of(read_file(files.said)) + run(rest, {});
    if (said.find(start_of_warning) == std::string::npos) return said;
    if (!has_true_warning(said, parts->headers)) return "";
  } catch (const BadInput&) {
    std::string said = run(text, source);
    // The model is sound. So the file is damaged, or of another g++, or -Werror has met a forgotten pragma.
    fs::rename(files.compiled, files.failed, is_gone);
    fs::resize_file(files.failed, 0, is_gone);
    return said;
  }
  return run(text, source);
}

}  // namespace halo
