// g++ reads a model four times, and spends most of each pass on the headers. So the preprocessed text up to
// the end of halo's headers is precompiled, and kept in the cache. The compiler still gets the very same
// tokens. See journal/cheaper-model-builds.md.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace halo {

/// A preprocessed model, cut after the last of halo's headers that comes before any code of the user's.
struct HeadersAndRest {
  std::string headers;  ///< they name no file of the user's
  std::string rest;     ///< with the line markers of the whole
};
std::optional<HeadersAndRest> cut_after_headers(std::string_view text);

class PrecompiledHeaders {
 public:
  /// Precompiles nothing.
  PrecompiledHeaders() = default;
  /// `tools` tells this g++ and halo's plug-in from others. A command may have `own_flag`, which concerns
  /// only this model and changes nothing in how headers are read.
  PrecompiledHeaders(std::string tools, std::string own_flag)
      : tools_(std::move(tools)), own_flag_(std::move(own_flag)) {}

  /// As run_compiler with the arguments `TEXT STAGE`, and with the same output and messages. Headers are
  /// precompiled when one command meets them for the second time. It writes files beside `text`.
  std::string compile(const std::string& command, const std::filesystem::path& text, const std::string& stage,
                      const std::filesystem::path& source = {}) const;

 private:
  std::string tools_, own_flag_;
};

}  // namespace halo
