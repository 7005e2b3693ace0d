// The boundary between a model's plug-in and whoever runs it: the engine or the reference.
// Nothing here is for a model's author.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "halo/geometry.hpp"
#include "halo/id.hpp"
#include "halo/random.hpp"

namespace halo {

class Parameters;
struct World;

namespace detail {

/// Changes with any change to the headers that a plug-in and the engine share. Stored runs do not depend on
/// it.
inline constexpr uint32_t abi_version = 12;

/// The instructions that the engine's kernels may use. Every level gives the same bits. A model's code
/// is the same on every processor.
enum class Simd : uint8_t { scalar, avx2, avx512 };

/// A position, padded so that one vector instruction can subtract two.
struct alignas(32) Point {
  double x, y, z, unused;

  Vec3 vector() const { return {x, y, z}; }
};

/// What can be seen of some agents of one kind, as the step found them.
struct Crowd {
  const Id* ids = nullptr;
  const double *x = nullptr, *y = nullptr, *z = nullptr;
  const std::byte* visible = nullptr;  ///< Schema::visible_bytes for each
  size_t stride = 1;                   ///< from one agent's x, y or z to the next
  size_t count = 0;  ///< of those that may be guessed at; unless it is 0, the positions are Points
};

/// One neighbour of the agent that is being stepped.
struct Sighting {
  Vec3 offset;         ///< from the agent to the neighbour's nearest image
  uint32_t index = 0;  ///< in the crowd of the neighbour's kind
};

enum class Order : uint8_t { any, by_id };

/// All neighbours of one kind of the agent that is being stepped.
struct NeighbourList {
  std::span<const uint32_t> indices;  ///< in the crowd, and in `points`
  const Crowd* crowd = nullptr;
  const Point* points = nullptr;
  const Vec3* period = nullptr;  ///< may be null if no neighbour is beyond a periodic wall
};

/// Where in their crowds an agent's first four finds succeeded last time. Any values are safe.
using Guesses = std::array<uint16_t, 4>;

/// Pairs of agents for one term of a pair sum, and room for the results.
struct PairBatch {
  static constexpr size_t capacity = 256;  ///< so that a batch stays in the first-level cache
  size_t count = 0;
  Crowd selves, others;
  const uint32_t *self = nullptr, *other = nullptr;          ///< indices in the two crowds
  const double *dx = nullptr, *dy = nullptr, *dz = nullptr;  ///< from self to other
  double quanta_per_unit = 0;
  /// In quanta. `x` is bad_term if any component is not a number or is out of range.
  int32_t *x = nullptr, *y = nullptr, *z = nullptr;
};
inline constexpr int32_t bad_term = INT32_MIN;

/// An agent's pair sum, in quanta. `terms` is negative if one of them was bad.
struct alignas(32) ExactSum {
  int64_t x = 0, y = 0, z = 0, terms = 0;
};

inline constexpr size_t max_pair_sums = 8;

/// A message. World::agent_message_bytes() apart, each is followed by its fields. Agent messages are
/// delivered in the order of (from, sequence).
struct AgentMessage {
  Id to, from;
  Vec3 place;             ///< where the recipient is, or was last seen
  uint32_t sequence = 0;  ///< how many messages the sender had already sent in the step
  uint32_t type = 0;
};

/// Answers the questions of the agents in a Batch, and takes what they do to others.
/// `agent` is an index in the batch. All that is returned stays valid until that agent's rule ends.
class Host {
 public:
  /// The agents of `kind` nearer than `range`, which is at most the radius.
  virtual NeighbourList neighbours(size_t agent, uint32_t kind, double range, Order order) = 0;
  /// False unless an agent of `kind` with this id is a neighbour. `found.index` comes in as a guess.
  virtual bool find(size_t agent, uint32_t kind, Id id, Sighting& found) = 0;
  virtual const Crowd& crowd(uint32_t kind) = 0;
  /// One for each agent of the batch, and valid for all of it.
  virtual const ExactSum* pair_sums(uint32_t sum) = 0;
  /// The agent's agent messages, in order, World::agent_message_bytes() each.
  virtual std::span<const std::byte> inbox(size_t agent) = 0;
  /// The exact sum, rounded once.
  virtual double exact_total(std::span<const double> terms) = 0;

  virtual void send(const AgentMessage& agent_message, std::span<const std::byte> fields) = 0;
  /// `target` is where the child is to be, before the walls have acted.
  virtual void give_birth(size_t agent, uint32_t kind, Id child, Vec3 target, const void* record) = 0;

  // By reference: a copy would load at once what was just stored number by number, and that stalls.
  virtual double concentration(uint32_t grid, const Vec3& position) = 0;
  virtual Vec3 gradient(uint32_t grid, const Vec3& position) = 0;
  virtual void deposit(uint32_t grid, const Vec3& position, double amount, double uptake) = 0;
  virtual void observe(uint32_t observable, double value) = 0;

