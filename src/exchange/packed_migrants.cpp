#include "exchange/packed_migrants.hpp"

#include "agents/compression/compressed_chunk.hpp"
#include "exchange/frame.hpp"

namespace halo {
namespace {

/// Fewer do not repay the code tables.
constexpr size_t fewest_rows = 256;
constexpr size_t most_bytes = max_chunk_bytes / 4;
constexpr uint32_t most_doublings_of_pause = 8;

CompressedChunk compress(const Model& model, uint32_t kind, ByteView rows) {
  const RowFormat format(model, kind);
  const size_t count = rows.size() / format.migrant_bytes;
  Array<Id> ids(count);
  Array<double> x(count), y(count), z(count);
  Bytes records(count * format.record_bytes);
  for (size_t index = 0; index < count; ++index) {
    const std::byte* const row = &rows[index * format.migrant_bytes];
    const Vec3 at = RowFormat::migrant_position(row);
    ids[index] = load<Id>(row), x[index] = at.x, y[index] = at.y, z[index] = at.z;
    copy_small(records.data() + index * format.record_bytes, row + RowFormat::record_at, format.record_bytes);
  }
  ChunkView chunk{model.domain.box(), std::vector<AgentColumns>(model.world.kinds.size())};
  chunk.kinds[kind] = {count, ids.data(), x.data(), y.data(), z.data(), records.data()};
  return compress_chunk(model.world, chunk);
}

}  // namespace

uint64_t MigrantPacker::pack(uint32_t kind, Bytes& rows, Bytes& out) {
  uint64_t spared = 0;
  const size_t row_bytes = RowFormat(model_, kind).migrant_bytes;
  const size_t most_rows = most_bytes / row_bytes;
  while (std::min(rows.size() / row_bytes, most_rows) >= fewest_rows) {
    if (const uint32_t pause = pause_; pause != 0) {
      pause_ = pause - 1;
      break;
    }
    const ByteView some = ByteView(rows).last(std::min(rows.size(), most_rows * row_bytes));
    const CompressedChunk chunk = compress(model_, kind, some);
    if (3 * chunk.bytes.size() > 2 * some.size()) {
      pause_ = 1U << std::min(failures_++, most_doublings_of_pause);
      break;
    }
    failures_ = 0;
    const size_t begin = begin_section(out);
    put(out, uint64_t{chunk.plain_bytes});
    out.append(chunk.bytes);
    end_section(out, begin, SectionType::packed_migrants, kind);
    spared += some.size() - chunk.bytes.size();
    rows.resize(rows.size() - some.size());
  }
  return spared;
}

Bytes unpack_migrants(const Model& model, uint32_t kind, ByteView section) {
  Reader in(section);
  const auto plain_bytes = in.get<uint64_t>();
  if (plain_bytes > max_chunk_bytes || in.left() > plain_bytes)
    throw Corrupt("packed migrants have a wrong length");
  const Bytes plain = decompress_chunk(Bytes(in.take(in.left())), plain_bytes);
  const AgentColumns agents = unpack(model.world, plain).kinds[kind];
  const RowFormat format(model, kind);
  Bytes rows(agents.count * format.migrant_bytes);
  for (size_t i = 0; i < agents.count; ++i) {
    format.write_migrant(&rows[i * format.migrant_bytes], agents.ids[i], agents.position(i),
                         agents.records + i * format.record_bytes);
  }
  return rows;
}

}  // namespace halo
