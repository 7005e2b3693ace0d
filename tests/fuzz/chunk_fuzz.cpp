// Any bytes are either refused as a chunk, or can be cut in two without changing their digest.
#include "support/sample_state.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halo;
  static const ModelPtr model = sample::model();
  const World& world = model->world;
  // The input is laid over a sound chunk, so that the fuzzer gets past the first checks.
  static const Bytes sound = sample::chunk(world, {{2, 2, 2}, {5, 5, 5}}, 1, 1);
  Bytes bytes = sound;
  if (size > bytes.size()) bytes.resize(size, std::byte{});
  for (size_t at = 0; at < size; ++at) bytes[at] ^= std::byte{data[at]};
  try {
    const ChunkView chunk = unpack(world, bytes);
    Box lower = chunk.box, upper = chunk.box;
    lower.high.x = upper.low.x = 3.5;
    HALO_CHECK(sample::digest(world, {clip(world, chunk, lower), clip(world, chunk, upper)}) ==
               digest_of(world, chunk));
  } catch (const Corrupt&) {
  }
  return 0;
}
