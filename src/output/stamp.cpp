#include "output/stamp.hpp"

#include <fmt/format.h>

#include <cstring>
#include <fstream>

#include "base/error.hpp"
#include "base/release.hpp"
#include "base/utf8.hpp"
#include "platform/real/files.hpp"

namespace halo {
namespace {

/// 0 if the stamp is missing or damaged.
uint32_t format_of(const std::filesystem::path& folder) {
  std::error_code unreadable;
  if (!std::filesystem::is_regular_file(folder / stamp_name, unreadable)) return 0;
  std::ifstream stamp(folder / stamp_name);
  uint32_t format = 0;
  std::string program, version;
  if (!(stamp >> format >> program >> version) || program != "halo") return 0;
  if (format <= release_number()) return format;
  // Only a later release writes a later format, so each of the two is a check on the other.
  if (strverscmp(version.c_str(), halo_version) <= 0) return 0;
  throw BadInput(
      fmt::format("{} was written by halo {}, and this is halo {}: use that release or a later one",
                  folder.string(), to_utf8(version), halo_version));
}

}  // namespace

bool has_present_stamp(const std::filesystem::path& folder) { return format_of(folder) != 0; }

bool admits_earlier_release(const std::filesystem::path& folder) {
  return format_of(folder) < release_number();
}

void write_stamp(const std::filesystem::path& folder) {
  replace_file(folder / stamp_name, view_of(fmt::format("{} halo {}\n", release_number(), halo_version)));
}

}  // namespace halo
