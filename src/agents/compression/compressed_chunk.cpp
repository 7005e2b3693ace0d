#include "agents/compression/compressed_chunk.hpp"

#include "agents/chunk_layout.hpp"
#include "agents/compression/agent_words.hpp"
#include "agents/compression/lz4.hpp"

namespace halo {
namespace {

using namespace compression;
using namespace chunk_layout;

/// No LZ4 block begins with this, since it would have to copy from before its start.
constexpr uint8_t mark = 0;
constexpr uint32_t no_group = UINT32_MAX;
/// Coding by columns takes some 300 times the bytes of one agent, however few there are.
constexpr size_t widest_coded_bytes = size_t{64} << 10;

void put_ids(std::span<const Id> ids, Bytes& out) {
  put(out, static_cast<uint32_t>(ids.size()));
  out.append(std::as_bytes(ids));
}

void take_ids(Reader& in, Array<Id>& ids) {
  const ByteView bytes = in.take(in.get<uint32_t>(), sizeof(Id));
  if (!bytes.empty()) std::memcpy(ids.extend(bytes.size() / sizeof(Id)), bytes.data(), bytes.size());
}

void put_agents(const World& world, const Schema& schema, const AgentColumns& agents, IdNumbers& numbers,
                Bytes& out) {
  put(out, static_cast<uint32_t>(agents.count));
  if (agents.count == 0) return;
  const RowLayout layout = RowLayout::of(world, schema, agents);
  const size_t known = numbers.ids().size();
  const WordTable table = to_words(layout, schema, agents, numbers);
  const std::optional<GroupColumn> group = choose_group(layout, table, numbers.ids().size());
  layout.write(out);
  put_ids(std::span(numbers.ids()).subspan(known), out);
  put(out, group ? static_cast<uint32_t>(group->index) : no_group);
  compress(table, group, out);
}

/// Appends the columns that follow a kind's ids.
void take_agents(Reader& in, KindHeader kind, Array<Id>& ids, Bytes& out) {
  const RowLayout layout = RowLayout::read(in, kind.record_bytes);
  take_ids(in, ids);
  std::optional<GroupColumn> group;
  if (const auto column = in.get<uint32_t>(); column != no_group) group = GroupColumn{column, ids.size() + 1};
  if (group && group->index >= layout.columns()) throw Corrupt("a table lacks its group column");
  WordTable table(kind.count, layout.columns());
  decompress(in, group, table);
  from_words(layout, table, ids, out);
  pad_to_word(out);
}

/// A chunk without its agents still has all its headers.
void put_rest(const World& world, ChunkView chunk, Bytes& out) {
  std::ranges::fill(chunk.kinds, AgentColumns());
  const Bytes rest = pack(world, chunk);
  put(out, static_cast<uint32_t>(rest.size()));
  put(out, uint32_t{0});
  const size_t start = out.size();
  append_lz4_or_plain(rest, out);
  store(&out[start - sizeof(uint32_t)], static_cast<uint32_t>(out.size() - start));
}

Bytes take_rest(Reader& in, size_t most_bytes) {
  const auto plain_bytes = in.get<uint32_t>();
  if (plain_bytes > most_bytes) throw Corrupt("a compressed chunk is longer than it says");
  return from_lz4_or_plain(in.take(in.get<uint32_t>()), plain_bytes);
}

Bytes expand(Reader in, size_t plain_bytes) {
  Array<Id> ids;
  take_ids(in, ids);
  const size_t agents = ids.size();
  const Bytes rest_bytes = take_rest(in, plain_bytes);
  Reader rest(rest_bytes);
  const auto header = rest.get<Header>();
  Reader kinds(rest.take(header.kinds, sizeof(KindHeader)));
  rest.take(header.grid_parts, sizeof(GridHeader));

  Bytes out;
  out.reserve(plain_bytes);
  out.append(ByteView(rest_bytes).first(rest_bytes.size() - rest.left()));
  size_t first = 0;
  for (size_t index = 0; index < header.kinds; ++index) {
    const KindHeader kind{in.get<uint32_t>(), kinds.get<KindHeader>().record_bytes};
    store(&out[sizeof header + index * sizeof kind], kind);
    if (kind.count > agents - first || agent_bytes(kind.count, kind.record_bytes) > plain_bytes - out.size())
      throw Corrupt("a compressed chunk has more agents than it says");
    if (kind.count == 0) continue;
    out.append(std::as_bytes(std::span(ids).subspan(first, kind.count)));
    first += kind.count;
    take_agents(in, kind, ids, out);
  }
  out.append(rest.take(rest.left()));
  if (first != agents || in.left() != 0 || out.size() != plain_bytes)
    throw Corrupt("a compressed chunk has a wrong length");
  return out;
}

}  // namespace

CompressedChunk compress_chunk(const World& world, const ChunkView& chunk) {
  CompressedChunk result{{}, packed_bytes(world, chunk), chunk.box, chunk.agents(), digest_of(world, chunk)};
  Bytes& out = result.bytes;
  out.reserve(result.plain_bytes);
  for (size_t kind = 0; kind < chunk.kinds.size(); ++kind) {
    if (chunk.kinds[kind].count == 0 || world.kinds[kind].bytes <= widest_coded_bytes) continue;
    out = pack(world, chunk, std::move(out));
    out.trim();
    return result;
  }
  Array<Id> ids;
  ids.reserve(result.agents + result.agents / 4);
  for (const AgentColumns& agents : chunk.kinds) ids.append({agents.ids, agents.count});
  put(out, mark);
  put_ids(ids, out);
  put_rest(world, chunk, out);
  IdNumbers numbers(std::move(ids));
  for (size_t kind = 0; kind < chunk.kinds.size(); ++kind)
    put_agents(world, world.kinds[kind], chunk.kinds[kind], numbers, out);
  if (out.size() >= result.plain_bytes) out = pack(world, chunk, std::move(out));
  out.trim();
  return result;
}

Bytes decompress_chunk(Bytes stored, size_t plain_bytes) {
  if (stored.size() == plain_bytes) return stored;
  Reader in(stored);
  return in.get<uint8_t>() == mark ? expand(in, plain_bytes) : from_lz4_or_plain(stored, plain_bytes);
}

}  // namespace halo
