#include "model/description.hpp"

#include <zstd.h>

#include <halo/detail/plugin.hpp>

#include "base/release.hpp"

namespace halo {
namespace {

constexpr std::string_view magic = "halomodl";
constexpr size_t trailer_bytes = sizeof(uint64_t) + magic.size();
constexpr size_t most_plain_bytes = size_t{1} << 30;

[[noreturn]] void throw_damaged() { throw Corrupt("the model's description is damaged"); }

/// The compressed description, which has no bytes in a bare plug-in.
ByteView frame_in(ByteView model) {
  if (model.size() < trailer_bytes || !text_of(model).ends_with(magic)) return {};
  const ByteView rest = model.first(model.size() - trailer_bytes);
  const auto length = load<uint64_t>(rest.data() + rest.size());
  if (length == 0 || length > rest.size()) throw_damaged();
  return rest.last(length);
}

}  // namespace

stored::Release this_release() {
  stored::Release release;
  release.set_version(halo_version);
  release.set_abi(detail::abi_stamp);
  release.set_results(results_version);
  return release;
}

Bytes with_description(ByteView plugin, const stored::Description& description) {
  const std::string plain = description.SerializeAsString();
  std::string frame(ZSTD_compressBound(plain.size()), '\0');
  const size_t length = ZSTD_compress(frame.data(), frame.size(), plain.data(), plain.size(), 3);
  HALO_CHECK(ZSTD_isError(length) == 0);
  Bytes model(plugin_in(plugin));
  model.append(view_of(frame).first(length));
  put(model, uint64_t{length});
  model.append(view_of(magic));
  return model;
}

std::optional<stored::Description> description_in(ByteView model) {
  const ByteView frame = frame_in(model);
  if (frame.empty()) return std::nullopt;
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > most_plain_bytes) throw_damaged();
  std::string plain(size, '\0');
  stored::Description description;
  if (ZSTD_decompress(plain.data(), size, frame.data(), frame.size()) != size ||
      !description.ParseFromString(plain))
    throw_damaged();
  return description;
}

stored::Description description_of_run(ByteView model) {
  std::optional<stored::Description> description = description_in(model);
  if (!description || !description->has_schema()) {
    throw BadInput(
        "an earlier version of halo stored this run: give its folder, or its cluster's file, to `halo "
        "migrate`");
  }
  return std::move(*description);
}

Datasets datasets_in(ByteView model, Datasets others) {
  stored::Description description = description_in(model).value_or(stored::Description());
  for (stored::Dataset& dataset : *description.mutable_datasets())
    others.emplace(dataset.name(), std::make_shared<const std::string>(std::move(*dataset.mutable_frame())));
  return others;
}

ByteView plugin_in(ByteView model) {
  const ByteView frame = frame_in(model);
  return frame.empty() ? model : ByteView(model.data(), frame.data());
}

bool is_for_this_release(const stored::Description& description) {
  const stored::Release &then = description.release(), now = this_release();
  return then.version() == now.version() && then.abi() == now.abi() && then.results() == now.results();
}

}  // namespace halo
