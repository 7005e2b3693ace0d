// The operations on 16 lanes for one instruction set. targets.hpp has Highway include this once for each.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace halo::detail::lanes::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

template <class T>
using Tag = hn::ScalableTag<T>;
template <class T>
inline constexpr size_t in_vector = HWY_MAX_BYTES / sizeof(T);

/// `count` numbers: a vector, or two halves. With no array and no loop, compilers keep them in registers
/// early on.
template <class T, size_t count, bool is_split = (count > in_vector<T>)>
struct Numbers {
  hn::Vec<Tag<T>> vector;
};
template <class T, size_t count>
struct Numbers<T, count, true> {
  Numbers<T, count / 2> low, high;
};

template <Op op, class T, size_t count>
HWY_INLINE void compute(Numbers<T, count>& out, const Numbers<T, count>& a, const Numbers<T, count>& b,
                        int bits) {
  if constexpr (count > in_vector<T>) {
    compute<op>(out.low, a.low, b.low, bits);
    compute<op>(out.high, a.high, b.high, bits);
  } else {
    [[maybe_unused]] const auto x = a.vector, y = b.vector;
    if constexpr (op == Op::copy) out.vector = x;
    if constexpr (op == Op::add) out.vector = x + y;
    if constexpr (op == Op::subtract) out.vector = x - y;
    if constexpr (op == Op::multiply) out.vector = x * y;
    if constexpr (op == Op::divide) out.vector = x / y;
    // On x86 these two give their second operand if the first is not strictly beyond it.
    if constexpr (op == Op::smaller) out.vector = hn::Min(y, x);
    if constexpr (op == Op::larger) out.vector = hn::Max(y, x);
    if constexpr (op == Op::bit_and) out.vector = hn::And(x, y);
    if constexpr (op == Op::bit_or) out.vector = hn::Or(x, y);
    if constexpr (op == Op::bit_xor) out.vector = hn::Xor(x, y);
    if constexpr (op == Op::negate) out.vector = hn::Neg(x);
    if constexpr (op == Op::root) out.vector = hn::Sqrt(x);
    if constexpr (op == Op::magnitude) out.vector = hn::Abs(x);
    if constexpr (op == Op::with_sign_of) out.vector = hn::CopySignToAbs(x, y);
    if constexpr (op == Op::shift_left) out.vector = hn::ShiftLeftSame(x, bits);
    if constexpr (op == Op::shift_right) out.vector = hn::ShiftRightSame(x, bits);
  }
}

template <Op op, class T, size_t count>
HWY_INLINE Bits compare(const Numbers<T, count>& a, const Numbers<T, count>& b) {
  if constexpr (count > in_vector<T>) {
    return compare<op>(a.low, b.low) | compare<op>(a.high, b.high) << count / 2;
  } else {
    std::conditional_t<count == 16, uint16_t, uint8_t> bits = 0;
    auto* const bytes = reinterpret_cast<uint8_t*>(&bits);
    if constexpr (op == Op::less) hn::StoreMaskBits(Tag<T>(), a.vector < b.vector, bytes);
    if constexpr (op == Op::at_most) hn::StoreMaskBits(Tag<T>(), a.vector <= b.vector, bytes);
    if constexpr (op == Op::equal) hn::StoreMaskBits(Tag<T>(), a.vector == b.vector, bytes);
    return bits;
  }
}

/// Bit `first` of `which` is for the first of these numbers.
template <size_t first, class T, size_t count>
HWY_INLINE void blend(Numbers<T, count>& out, Bits which, const Numbers<T, count>& yes,
                      const Numbers<T, count>& no) {
  if constexpr (count > in_vector<T>) {
    blend<first>(out.low, which, yes.low, no.low);
    blend<first + count / 2>(out.high, which, yes.high, no.high);
  } else {
#if HWY_TARGET == HWY_AVX3
    const uint64_t bits = which >> first;
    out.vector = hn::IfThenElse(hn::LoadMaskBits(Tag<T>(), reinterpret_cast<const uint8_t*>(&bits)),
                                yes.vector, no.vector);
#else
    // One shift brings each lane's bit to its sign. LoadMaskBits takes six instructions, and g++ repeats
    // them.
    static constexpr auto shifts = [] {
      std::array<uint32_t, in_vector<uint32_t>> each{};
      for (size_t word = 0; word < each.size(); ++word) each[word] = 31 - first - word * 4 / sizeof(T);
      return each;
    }();
    constexpr hn::RebindToSigned<Tag<T>> with_sign;
    const auto signs = hn::Set(Tag<uint32_t>(), which) << hn::LoadU(Tag<uint32_t>(), shifts.data());
    out.vector = hn::BitCast(
        Tag<T>(), hn::IfNegativeThenElse(hn::BitCast(with_sign, signs), hn::BitCast(with_sign, yes.vector),
                                         hn::BitCast(with_sign, no.vector)));
#endif
  }
}

