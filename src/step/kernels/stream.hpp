// StepKernels::stream. See search/kernels/vectors.hpp.
namespace halo::HWY_NAMESPACE {

#if HALO_VECTORS

inline void stream_lines(std::byte* to, const std::byte* from, size_t bytes) {
  for (const std::byte* const end = from + bytes; from != end; from += 64, to += 64) {
    for (size_t at = 0; at < 64; at += HWY_MAX_BYTES) {
      hn::Stream(hn::Load(Words(), reinterpret_cast<const uint32_t*>(from + at)), Words(),
                 reinterpret_cast<uint32_t*>(to + at));
    }
  }
}

#else

// With stores of 16 bytes, streaming made a step 14% slower.
inline constexpr std::nullptr_t stream_lines = nullptr;

#endif

}  // namespace halo::HWY_NAMESPACE
