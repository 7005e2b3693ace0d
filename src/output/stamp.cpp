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

/// Rises with each release that stores something that the release before it would misread, or go on with.
constexpr uint32_t present_format = 2;

/// 0 if the stamp is missing or damaged.
uint32_t format_of(const std::filesystem::path& folder) {
  std::error_code unreadable;
  if (!std::filesystem::is_regular_file(folder / stamp_name, unreadable)) return 0;
  std::ifstream stamp(folder / stamp_name);
  uint32_t format = 0;
  std::string program, version;
  if (!(stamp >> format >> program >> version) || program != "halo") return 0;
  if (format <= present_format) return format;
  // Only a later release writes a later format, so each of the two is a check on the other.
  if (strverscmp(version.c_str(), this_release().version().c_str()) <= 0) return 0;
  throw BadInput(
      fmt::format("{} was written by halo {}, and this is halo {}: use that release or a later one",
                  folder.string(), to_utf8(version), this_release().version()));
}

}  // namespace

bool has_present_stamp(const std::filesystem::path& folder) { return format_of(folder) != 0; }

bool admits_earlier_release(const std::filesystem::path& folder) {
  return format_of(folder) < present_format;
}

void write_stamp(const std::filesystem::path& folder) {
  replace_file(folder / stamp_name,
               view_of(fmt::format("{} halo {}\n", present_format, this_release().version())));
}

}  // namespace halo
