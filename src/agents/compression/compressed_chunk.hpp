// Chunks as saves store them: compressed by the schema of their agents, for any model.
//
// Each kind's agents become a table of words (agent_words.hpp), which is compressed column by column
// (word_table.hpp). Agent messages and voxels are left to LZ4. docs/chunk-compression.md gives every byte.
#pragma once

#include "agents/chunk.hpp"
#include "agents/digest.hpp"

namespace halo {

/// With all that a save must know of it.
struct CompressedChunk {
  Bytes bytes;  ///< the plain chunk, if compressing did not make it shorter
  size_t plain_bytes = 0;
  Box box;
  uint64_t agents = 0;
  Digest digest;
};

CompressedChunk compress_chunk(const World& world, const ChunkView& chunk);

/// Takes a plain chunk, a compressed one, or an LZ4 block. The result is the chunk that was compressed, but
/// for the padding in its records; it has yet to be checked by `unpack`. Throws Corrupt.
Bytes decompress_chunk(Bytes stored, size_t plain_bytes);

}  // namespace halo
