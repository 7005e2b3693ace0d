#include "output/stamp.hpp"

#include <fmt/format.h>

#include <cstring>
#include <fstream>

#include "base/error.hpp"
#include "base/utf8.hpp"
#include "model/description.hpp"
#include "platform/real/files.hpp"

namespace halo {
namespace {

/// Rises with each release that stores something that the release before it would misread.
constexpr uint32_t present_format = 1;

}  // namespace

bool has_present_stamp(const std::filesystem::path& folder) {
  std::error_code unreadable;
  if (!std::filesystem::is_regular_file(folder / stamp_name, unreadable)) return false;
  std::ifstream stamp(folder / stamp_name);
  uint32_t format = 0;
  std::string program, version;
  if (!(stamp >> format >> program >> version) || program != "halo") return false;
  if (format <= present_format) return format == present_format;
  // Only a later release writes a later format, so each of the two is a check on the other.
  if (strverscmp(version.c_str(), this_release().version().c_str()) <= 0) return false;
  throw BadInput(
      fmt::format("{} was written by halo {}, and this is halo {}: use that release or a later one",
                  folder.string(), to_utf8(version), this_release().version()));
}

void write_stamp(const std::filesystem::path& folder) {
  replace_file(folder / stamp_name,
               view_of(fmt::format("{} halo {}\n", present_format, this_release().version())));
}

}  // namespace halo
