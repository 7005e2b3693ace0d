#include "model/shared_assembly.hpp"

#include <fmt/format.h>
#include <zstd.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

#include "base/checksum.hpp"
#include "base/error.hpp"
#include "model/cache.hpp"
#include "model/files.hpp"
#include "model/run_compiler.hpp"

namespace halo {
namespace {

constexpr std::string_view any_folder = "/halo-folder-of-the-source";

/// Line markers, assembly and the compiler's flag then all spell it as it is.
bool needs_no_escapes(std::string_view folder) {
  return std::ranges::all_of(folder, [](char letter) {
    return letter >= ' ' && letter <= '~' && letter != '"' && letter != '\\' && letter != '=';
  });
}

/// Whether the compiler may compute with a file's path. One header of halo's only keeps it, which shows in
/// the assembly.
bool asks_for_path(std::string_view text) {
  constexpr std::string_view keeps_paths = "/include/halo/lanes/abi.hpp\"";
  for (const std::string_view builtin : {"__builtin_FILE", "__builtin_source_location"}) {
    for (size_t at = 0; (at = text.find(builtin, at)) != std::string_view::npos; ++at) {
      const std::string_view after_marker = text.substr(text.rfind("\n# ", at) + 1);
      if (after_marker.substr(0, after_marker.find('\n')).find(keeps_paths) == std::string_view::npos)
        return true;
    }
  }
  return false;
}

/// __FILE__ stays as it is, and so ties its model to one folder.
std::string with_markers_in_any_folder(std::string_view text, std::string_view folder) {
  const std::string start = fmt::format(" \"{}", folder);
  std::string result;
  size_t copied = 0;
  for (size_t at = 0; (at = text.find(start, at)) != std::string_view::npos; at += start.size()) {
    const size_t digits = text.find_last_not_of("0123456789", at - 1), mark = digits - 1;
    if (digits == std::string_view::npos || digits == 0 || text.substr(mark, 2) != "# " ||
        (mark != 0 && text[mark - 1] != '\n'))
      continue;
    result.append(text.substr(copied, at - copied)).append(" \"").append(any_folder);
    copied = at + start.size();
  }
  return result.append(text.substr(copied));
}

}  // namespace

SharedAssembly::SharedAssembly(const std::filesystem::path& source, std::string_view identity)
    : folder_(absolute_without_dots(source).parent_path()) {
  if (asks_for_path(identity) || identity.find(any_folder) != std::string_view::npos) return;
  if (folder_ == "/" || !needs_no_escapes(folder_)) return;
  entry_ = cache_folder() / fmt::format("{}-{:016x}.assembly", source.stem().string(),
                                        checksum(view_of(with_markers_in_any_folder(identity, folder_))));
}

std::string SharedAssembly::flag() const {
  return entry_.empty() ? "" : fmt::format(" -fdebug-prefix-map={}={}", for_shell(folder_), any_folder);
}

std::optional<Assembly> SharedAssembly::find() const {
  if (entry_.empty() || !is_sound_entry(entry_)) return std::nullopt;
  const Bytes frame = read_file(entry_);
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > uint64_t{1} << 32) return std::nullopt;
  std::string all(size, '\0');
  if (ZSTD_decompress(all.data(), size, frame.data(), frame.size()) != size) return std::nullopt;
  const size_t first = all.find('\0'), second = all.find('\0', first + 1);
  return in_own_folder(
      {all.substr(0, first), all.substr(first + 1, second - first - 1), all.substr(second + 1)});
}

Assembly SharedAssembly::keep(Assembly compiled, const std::filesystem::path& scratch) const {
  if (entry_.empty()) return compiled;
  // A path may have got into the code itself, as with `when` on lanes, or in the name of a lambda.
  const auto can_move = [&](std::string code) {
    // g++ writes a long text in pieces.
    for (const char* seam : {"\"\n\t.ascii\t\"", "\"\n\t.string\t\""}) boost::replace_all(code, seam, "");
    return code.find(folder_) == std::string::npos && code.find('\0') == std::string::npos;
  };
  if (can_move(compiled.fast) && can_move(compiled.plain)) {
    const std::string all = compiled.fast + '\0' + compiled.plain + '\0' +
                            boost::replace_all_copy(compiled.warnings, folder_, any_folder);
    std::string frame(ZSTD_compressBound(all.size()), '\0');
    const size_t length =
        ZSTD_compress(frame.data(), frame.size(), all.data(), all.size(), ZSTD_CLEVEL_DEFAULT);
    HALO_CHECK(ZSTD_isError(length) == 0);
    write_file(scratch, view_of(frame).first(length));
    put_in_cache(scratch, entry_);
  }
  return in_own_folder(std::move(compiled));
}

Assembly SharedAssembly::in_own_folder(Assembly shared) const {
  for (std::string* text : {&shared.fast, &shared.plain, &shared.warnings})
    boost::replace_all(*text, any_folder, folder_);
  return shared;
}

}  // namespace halo