template <class T, size_t count>
HWY_INLINE void broadcast(Numbers<T, count>& out, T value) {
  if constexpr (count > in_vector<T>) {
    broadcast(out.low, value);
    broadcast(out.high, value);
  } else {
    out.vector = hn::Set(Tag<T>(), value);
  }
}

template <bool loads, class T, size_t count>
HWY_INLINE void transfer(Numbers<T, count>& numbers, auto* memory) {
  if constexpr (count > in_vector<T>) {
    transfer<loads>(numbers.low, memory);
    transfer<loads>(numbers.high, memory + count / 2);
  } else if constexpr (loads) {
    numbers.vector = hn::LoadU(Tag<T>(), memory);
  } else {
    hn::StoreU(numbers.vector, Tag<T>(), memory);
  }
}

/// A real number becomes an integer only if it is in range.
template <class To, class From, size_t count>
HWY_INLINE void change_type(Numbers<To, count>& out, const Numbers<From, count>& a) {
  constexpr Tag<To> to;
  if constexpr (count > in_vector<To> && count > in_vector<From>) {
    change_type(out.low, a.low);
    change_type(out.high, a.high);
  } else if constexpr (sizeof(To) > sizeof(From)) {
    out.low.vector = hn::PromoteTo(to, hn::LowerHalf(a.vector));
    out.high.vector = hn::PromoteTo(to, hn::UpperHalf(hn::Half<Tag<From>>(), a.vector));
  } else if constexpr (sizeof(To) < sizeof(From) && std::is_integral_v<From>) {
    out.vector = hn::ConcatEven(to, hn::BitCast(to, a.high.vector), hn::BitCast(to, a.low.vector));
  } else if constexpr (sizeof(To) < sizeof(From)) {
    constexpr hn::Half<Tag<To>> half;
    out.vector = hn::Combine(to, hn::DemoteTo(half, a.high.vector), hn::DemoteTo(half, a.low.vector));
  } else if constexpr (std::is_integral_v<To> && std::is_integral_v<From>) {
    out.vector = hn::BitCast(to, a.vector);
  } else {
    out.vector = hn::ConvertTo(to, a.vector);
  }
}

template <class T>
struct alignas(Cell) Holder {
  Numbers<T, width> all;
};
template <>
struct alignas(Cell) Holder<bool> {
  Bits all;
};

struct Vectors {
  template <class T>
  using Held = Holder<T>;

  /// An operation with one operand ignores `b`.
  template <Op op, class Out, class T>
  static void apply(Held<Out>& out, const Held<T>& a, const Held<T>& b, int count = 0) noexcept {
    if constexpr (std::is_same_v<T, bool>) {
      out.all = op == Op::bit_and ? a.all & b.all : op == Op::bit_or ? a.all | b.all : a.all ^ b.all;
    } else if constexpr (std::is_same_v<Out, bool>) {
      out.all = compare<op>(a.all, b.all);
    } else {
      compute<op>(out.all, a.all, b.all, count);
    }
  }
  template <class T>
  static void fill(Held<T>& out, T value) noexcept {
    if constexpr (std::is_same_v<T, bool>) {
      out.all = value ? all_lanes : 0;
    } else {
      broadcast(out.all, value);
    }
  }
  template <class To, class From>
  static void convert(Held<To>& out, const Held<From>& a) noexcept {
    change_type(out.all, a.all);
  }
  template <class T>
  static void select(Held<T>& out, const Held<bool>& which, const Held<T>& yes, const Held<T>& no) noexcept {
    if constexpr (std::is_same_v<T, bool>) {
      out.all = (which.all & yes.all) | (~which.all & no.all);
    } else {
      blend<0>(out.all, which.all, yes.all, no.all);
    }
  }
  template <class T>
  static void copy(Held<T>& out, const Held<T>& from) noexcept {
    if constexpr (std::is_same_v<T, bool>) {
      out.all = from.all;
    } else {
      compute<Op::copy>(out.all, from.all, from.all, 0);
    }
  }
  template <class T>
  static void load(Held<T>& out, const T* from) noexcept {
    transfer<true>(out.all, from);
  }
  template <class T>
  static void store(Held<T>&& numbers, T* to) noexcept {
    transfer<false>(numbers.all, to);
  }
  /// Changes only the active lanes.
  template <class T>
  static void assign(Held<T>& to, const Held<T>& from) noexcept {
    const Bits active = frame().active;
    __builtin_constant_p(active) && active == all_lanes ? copy(to, from) : select(to, {active}, from, to);
    frame().active = active;  // so that it stays known, even if the compiler cannot tell where `to` is
  }

  /// For long code that a rule calls in several places. Each copy would take seconds to compile.
  [[gnu::noinline, gnu::flatten]] static auto call_apart(const auto& work) { return work(); }

  template <class Work, class... Arguments>
  [[gnu::flatten]] static void run(Arguments... arguments) noexcept {
    Work::template run<Vectors>(arguments...);
  }
};

}  // namespace halo::detail::lanes::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
