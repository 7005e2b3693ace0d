// The files beside an export's --out that are named after it. The user has not named them, so an export
// replaces one only if its content shows that an earlier export wrote it.
#pragma once

#include <filesystem>
#include <set>
#include <vector>

namespace halo {

/// The formats whose exports have several files.
enum class FileFamily : uint8_t { none, csv, vtkhdf };

/// Call it before an export to `out` writes the files `written` beside it. Returns those of an earlier export
/// of another family, which must go with the file `out`. Throws BadInput if the export would replace a file
/// that no export wrote, or would leave one that passes for a part of it.
[[nodiscard]] std::vector<std::filesystem::path> check_files_beside(
    const std::filesystem::path& out, FileFamily family = FileFamily::none,
    const std::set<std::filesystem::path>& written = {});

/// For a file that would pass for a part of the export, and that the export does not replace.
[[noreturn]] void refuse_leftover(const std::filesystem::path& path);
/// For a file that the export would replace, and that is not as an export wrote it.
[[noreturn]] void refuse_to_replace(const std::filesystem::path& path);

}  // namespace halo
