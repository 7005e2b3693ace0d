// The boundary between a plug-in's code on lanes, which only computes, and the engine's src/lanes, which
// moves all data. A change here needs a new abi_version.
//
// The engine first runs a rule with symbols in place of numbers, and so learns which fields it touches. For
// each group of 16 agents it then loads those into cells, runs the rule, and stores what has changed.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "halo/detail/abi.hpp"
#include "halo/fields.hpp"

namespace halo::detail::lanes {

inline constexpr size_t width = group_slots;

/// A bit for each lane.
using Bits = uint32_t;
inline constexpr Bits all_lanes = (Bits{1} << width) - 1;

/// One number for each lane. Narrower numbers are widened to 32 bits, numbers of 64 bits take two cells, and
/// bools are Bits in the first word. While a rule is traced, each number's first cell holds a Symbol.
struct alignas(64) Cell {
  std::array<uint32_t, width> words;
};

struct Symbol {
  uint64_t name = 0;    ///< of the variable, which keeps it when it is assigned to
  uint32_t source = 0;  ///< the tracer's number for the field that it is a copy of, or 0
};

/// Where a rule calls `when` or `follow`.
struct Site {
  const char* file = "";
  uint32_t line = 0;

  static constexpr Site here(const char* file = __builtin_FILE(), uint32_t line = __builtin_LINE()) {
    return {file, line};
  }
};

// Where things are among the cells of a rule's agents, and of those at the end of a link. An Id is two
// numbers of 64 bits, and then a link word, which only a field of the rule's own agents has.
namespace own {
inline constexpr uint32_t position = 0, target = 6, dead = 12, has_messages = 13, id = 14;
inline constexpr uint32_t units = 19;  ///< four cells of the engine's own
inline constexpr uint32_t fields = 23;
}  // namespace own
namespace linked {
inline constexpr uint32_t is_there = 0, offset = 1, id = 7, fields = 12;
}

enum class Question : uint8_t {
  random_word,    ///< gives a uint32_t
  pair_sum,       ///< gives three doubles and an int64_t
  concentration,  ///< gives a double
  gradient,       ///< gives three doubles
};
enum class Action : uint8_t { observe, deposit };

/// Serves a rule for the lanes that are active and live. If it cannot, it takes them out of Frame::live.
class Group {
 public:
  /// The answer is valid until the next question.
  virtual const Cell* ask(Question question, uint32_t index) noexcept = 0;
  /// Gives a uint64_t, likewise.
  virtual const Cell* count_neighbours(Sought sought, std::optional<double> range) noexcept = 0;
  /// Both values are doubles.
  virtual void act(Action action, uint32_t index, const Cell* first, const Cell* second) noexcept = 0;
  /// The agents of `kind` at the ends of links. They are valid until the next call at the same Frame::depth.
  virtual const Cell* follow(const Cell& link_words, uint32_t kind, uint32_t line) noexcept = 0;

 protected:
  ~Group() = default;
};

/// The Group of a rule or a term that is being traced.
class Tracer : public Group {
 public:
  /// Notes an operation, and returns the variable that holds its result. Either operand may be null.
  virtual Symbol note(uint64_t operation, const Symbol* first, const Symbol* second) noexcept = 0;
  virtual Symbol copy(const Symbol& from) noexcept = 0;
  virtual void assign(Symbol& to, const Symbol& from) noexcept = 0;
  /// Runs the body of a `when`, as body(argument), or skips it.
  virtual void visit(const Symbol& condition, Site site, void (*body)(const void*) noexcept,
                     const void* argument) noexcept = 0;
  virtual void note_use_of_clock() noexcept = 0;
  /// An operation for `note`.
  static constexpr uint64_t seed_is_read = 255;

 protected:
  ~Tracer() = default;
};

/// What a thread's code on lanes is doing. The cells that it is given follow in memory, which tells the
/// compiler that writing a field does not change `active`.
struct alignas(64) Frame {
  Bits active = all_lanes;  ///< those that the enclosing `when`s let in
  Bits live = 0;            ///< the others are empty, or will be run again singly
  uint32_t depth = 0;       ///< of `when`s
  Group* group = nullptr;
  const Batch* batch = nullptr;
  // For the sampled check. A body is known by its line modulo 32, and has a bit in each of these two.
  uint32_t bodies_wanted = 0, bodies_entered = 0;
  std::array<Bits, 32> entered_by{};

  void note_entry(uint32_t line, Bits lanes) {
    if ((bodies_wanted >> line % 32 & 1) == 0) return;
    bodies_entered |= uint32_t{1} << line % 32;
    entered_by[line % 32] = lanes;
  }
  Cell* cells() { return reinterpret_cast<Cell*>(this + 1); }
};

/// The engine points this at a function that gives the calling thread's Frame.
using FrameSource = Frame* (*)() noexcept;

/// One template, compiled three times. Those for vectors are null on other processors.
template <class Function>
struct Forms {
  FrameSource* frame_source = nullptr;
  Function *traced = nullptr, *avx2 = nullptr, *avx512 = nullptr;
  const void* subject = nullptr;  ///< their first argument
  size_t cells = 0;               ///< that they are given

  Function* in(Simd simd) const {
    return simd == Simd::avx512 ? avx512 : simd == Simd::avx2 ? avx2 : nullptr;
  }
};

struct Rule : Forms<void(const void* model) noexcept> {
  void (*list_fields)(std::vector<Field>& fields) = nullptr;  ///< in the order of their cells
};

/// It takes 16 pairs at a time, whose cells are `stride` after those of the 16 before: both ids, then the
/// visible fields of `self` and from `other_fields` on those of `other`. It gives bad_term for a pair that it
/// cannot compute, which is then evaluated singly.
struct Term
    : Forms<void(const void* function, const PairBatch& batch, size_t stride, bool& has_bad_terms) noexcept> {
  static constexpr uint32_t self_id = 0, other_id = 5, self_fields = 10;
  uint32_t other_fields = 0;
};

}  // namespace halo::detail::lanes
