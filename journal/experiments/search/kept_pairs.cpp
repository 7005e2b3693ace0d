// What would pair lists that are kept across steps save? See ../../search.md.
//
// One block of `spheres` in a closed box, which is the best case for lists: no ghosts, no arrivals, and
// everything in the cache. Only finding the candidates is timed. All ways must count the same neighbours.
//
//   g++ -O3 -std=c++20 -mavx2 -mbmi2 -Isrc -Iinclude journal/experiments/search/kept_pairs.cpp
//       build/src/libhalo_{step,base}.a -lhwy -lsleef
#include <immintrin.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <random>
#include <vector>

#include "step/cell_index.hpp"

using namespace halo;

constexpr double side = 20.8;
constexpr size_t agents = 10400;  // a block and its ghosts
const Window window{
    {side / 2, side / 2, side / 2}, {side / 2, side / 2, side / 2}, {1 / 0.0, 1 / 0.0, 1 / 0.0}};
const Kernels kernels = kernels_for(Simd::avx2);

struct Pairs {
  std::vector<uint32_t> a = std::vector<uint32_t>(1 << 21), b = a;
  size_t count = 0;
};

void search(CellIndex& index, std::span<const Point> points, double range, Pairs& out) {
  index.build(window, points, agents, CellIndex::cell_side(window, agents, range, kernels), kernels);
  Candidates room{out.a.data(), out.b.data()};
  kernels.search_within(index.view(range), index.members(), 0, SIZE_MAX, room);
  out.count = room.count;
}

class KeptList {
 public:
  explicit KeptList(double its_skin) : skin(its_skin) {
    for (size_t mask = 0; mask < 256; ++mask) {
      for (size_t lane = 8; lane-- > 0;)
        lanes_[mask] = mask >> lane & 1 ? lanes_[mask] << 8 | lane : lanes_[mask];
    }
  }

  // The agents' codes say both how far they have moved and which listed pairs are near now.
  void candidates(std::span<const Point> points, Pairs& out) {
    const Lattice::Axis axis{0, ticks, 0, 0, 0};
    kernels.locate({{axis, axis, axis}}, points, 0, cells_.data(), codes_.data());
    // As in LAMMPS, the list is made anew once any agent has moved half the skin.
    __m256i farthest = _mm256_setzero_si256();
    for (size_t i = 0; i < agents; i += 8)
      farthest = _mm256_max_epi32(farthest, squares(load(&codes_[i]), load(&then_[i])));
    if (builds == 0 || within(farthest, skin / 2 * ticks) != 255) {
      search(index_, points, 1 + skin, listed);
      then_ = codes_;
      ++builds;
    }
    size_t count = 0;
    for (size_t i = 0; i < listed.count; i += 8) {
      const uint32_t *a = &listed.a[i], *b = &listed.b[i];
      const size_t near = _bzhi_u32(within(squares(gather(a), gather(b)), ticks + 1.74),
                                    std::min<size_t>(listed.count - i, 8));
      const __m256i from = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(lanes_[near]));
      _mm256_storeu_si256((__m256i*)&out.a[count], _mm256_permutevar8x32_epi32(load(a), from));
      _mm256_storeu_si256((__m256i*)&out.b[count], _mm256_permutevar8x32_epi32(load(b), from));
      count += std::popcount(near);
    }
    out.count = count;
  }

  double skin, seconds = 0;
  size_t builds = 0;
  Pairs listed;

 private:
  static constexpr double ticks = 80;
  static __m256i load(const uint32_t* from) { return _mm256_loadu_si256((const __m256i*)from); }
  static __m256i squares(__m256i a, __m256i b) {
    const __m256i bytes = _mm256_abs_epi8(_mm256_sub_epi8(a, b));
    return _mm256_madd_epi16(_mm256_maddubs_epi16(bytes, bytes), _mm256_set1_epi16(1));
  }
  static uint32_t within(__m256i squares, double length) {
    return _mm256_movemask_ps((__m256)_mm256_cmpgt_epi32(_mm256_set1_epi32(length * length + 1), squares));
  }
  __m256i gather(const uint32_t* i) const {
    const uint32_t* c = codes_.data();
    return _mm256_setr_epi32(c[i[0]], c[i[1]], c[i[2]], c[i[3]], c[i[4]], c[i[5]], c[i[6]], c[i[7]]);
  }

  CellIndex index_;
  std::vector<uint32_t> cells_ = std::vector<uint32_t>(agents), codes_ = cells_, then_ = cells_;
  uint64_t lanes_[256] = {};
};

double timed(auto work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

size_t push(const Pairs& pairs, std::span<const Point> points, std::vector<Vec3>& moves) {
  moves.assign(agents, {});
  size_t neighbours = 0;
  for (size_t i = 0; i < pairs.count; ++i) {
    const Vec3 offset = points[pairs.b[i]].vector() - points[pairs.a[i]].vector();
    const double distance = length(offset);
    if (distance >= 1 || distance == 0) continue;
    ++neighbours;
    moves[pairs.a[i]] -= 0.1 * (1 - distance) / distance * offset;
    moves[pairs.b[i]] += 0.1 * (1 - distance) / distance * offset;
  }
  return neighbours;
}

int main() {
  std::mt19937_64 random(1);
  const auto uniform = [&](double low, double high) {
    return std::uniform_real_distribution(low, high)(random);
  };
  std::vector<Point> points(agents);
  for (Point& point : points) point = {uniform(0, side), uniform(0, side), uniform(0, side), 0};
  std::ranges::sort(points, {}, [](const Point& p) { return std::tuple(int(p.z / 2), int(p.y / 2), p.x); });

  std::vector<KeptList> lists{KeptList(0.2), KeptList(0.3), KeptList(0.4), KeptList(0.5)};
  CellIndex index;
  Pairs pairs;
  std::vector<Vec3> moves;
  double fresh_seconds = 0;
  constexpr int first = 100, steps = 100;
  for (int step = 0; step < first + steps; ++step) {
    if (step == first) fresh_seconds = 0;
    fresh_seconds += timed([&] { search(index, points, 1, pairs); });
    const size_t neighbours = push(pairs, points, moves);
    for (KeptList& list : lists) {
      if (step < first) break;
      list.seconds += timed([&] { list.candidates(points, pairs); });
      if (push(pairs, points, moves) != neighbours) std::printf("skin %.1f lost a pair\n", list.skin);
    }
    for (size_t i = 0; i < agents; ++i) {
      const auto moved = [&](double at, double by) {
        return std::clamp(at + by + uniform(-0.01, 0.01), 0.0, side);
      };
      points[i] = {moved(points[i].x, moves[i].x), moved(points[i].y, moves[i].y),
                   moved(points[i].z, moves[i].z), 0};
    }
  }
  std::printf("anew in every step: %.1f ns an agent\n", fresh_seconds * 1e9 / agents / steps);
  for (const KeptList& list : lists) {
    std::printf("skin %.1f: %.1f ns, %zu builds, %.1f pairs an agent\n", list.skin,
                list.seconds * 1e9 / agents / steps, list.builds, 1.0 * list.listed.count / agents);
  }
}
