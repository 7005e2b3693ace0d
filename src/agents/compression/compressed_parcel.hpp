// Parcels as saves store them: compressed by the schema of their agents, for any model.
//
// Each kind's agents become a table of words (agent_words.hpp), which is compressed column by column
// (word_table.hpp). Letters and voxels are left to LZ4. docs/parcel-compression.md gives every byte.
#pragma once

#include "agents/digest.hpp"
#include "agents/parcel.hpp"

namespace halo {

/// With all that a save must know of it.
struct CompressedParcel {
  Bytes bytes;  ///< the plain parcel, if compressing did not make it shorter
  size_t plain_bytes = 0;
  Box box;
  uint64_t agents = 0;
  Digest digest;
};

CompressedParcel compress_parcel(const World& world, const ParcelView& parcel);

/// Takes a plain parcel, a compressed one, or an LZ4 block. The result is the parcel that was compressed, but
/// for the padding in its records; it has yet to be checked by `unpack`. Throws Corrupt.
Bytes decompress_parcel(Bytes stored, size_t plain_bytes);

}  // namespace halo
