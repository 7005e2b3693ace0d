// Any bytes are either refused as a compressed chunk, or give a chunk of the stated length. If that is a
// sound one, it can be compressed again without a change to its digest.
#include "agents/compression/compressed_chunk.hpp"
#include "support/family_state.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halo;
  static const World world = sample::family_world();
  static const CompressedChunk sound =
      compress_chunk(world, unpack(world, sample::family_chunk(world, 130, 1)));
  // The input is a list of changes to a sound chunk, so that the fuzzer gets past the first checks.
  Bytes bytes = sound.bytes;
  for (size_t at = 0; at + 3 <= size; at += 3)
    bytes[(data[at] << 8 | data[at + 1]) % bytes.size()] ^= std::byte{data[at + 2]};
  for (const Bytes& stored : {bytes, Bytes(std::as_bytes(std::span(data, size)))}) {
    try {
      const Bytes plain = decompress_chunk(stored, sound.plain_bytes);
      HALO_CHECK(plain.size() == sound.plain_bytes);
      const CompressedChunk again = compress_chunk(world, unpack(world, plain));
      HALO_CHECK(sample::digest(world, {decompress_chunk(again.bytes, again.plain_bytes)}) == again.digest);
    } catch (const Corrupt&) {
    }
  }
  return 0;
}
