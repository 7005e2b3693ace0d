// Lossless differences between two tables of ghosts, which patch the older table in place.
//
// A row is an Id and then other fields, `row_bytes` in all, a multiple of eight. The sender keeps each
// ghost in its row from step to step, so that rows mostly differ a little or not at all. A row with a
// new id, or past the end of the old table, is sent whole. The new table may be shorter.
#pragma once

#include "base/bytes.hpp"

namespace halo {

/// Appends to `out` what turns `before` into `after`.
void encode_delta(size_t row_bytes, ByteView before, ByteView after, Bytes& out);

/// Takes exactly what encode_delta appended. Throws Corrupt, and then `rows` may hold anything.
void apply_delta(size_t row_bytes, ByteView delta, Bytes& rows);

}  // namespace halo
