#include "agents/digest.hpp"

#include <fmt/format.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "agents/grid_rule.hpp"

namespace halo {
namespace {

using detail::Scalar;

/// Keeps an agent, an agent message and a voxel with the same bytes apart.
enum class Thing : uint64_t { agent = 1, agent_message, voxel, global };

/// XXH3 is quickest up to here, and gives the same bits at any length.
constexpr size_t segment_bytes = 240;

uint64_t seed_of(Thing thing, uint64_t index) { return static_cast<uint64_t>(thing) << 32 | index; }

Digest hash(const void* bytes, size_t count, uint64_t seed) {
  const XXH128_hash_t bits = XXH3_128bits_withSeed(bytes, count, seed);
  return {bits.high64, bits.low64};
}

template <class Real>
Real one_nan(Real value) {
  return std::isnan(value) ? std::numeric_limits<Real>::quiet_NaN() : value;
}

template <class Real>
void make_nans_alike(std::byte* numbers, size_t count) {
  for (std::byte* at = numbers; at != numbers + count * sizeof(Real); at += sizeof(Real))
    store(at, one_nan(load<Real>(at)));
}

/// Gives records of one schema the form that is hashed: with zeros for padding, and one NaN for all.
class PlainRecords {
 public:
  /// It has room for `count` at a time.
  PlainRecords(const Schema& schema, size_t count)
      : schema_(schema), stride_(round_up(schema.bytes, sizeof(Words))) {
    Bytes fields(stride_, std::byte{}), exponents(stride_, std::byte{});
    for (const detail::Field& field : schema.fields) {
      std::fill_n(&fields[field.offset], field.bytes, std::byte{0xff});
      if (field.scalar != Scalar::f32 && field.scalar != Scalar::f64) continue;
      if (field.offset % sizeof(int32_t) != 0) suspect_ = ~Words{};
      for (size_t at = field.offset; at < field.offset + field.bytes; at += field.bytes / field.count) {
        if (field.scalar == Scalar::f32) store(&exponents[at], std::numeric_limits<float>::infinity());
        if (field.scalar == Scalar::f64) store(&exponents[at], std::numeric_limits<double>::infinity());
      }
    }
    const bool is_padded = std::ranges::count(ByteView(fields).first(schema.bytes), std::byte{}) != 0;
    for (size_t at = 0; at < stride_; at += sizeof(Words)) {
      if (is_padded) fields_.push_back(load<Words>(&fields[at]));
      if (const auto bits = load<Words>(&exponents[at]); is_any(bits))
        exponents_.push_back({bits, bits | (bits == 0), at});
    }
    plain_.resize(count * stride_, std::byte{});
  }

  /// `source` begins with the record. The result is that, or else a copy at `place`.
  const std::byte* form_of(ByteView source, size_t place) {
    std::byte* const copy = plain_.data() + place * stride_;
    const std::byte* record = source.data();
    const auto take_copy = [&] {
      if (record != copy) std::copy_n(std::exchange(record, copy), schema_.bytes, copy);
    };
    if (source.size() < stride_) take_copy();
    Words not_finite = suspect_;
    for (const Exponents& some : exponents_)
      not_finite |= (load<Words>(record + some.at) & some.bits) == some.not_finite;
    for (size_t at = 0; const Words& fields : fields_) {
      store(copy + at, load<Words>(record + at) & fields);
      at += sizeof(Words);
    }
    if (!fields_.empty()) record = copy;
    if (!is_any(not_finite)) return record;
    take_copy();
    for (const detail::Field& field : schema_.fields) {
      if (field.scalar == Scalar::f32) make_nans_alike<float>(copy + field.offset, field.count);
      if (field.scalar == Scalar::f64) make_nans_alike<double>(copy + field.offset, field.count);
    }
    return copy;
  }

  /// `head` is the hash of whatever tells this record from all others. It seeds each segment's hash.
  Digest hash_with(Digest head, const std::byte* plain) const {
    Digest sum = head;
    for (size_t at = 0; at < schema_.bytes; at += segment_bytes)
      sum += hash(plain + at, std::min(segment_bytes, schema_.bytes - at), head.low + at);
    return sum;
  }

