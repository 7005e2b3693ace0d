// Any bytes are either refused as a parcel, or can be cut in two without changing their digest.
#include "support/sample_state.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halo;
  static const ModelPtr model = sample::model();
  const World& world = model->world;
  // The input is laid over a sound parcel, so that the fuzzer gets past the first checks.
  static const Bytes sound = sample::parcel(world, {{2, 2, 2}, {5, 5, 5}}, 1, 1);
  Bytes bytes = sound;
  if (size > bytes.size()) bytes.resize(size, std::byte{});
  for (size_t at = 0; at < size; ++at) bytes[at] ^= std::byte{data[at]};
  try {
    const ParcelView parcel = unpack(world, bytes);
    Box lower = parcel.box, upper = parcel.box;
    lower.high.x = upper.low.x = 3.5;
    HALO_CHECK(sample::digest(world, {clip(world, parcel, lower), clip(world, parcel, upper)}) ==
               digest_of(world, parcel));
  } catch (const Corrupt&) {
  }
  return 0;
}