 protected:
  ~Host() = default;
};

/// Rules run on so many agents at a time, so that their inputs and outputs stay in the nearest cache.
inline constexpr size_t batch_agents = 256;
inline constexpr size_t records_read_ahead_bytes = 3072, guesses_read_ahead = 8;

/// What the rules of a batch have decided.
struct alignas(64) Outcomes {
  std::array<double, batch_agents> x, y, z;  ///< targets, before the walls act
  std::array<uint8_t, batch_agents> dead;    ///< 0 or 1
};

/// The agent of a batch whose rule is running. It is up to date even if that rule never returns.
struct Cursor {
  volatile uint32_t agent = 0;
};

/// Agents of one kind whose rule is to run. Nothing that the rules write is read through `host`.
struct Batch {
  Host* host = nullptr;
  uint32_t kind = 0;
  /// Many guesses lead into the kind's own crowd, and guesses_read_ahead more follow the batch's.
  /// It is only a hint.
  bool links_own_kind = false;
  size_t count = 0;
  uint64_t step = 0;  ///< the state that is read
  uint64_t key = 0;   ///< step_key(seed, step + salt + 1)
  uint64_t seed = 0;
  const double* readings = nullptr;  ///< for each of World::readings
  const uint64_t* met_in = nullptr;  ///< for each of World::conditions: the step in which it was first met
  const Id* ids = nullptr;
  const Point* points = nullptr;
  const RandomWords* random = nullptr;          ///< philox(id, key) of each, or null
  const uint8_t* has_agent_messages = nullptr;  ///< 0 for each agent whose inbox is empty

  std::byte* records = nullptr;  ///< changed in place
  /// Receives the new visible fields; their padding is left alone. Null if the plug-in says that none can
  /// look.
  std::byte* visible = nullptr;
  Outcomes* outcomes = nullptr;
  Cursor* cursor = nullptr;
  size_t drawers = 0;  ///< receives how many agents drew a random number

  Guesses* guesses = nullptr;            ///< one for each agent
  const Crowd* const* crowds = nullptr;  ///< for each kind, its crowd or an empty one; or null
  /// Two agents whose positions differ by less, squared, are neighbours, with no wall between.
  double plainly_near = 0;

  // These may start empty. They are filled from the host when needed.
  Crowd own_crowd;
  std::array<const ExactSum*, max_pair_sums> sums{};
};

/// Takes the agents of the first state as a model makes them.
class Nursery {
 public:
  virtual void add(uint32_t kind, Id id, Vec3 position, const void* record) = 0;

 protected:
  ~Nursery() = default;
};

/// One instance of a model. Call parameters, assign their values, then setup. The rest is then const,
/// and may be called from many threads. Rules throw whatever the model throws.
class Plugin {
 public:
  virtual ~Plugin() = default;
  virtual const char* name() const = 0;
  /// True if it was built so that a * b + c rounds once on this processor, and so not alike on all.
  virtual bool fuses_multiply_add() const = 0;
  /// True if it was built so that a double that goes to a float and back may come back unrounded.
  virtual bool skips_rounding() const = 0;
  virtual bool vectorises_loops() const = 0;
  /// Whether a rule can ask for neighbours of a kind, or find one.
  virtual bool looks_at(uint32_t kind) const = 0;
  virtual void parameters(Parameters& parameters) = 0;
  virtual void setup(World& world) = 0;
  /// `index` is below World::plots().count().
  virtual void populate(const World& world, uint64_t seed, uint64_t index, Nursery& nursery) const = 0;
  /// Fills one plot of one of World::additions, in the step that reads state `step` less the run's salt.
  virtual void add_agents(const World& world, uint32_t addition, uint64_t seed, uint64_t step, uint64_t index,
                          Nursery& nursery) const = 0;
  virtual void step(const World& world, Batch& batch, Simd simd) const = 0;
  /// Copies the visible fields of `count` records.
  virtual void show(uint32_t kind, const std::byte* records, size_t count, std::byte* visible) const = 0;
  /// Writes a record with every field at its default.
  virtual void make_default(uint32_t kind, std::byte* record) const = 0;
};

/// Asks for the `bytes` that begin `ahead` bytes after `at`, which may be past the end of an array.
[[gnu::always_inline]] inline void prefetch(const void* at, size_t ahead, size_t bytes = 1) {
  for (size_t line = 0; line < bytes; line += 64) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): a pointer may not point there
    __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(at) + ahead + line), 0, 3);
  }
}

// Runs `work`, and all that it calls, compiled for the given instructions. It is never given a model's code.
#if defined(__x86_64__)
template <class Work>
[[gnu::target("avx512f,avx512vl,avx512dq,avx512bw,bmi,bmi2"), gnu::flatten]] void with_avx512(
    const Work& work) {
  work();
}
template <class Work>
[[gnu::target("avx2,bmi,bmi2"), gnu::flatten]] void with_avx2(const Work& work) {
  work();
}
#endif

/// The highest level that this processor can run.
inline Simd widest_simd() {
#if defined(__x86_64__)
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2")) return Simd::scalar;
  const bool avx512 = __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512dq") &&
                      __builtin_cpu_supports("avx512bw");
  return avx512 ? Simd::avx512 : Simd::avx2;
#else
  return Simd::scalar;
#endif
}

template <class Work>
void with_simd([[maybe_unused]] Simd simd, const Work& work) {
#if defined(__x86_64__)
  if (simd == Simd::avx512) return with_avx512(work);
  if (simd == Simd::avx2) return with_avx2(work);
#endif
  work();
}

}  // namespace detail
}  // namespace halo