 private:
  using Words [[gnu::vector_size(16)]] = int32_t;
  /// Those of the 16 bytes from `at` on.
  struct Exponents {
    Words bits;
    Words not_finite;  ///< the same, but no word without an exponent can equal it
    size_t at;
  };

  static bool is_any(Words words) {
    const auto halves = std::bit_cast<std::array<uint64_t, 2>>(words);
    return (halves[0] | halves[1]) != 0;
  }

  const Schema& schema_;
  size_t stride_;
  Array<Words> fields_;  ///< their bits; empty if there is no padding
  Array<Exponents> exponents_;
  Words suspect_{};  ///< not 0 if the struct is packed, so that a word may hold parts of two exponents
  Bytes plain_;
};

/// Each pass takes a batch of agents, so that no hash waits for what was stored, or hashed, just before.
Digest digest_of_agents(const Schema& schema, uint32_t kind, const AgentColumns& agents) {
  struct Head {
    Id id;
    Vec3 position;
  };
  constexpr size_t most_in_batch = 16, most_batch_bytes = size_t{16} << 10;
  const size_t batch = std::min(most_in_batch, most_batch_bytes / (schema.bytes + 1) + 1);
  const ByteView records(agents.records, agents.count * schema.bytes);
  PlainRecords plain(schema, batch);
  std::array<Head, most_in_batch> heads;
  std::array<Digest, most_in_batch> hashes;
  std::array<const std::byte*, most_in_batch> plains{};
  Digest sum;
  for (size_t first = 0; first < agents.count; first += batch) {
    const size_t count = std::min(batch, agents.count - first);
    for (size_t at = 0; at < count; ++at) {
      heads[at] = {agents.ids[first + at], agents.position(first + at)};
      plains[at] = plain.form_of(records.subspan((first + at) * schema.bytes), at);
    }
    for (size_t at = 0; at < count; ++at)
      hashes[at] = hash(&heads[at], sizeof(Head), seed_of(Thing::agent, kind));
    for (size_t at = 0; at < count; ++at) {
      detail::prefetch(agents.records, (first + batch + at) * schema.bytes,
                       std::min<size_t>(schema.bytes, 512));
      sum += plain.hash_with(hashes[at], plains[at]);
    }
  }
  return sum;
}

Digest digest_of_agent_messages(const World& world, ByteView agent_messages) {
  Digest sum;
  std::vector<PlainRecords> types;
  for (const Schema& schema : world.messages) types.emplace_back(schema, 1);
  const size_t agent_message_bytes = world.agent_message_bytes();
  for (size_t at = 0; at < agent_messages.size(); at += agent_message_bytes) {
    auto agent_message = load<AgentMessage>(&agent_messages[at]);
    agent_message.place = {};  // only says again where the recipient is
    PlainRecords& plain = types[agent_message.type];
    const std::byte* const fields = plain.form_of(agent_messages.subspan(at + sizeof agent_message), 0);
    sum +=
        plain.hash_with(hash(&agent_message, sizeof agent_message, seed_of(Thing::agent_message, 0)), fields);
  }
  return sum;
}

Digest digest_of_voxels(const GridPart& part) {
  struct Hashed {
    Voxel voxel;
    int32_t unused;
    double value;
  };
  Digest sum;
  const double* value = part.values;
  for_each_voxel(part.range, [&](Voxel voxel) {
    const Hashed hashed{voxel, 0, one_nan(*value++)};
    sum += hash(&hashed, sizeof hashed, seed_of(Thing::voxel, part.grid));
  });
  return sum;
}

}  // namespace

std::string Digest::hex() const { return fmt::format("{:016x}{:016x}", high, low); }

[[gnu::flatten]] Digest digest_of(const World& world, const ChunkView& chunk) {
  Digest sum;
  for (uint32_t kind = 0; kind < chunk.kinds.size(); ++kind) {
    if (chunk.kinds[kind].count != 0) sum += digest_of_agents(world.kinds[kind], kind, chunk.kinds[kind]);
  }
  if (!chunk.agent_messages.empty()) sum += digest_of_agent_messages(world, chunk.agent_messages);
  for (const GridPart& part : chunk.grids) sum += digest_of_voxels(part);
  for (GlobalValue global : chunk.globals) {
    global.value = one_nan(global.value);
    sum += hash(&global, sizeof global, seed_of(Thing::global, 0));
  }
  return sum;
}

}  // namespace halo
