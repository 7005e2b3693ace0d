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

/// Where a record has numbers of one floating-point type.
template <class Real>
class Reals {
 public:
  void add(const detail::Field& field) {
    if (!runs_.empty() && runs_.back().offset + runs_.back().count * sizeof(Real) == field.offset) {
      runs_.back().count += field.count;
    } else {
      runs_.push_back({field.offset, field.count});
    }
  }

  bool any_nan(const std::byte* record) const {
    unsigned found = 0;
    for (const Run& run : runs_) {
      for (size_t index = 0; index < run.count; ++index) {
        found |= std::isnan(load<Real>(record + run.offset + index * sizeof(Real))) ? 1 : 0;
      }
    }
    return found != 0;
  }

  void make_nans_alike(std::byte* record) const {
    for (const Run& run : runs_) {
      for (size_t index = 0; index < run.count; ++index) {
        std::byte* at = record + run.offset + index * sizeof(Real);
        store(at, one_nan(load<Real>(at)));
      }
    }
  }

 private:
  struct Run {
    size_t offset, count;
  };
  std::vector<Run> runs_;
};

/// Hashes the records of one schema, in place unless they have padding or a NaN.
class RecordHasher {
 public:
  explicit RecordHasher(const Schema& schema) : mask_(schema.bytes, std::byte{}), plain_(schema.bytes) {
    for (const detail::Field& field : schema.fields) {
      std::fill_n(&mask_[field.offset], field.bytes, std::byte{0xff});
      if (field.scalar == Scalar::f32) floats_.add(field);
      if (field.scalar == Scalar::f64) doubles_.add(field);
    }
    padded_ = std::ranges::count(mask_, std::byte{}) != 0;
  }

  /// `head` is the hash of whatever tells this record from all others. It seeds each segment's hash.
  Digest hash_with(Digest head, const std::byte* record) {
    const bool has_nan = floats_.any_nan(record) || doubles_.any_nan(record);
    if (padded_ || has_nan) record = plain_copy(record, has_nan);
    Digest sum = head;
    for (size_t at = 0; at < mask_.size(); at += segment_bytes) {
      sum += hash(record + at, std::min(segment_bytes, mask_.size() - at), head.low + at);
    }
    return sum;
  }

 private:
  const std::byte* plain_copy(const std::byte* record, bool has_nan) {
    std::transform(mask_.begin(), mask_.end(), record, plain_.begin(), std::bit_and<>());
    if (has_nan) {
      floats_.make_nans_alike(plain_.data());
      doubles_.make_nans_alike(plain_.data());
    }
    return plain_.data();
  }

  Bytes mask_, plain_;
  bool padded_ = false;
  Reals<float> floats_;
  Reals<double> doubles_;
};

Digest digest_of_agents(const Schema& schema, uint32_t kind, const AgentColumns& agents) {
  struct Head {
    Id id;
    Vec3 position;
  };
  Digest sum;
  RecordHasher hasher(schema);
  for (size_t index = 0; index < agents.count; ++index) {
    const Head head{agents.ids[index], agents.position(index)};
    sum += hasher.hash_with(hash(&head, sizeof head, seed_of(Thing::agent, kind)),
                            agents.records + index * schema.bytes);
  }
  return sum;
}

Digest digest_of_agent_messages(const World& world, ByteView agent_messages) {
  Digest sum;
  std::vector<RecordHasher> hashers(world.messages.begin(), world.messages.end());
  const size_t agent_message_bytes = world.agent_message_bytes();
  for (size_t at = 0; at < agent_messages.size(); at += agent_message_bytes) {
    auto agent_message = load<AgentMessage>(&agent_messages[at]);
    agent_message.place = {};  // only says again where the recipient is
    sum += hashers[agent_message.type].hash_with(
        hash(&agent_message, sizeof agent_message, seed_of(Thing::agent_message, 0)),
        &agent_messages[at] + sizeof agent_message);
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
