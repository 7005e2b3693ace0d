// Gives a model's parameters the values that a user wrote.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "agents/model.hpp"
#include "base/error.hpp"

namespace halo {

/// The tables and images that parameters have been given. It must outlive the rules.
struct BoundDatasets {
  Datasets datasets;
  std::map<std::string, std::shared_ptr<detail::ImageData>> images;  ///< by parameter

  /// Makes each image fill the world. Throws BadInput if one has several layers along a flat axis.
  void place_images(const World& world) const;
};

struct UnknownParameter : BadInput {
  UnknownParameter(const std::string& text, std::string its_key) : BadInput(text), key(std::move(its_key)) {}
  std::string key;
};

/// Throws BadInput, naming the key, for a setting that is unknown, malformed or out of range.
BoundDatasets apply_settings(const Settings& settings, std::vector<detail::Parameter>& parameters,
                             const Datasets& datasets = {});

/// The parameter's value, written so that apply_settings reads back the same bits.
std::string value_text(const detail::Parameter& parameter);

/// Of the rows that a table has been given, as the model reads them. Nothing for any other parameter.
std::optional<uint64_t> checksum_of_rows(const detail::Parameter& table, const Datasets& datasets);

/// What the setting `text` gives the parameter: one value; a table's cells, row by row; or an image's shape,
/// and then its voxels. Throws BadInput, as `apply_settings` does.
std::vector<double> numbers_of(const detail::Parameter& parameter, const std::string& text,
                               const Datasets& datasets);

/// What the parameter accepts, such as "a whole number from 6 to 4092".
std::string allowed_text(const detail::Parameter& parameter);

/// The place of `word` in `words`. Its case may differ if that leaves no doubt.
std::optional<size_t> place_among(const std::vector<std::string>& words, std::string_view word);

/// The name in `known` that `word` is probably a slip for. Empty if none is near.
std::string nearest_name(std::string_view word, const std::vector<std::string>& known);

}  // namespace halo
