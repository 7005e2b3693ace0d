// Steps cortex's segments in three orders, which give the same bits, on all cores. See ../../fused-step.md.
//
//   halo run cortex --seed 77 --set scale=0.25 --steps 704 --dir run
//   halo export run --format csv --kinds Segment --out segments.csv
//   g++ -std=c++20 -O3 -mavx2 -ffp-contract=off -fno-math-errno -pthread tiles.cpp -o tiles
//   ./tiles segments.csv SIDE THREADS COLUMNS REACH OTHER      as in: ./tiles segments.csv 246 32 3 10 0
//
// Each thread has three copies of the tissue, in the engine's columns. A tile is a page of 256 segments. The
// tissue is cut into COLUMNS by COLUMNS upright columns, which are swept from the bottom. A tile may take its
// second step once all tiles within REACH have taken their first. OTHER is how many plain instructions stand for
// the rest of an update. Nothing is born, and pairs are never listed again: all of that would favour `passes`.
#include <immintrin.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <barrier>
#include <chrono>
#include <cmath>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <map>
#include <numeric>
#include <span>
#include <sstream>
#include <thread>
#include <unordered_map>
#include <utility>
#include <vector>

constexpr uint32_t page = 256, block_pages = 52, none = ~0U;
constexpr float unit = 0x1p-16F;
using F = float __attribute__((vector_size(32)));
using I = int32_t __attribute__((vector_size(32)));

struct alignas(16) Position { int32_t x, y, z, marks; };
struct alignas(16) Row { uint32_t neuron[4]; float shaft[3], diameter, supply, trophic, tips, padding; };
struct alignas(64) Hot { F length[2], strain[2], receptors[6][2], bound[6][2], spines[6][2]; };
struct alignas(64) Links { uint32_t slots[3][16]; };
struct Pair { uint32_t a, b; };
struct Term { int32_t x, y, z, slot; };
struct Segment { std::array<double, 3> at; Row row; float hot[20]; std::string id, links[3]; };

std::vector<Segment> read_segments(const char* path) {
  std::ifstream in(path);
  std::map<std::string, size_t> column;
  std::vector<Segment> all;
  for (std::string line; std::getline(in, line);) {
    std::vector<std::string> cells;
    std::istringstream row(line);
    for (std::string cell; std::getline(row, cell, ',');) cells.push_back(cell);
    if (column.empty()) {
      for (size_t i = 0; i < cells.size(); ++i) column[cells[i]] = i;
      continue;
    }
    const auto number = [&](const char* name, size_t on = 0) { return strtof(cells[column.at(name) + on].c_str(), nullptr); };
    Segment& one = all.emplace_back(Segment{{number("x"), number("y"), number("z")},
        {{}, {number("shaft.x"), number("shaft.y"), number("shaft.z")}, number("diameter"), number("supply"), number("trophic"), number("tips")},
        {number("length"), number("strain")}, cells[column.at("id")]});
    for (size_t i = 0; i < 18; ++i) one.hot[2 + i] = number("receptors.0", i) + 1e-6F;
    for (size_t i = 0; i < 3; ++i) one.links[i] = cells[column.at("parent") + i];
  }
  return all;
}

/// What all copies share until each has its own.
struct Plan {
  std::vector<Segment> segments;
  uint32_t pages = 0;
  std::vector<Links> links;
  std::vector<Pair> pairs;             ///< by the first of their two pages
  std::vector<uint32_t> pair_starts;   ///< for each page
  std::vector<uint32_t> twice;         ///< twice the page, plus 1 for its second step
};

void cut_into_pages(std::span<Segment> some) {
  if (some.size() <= page) return void(std::ranges::sort(some, {}, [](const Segment& one) { return one.at[2]; }));
  std::array<double, 3> size;
  for (size_t axis = 0; axis < 3; ++axis) {
    const auto [low, high] = std::ranges::minmax_element(some, {}, [=](const Segment& one) { return one.at[axis]; });
    size[axis] = high->at[axis] - low->at[axis];
  }
  const size_t axis = std::ranges::max_element(size) - size.begin(), half = some.size() / page / 2 * page;
  std::ranges::sort(some, {}, [=](const Segment& one) { return one.at[axis]; });
  cut_into_pages(some.first(half)), cut_into_pages(some.subspan(half));
}

void for_each_pair(const std::vector<Segment>& all, double side, double range, const auto& visit) {
  const int across = side / range;
  const auto cell = [&](const Segment& one, int x, int y, int z) {
    const auto along = [&](double at, int on) { return (int(at / side * across) + on + across) % across; };
    return (int64_t(one.at[2] / range) + z) * across * across + along(one.at[1], y) * across + along(one.at[0], x);
  };
  std::unordered_map<int64_t, std::vector<uint32_t>> cells;
  for (uint32_t a = 0; a < all.size(); ++a) cells[cell(all[a], 0, 0, 0)].push_back(a);
  for (uint32_t a = 0; a < all.size(); ++a) {
    for (int near = 0; near < 27; ++near) {
      const auto found = cells.find(cell(all[a], near % 3 - 1, near / 3 % 3 - 1, near / 9 - 1));
      if (found == cells.end()) continue;
      for (const uint32_t b : found->second) {
        if (b <= a) continue;
        const auto apart = [&](int axis) { const double d = std::abs(all[a].at[axis] - all[b].at[axis]); return axis < 2 ? std::min(d, side - d) : d; };
        const double distance = std::sqrt(apart(0) * apart(0) + apart(1) * apart(1) + apart(2) * apart(2));
        if (distance < range) visit(a, b, distance);
      }
    }
  }
}

Plan make_plan(std::vector<Segment> all, double side, int columns, double reach) {
  all.resize(all.size() / page * page);
  const auto key = [&](const Segment& one) {
    const int y = one.at[1] / side * columns, x = one.at[0] / side * columns;
    return std::pair(y * columns + x, one.at[2]);
  };
  std::ranges::sort(all, {}, key);
  // A layer of a column is about one tile thick.
  const size_t layer = std::max(1.0, std::round(std::pow(side / columns / 26, 2))) * page;
  for (size_t first = 0; first < all.size(); first += layer)
    cut_into_pages(std::span(all).subspan(first, std::min(layer, all.size() - first)));

  Plan plan{.pages = uint32_t(all.size() / page), .links = std::vector<Links>(all.size() / 16)};
  std::vector<uint32_t> last_needed(plan.pages);
  std::iota(last_needed.begin(), last_needed.end(), 0);
  const auto tie = [&](uint32_t a, uint32_t b) {
    uint32_t& last = last_needed[std::min(a, b) / page];
    last = std::max(last, std::max(a, b) / page);
  };
  std::unordered_map<std::string, uint32_t> slots;
  for (uint32_t slot = 0; slot < all.size(); ++slot) slots[all[slot].id] = slot;
  for (uint32_t slot = 0; slot < all.size(); ++slot) {
    for (size_t link = 0; link < 3; ++link) {
      const auto found = slots.find(all[slot].links[link]);
      plan.links[slot / 16].slots[link][slot % 16] = found == slots.end() ? none : found->second;
      if (found != slots.end()) tie(slot, found->second);
    }
  }
  for_each_pair(all, side, 2.4, [&](uint32_t a, uint32_t b, double distance) {
    if (distance < (all[a].row.diameter + all[b].row.diameter) / 2 + 0.9) plan.pairs.push_back({a, b}), tie(a, b);
  });
  if (reach > 0) for_each_pair(all, side, reach, [&](uint32_t a, uint32_t b, double) { tie(a, b); });
  for (uint32_t p = 0; p <= plan.pages; ++p)
    plan.pair_starts.push_back(std::ranges::lower_bound(plan.pairs, p * page, {}, &Pair::a) - plan.pairs.begin());

  size_t soon = 0;
  std::vector<size_t> first_turn(plan.pages);
  for (uint32_t p = 0; p < plan.pages; ++p) {
    first_turn[p] = plan.twice.size();
    plan.twice.push_back(2 * p);
    for (uint32_t q = 0; q <= p; ++q) {
      if (last_needed[q] != p) continue;
      soon += plan.twice.size() - first_turn[q] <= 32;
      plan.twice.push_back(2 * q + 1);
    }
  }
  std::printf("%.2f pairs, %.0f%% second steps within 32 tiles:", 1.0 * plan.pairs.size() / all.size(), 100.0 * soon / plan.pages);
  plan.segments = std::move(all);
  return plan;
}

template <class T>
T* huge(size_t count) {
  constexpr size_t huge_page = 2 << 20;
  const size_t bytes = (count * sizeof(T) / huge_page + 2) * huge_page;
  char* const start = static_cast<char*>(aligned_alloc(huge_page, bytes));
  madvise(start, bytes, MADV_HUGEPAGE);
  std::memset(start, 0, bytes);
  static thread_local size_t turn = 0;
  return reinterpret_cast<T*>(start + ++turn % 16 * 4416);  // so that columns share no sets of the cache
}

[[gnu::always_inline]] inline void ask(const void* at, size_t bytes) {
  for (size_t line = 0; line < bytes; line += 64) __builtin_prefetch(static_cast<const char*>(at) + line);
}
[[gnu::always_inline]] inline std::array<F, 4> transposed(F a, F b, F c, F d) {
  const F ab = _mm256_unpacklo_ps(a, b), cd = _mm256_unpacklo_ps(c, d), ba = _mm256_unpackhi_ps(a, b), dc = _mm256_unpackhi_ps(c, d);
  return {_mm256_shuffle_ps(ab, cd, 0x44), _mm256_shuffle_ps(ab, cd, 0xee), _mm256_shuffle_ps(ba, dc, 0x44), _mm256_shuffle_ps(ba, dc, 0xee)};
}
/// Four words of each of eight rows.
[[gnu::always_inline]] inline std::array<F, 4> load_quads(const auto& row) {
  const auto two = [&](int i) -> F { return _mm256_loadu2_m128((const float*)row(i + 4), (const float*)row(i)); };
  return transposed(two(0), two(1), two(2), two(3));
}
[[gnu::always_inline]] inline void store_quads(const auto& row, F a, F b, F c, F d) {
  const auto rows = transposed(a, b, c, d);
  for (int i = 0; i < 4; ++i) _mm256_storeu2_m128((float*)row(i + 4), (float*)row(i), rows[i]);
}

class Tissue {
 public:
  Tissue(const Plan& plan, double side, int other) : plan_(plan), period_(side / unit), other_(other) {
    const size_t count = plan.segments.size();
    for (int i : {0, 1}) positions_[i] = huge<Position>(count), rows_[i] = huge<Row>(count), terms_[i].resize(plan.pages);
    hot_ = huge<Hot>(count / 16);
    std::ranges::copy(plan.links, links_ = huge<Links>(count / 16));
    std::ranges::copy(plan.pairs, pairs_ = huge<Pair>(plan.pairs.size()));
    for (size_t slot = 0; slot < count; ++slot) {
      const Segment& one = plan.segments[slot];
      positions_[0][slot] = {int(one.at[0] / unit), int(one.at[1] / unit), int(one.at[2] / unit)};
      rows_[0][slot] = one.row;
      for (size_t word = 0; word < 20; ++word) reinterpret_cast<float*>(hot_ + slot / 16)[16 * word + slot % 16] = one.hot[word];
    }
    // A pair is added before the second step of whichever of its tiles comes first.
    std::vector<uint32_t> turn(plan.pages);
    for (uint32_t at = 0; at < plan.twice.size(); ++at) turn[plan.twice[at] / 2] = at;
    const auto owner = [&](Pair pair) { return turn[pair.a / page] < turn[pair.b / page] ? pair.a / page : pair.b / page; };
    const std::span second(second_pairs_ = huge<Pair>(plan.pairs.size()), plan.pairs.size());
    std::ranges::copy(plan.pairs, second.begin());
    std::ranges::stable_sort(second, {}, owner);
    for (uint32_t p = 0; p <= plan.pages; ++p) second_starts_.push_back(std::ranges::lower_bound(second, p, {}, owner) - second.begin());
  }

  // Each of these takes two steps.
  void passes() {
    for (int now : {0, 1}) {
      for (uint32_t first = 0; first < plan_.pages; first += block_pages) {
        const uint32_t end = std::min(first + block_pages, plan_.pages);
        for (size_t slot = first * page; slot < end * page; slot += 4) (void)*(volatile int*)&positions_[now][slot];
        for (uint32_t p = first; p < end; p += 4) add_pairs(now, {pairs_ + plan_.pair_starts[p], pairs_ + plan_.pair_starts[std::min(p + 4, end)]});
        for (uint32_t p = first; p < end; ++p) step(now, p, p + 1, true);
      }
      flush();
    }
  }
  void fused() {
    for (int now : {0, 1}) {
      for (uint32_t p = 0; p < plan_.pages; ++p) {
        if (p + 1 < plan_.pages) ask_for_partners(now, p + 1, pairs_of(p + 1, false));
        add_pairs(now, pairs_of(p, false));
        step(now, p, p + 1, true);
      }
      flush();
    }
  }
  /// A first step's tile is soon read, and a second step's overwrites what is cached, so neither is streamed.
  void twice() {
    for (size_t at = 0; at < plan_.twice.size(); ++at) {
      const uint32_t p = plan_.twice[at] / 2, now = plan_.twice[at] % 2, next = plan_.twice[std::min(at + 1, plan_.twice.size() - 1)];
      ask_for_partners(next % 2, next / 2, pairs_of(next / 2, next % 2));
      add_pairs(now, pairs_of(p, now));
      step(now, p, next / 2, false, next % 2);
    }
  }

  uint64_t checksum() const {
    uint64_t sum = 0;
    const auto add = [&](const void* at, size_t bytes) { sum = sum * 31 + std::hash<std::string_view>()({(const char*)at, bytes}); };
    add(positions_[0], plan_.pages * page * sizeof(Position)), add(rows_[0], plan_.pages * page * sizeof(Row));
    add(hot_, plan_.pages * page / 16 * sizeof(Hot));
    return sum;
  }

 private:
  struct Near { Pair pair; float x, y, z, distance; };
  struct alignas(64) Buffer { Row rows[page]; Position positions[page]; };

  std::span<const Pair> pairs_of(uint32_t p, bool second) const {
    const auto& starts = second ? second_starts_ : plan_.pair_starts;
    return {(second ? second_pairs_ : pairs_) + starts[p], starts[p + 1] - starts[p]};
  }
  void ask_for_partners(int now, uint32_t p, std::span<const Pair> pairs) const {
    for (const Pair pair : pairs) {
      const uint32_t other = pair.a / page == p ? pair.b : pair.a;
      if (other / page != p) ask(positions_[now] + other, 1), ask(&rows_[now][other].diameter, 1);
    }
  }
  F nearest(I apart) const {
    apart -= period_ & (apart > period_ / 2), apart += period_ & (apart < -period_ / 2);
    return __builtin_convertvector(apart, F) * unit;
  }

  void add_pairs(int now, std::span<const Pair> pairs) {
    near_.resize(pairs.size() + 8);
    size_t count = 0;
    for (size_t first = 0; first < pairs.size(); first += 8) {
      const auto pair = [&](int i) { return pairs[std::min(first + i, pairs.size() - 1)]; };
      const auto from = load_quads([&](int i) { return positions_[now] + pair(i).a; }), to = load_quads([&](int i) { return positions_[now] + pair(i).b; });
      const F x = nearest((I)to[0] - (I)from[0]), y = nearest((I)to[1] - (I)from[1]), z = __builtin_convertvector((I)to[2] - (I)from[2], F) * unit;
      const F distance = _mm256_sqrt_ps(x * x + y * y + z * z);
      const I is_near = distance < __builtin_convertvector((I)from[3] + (I)to[3], F) * (1.0F / 32);
      for (size_t i = 0; i < 8 && first + i < pairs.size(); ++i) near_[count] = {pair(i), x[i], y[i], z[i], distance[i]}, count -= is_near[i];
    }
    for (const Near& one : std::span(near_).first(count)) ask(&rows_[now][one.pair.a].diameter, 1), ask(&rows_[now][one.pair.b].diameter, 1);
    for (const auto& [pair, x, y, z, distance] : std::span(near_).first(count)) {
      const auto [a, b] = pair;
      const float push = 0x1p20F * 0.2F * std::min(distance - (rows_[now][a].diameter + rows_[now][b].diameter) / 2 - 0.5F, 0.0F) / (distance + 1e-3F);
      const Term term{int(push * x), int(push * y), int(push * z), int(a % page)};
      list_of(now, a / page).push_back(term);
      list_of(now, b / page).push_back({-term.x, -term.y, -term.z, int(b % page)});
    }
  }
  /// The list that was freed last is taken first, so it is likely to be cached.
  std::vector<Term>& list_of(int now, uint32_t p) {
    std::vector<Term>& list = terms_[now][p];
    if (list.capacity() == 0 && !spare_.empty()) list = std::move(spare_.back()), spare_.pop_back();
    return list;
  }

  void stream_some(size_t lines) {
    for (const size_t end = std::min(streamed_ + 64 * lines, sizeof(Buffer)); streamed_ < end; streamed_ += 32) {
      char* const to = streamed_ < sizeof(Buffer::rows) ? (char*)stream_rows_ + streamed_ : (char*)stream_positions_ + streamed_ - sizeof(Buffer::rows);
      _mm256_stream_ps((float*)to, _mm256_load_ps((float*)((char*)&buffers_[turn_ ^ 1] + streamed_)));
    }
  }
  void flush() { stream_some(page), _mm_sfence(); }

  void step(int now, uint32_t p, uint32_t ahead, bool streams) { step(now, p, ahead, streams, now); }
  [[gnu::noinline]] void step(int now, uint32_t p, uint32_t ahead, bool streams, int ahead_now) {
    alignas(32) Term sums[page] = {};
    for (const Term term : terms_[now][p]) sums[term.slot].x += term.x, sums[term.slot].y += term.y, sums[term.slot].z += term.z;
    if (terms_[now][p].capacity() != 0) spare_.push_back(std::exchange(terms_[now][p], {})), spare_.back().clear();
    const Position* const positions = positions_[now];
    const Row* const rows = rows_[now];
    Row* const new_rows = streams ? buffers_[turn_].rows : rows_[1 - now] + p * page;
    Position* const new_positions = streams ? buffers_[turn_].positions : positions_[1 - now] + p * page;
    for (uint32_t at = 0; at < page; at += 8) {
      const uint32_t slot = p * page + at, half = at / 8 % 2, soon = at + 48 < page ? slot + 48 : ahead * page + at + 48 - page;
      ask((char*)(hot_ + soon / 16) + half * 640, 640), ask(links_ + (ahead * page + at) / 16, sizeof(Links));
      ask(positions_[ahead_now] + ahead * page + at, 128), ask(rows_[ahead_now] + ahead * page + at, 384);
      if (!streams) ask(positions_[1 - ahead_now] + ahead * page + at, 128), ask(rows_[1 - ahead_now] + ahead * page + at, 384);
      const Links& later = links_[soon / 16];
      for (int link = 0; link < 2; ++link) {
        I words;
        std::memcpy(&words, &later.slots[link][8 * half], 32);
        for (uint32_t far = _mm256_movemask_ps((F)((words >= 0) & (words >> 8 != int(soon / page)))); far != 0; far &= far - 1)
          ask(positions + words[__builtin_ctz(far)], 1), ask(rows[words[__builtin_ctz(far)]].shaft, 1), ask(&rows[words[__builtin_ctz(far)]].tips, 1);
      }
      stream_some(8);

      Hot& hot = hot_[slot / 16];
      const auto own = load_quads([&](int i) { return positions + slot + i; });
      auto [sx, sy, sz, diameter] = load_quads([&](int i) { return rows[slot + i].shaft; });
      F supply = load_quads([&](int i) { return &rows[slot + i].supply; })[0], trophic{}, tips{}, px{}, py{}, pz{};
      for (int link = 0; link < 3; ++link) {
        I words;
        std::memcpy(&words, &links_[slot / 16].slots[link][8 * half], 32);
        const I there = words >= 0;
        if (_mm256_movemask_ps((F)there) == 0) continue;
        alignas(32) uint32_t ends[8];
        *(I*)ends = there ? words : I{} + int(slot);
        const auto end = load_quads([&](int i) { return positions + ends[i]; });
        const auto flows = load_quads([&](int i) { return &rows[ends[i]].supply; });
        const F x = nearest((I)end[0] - (I)own[0]), y = nearest((I)end[1] - (I)own[1]), z = __builtin_convertvector((I)end[2] - (I)own[2], F) * unit;
        if (link == 0) {
          px = there ? x + sx : px, py = there ? y + sy : py, pz = there ? z + sz : pz;
          supply = there ? 0.998F * flows[0] : supply;
          const F off = _mm256_sqrt_ps(px * px + py * py + pz * pz);
          hot.strain[half] += 0.1F * ((off > 0.125F ? off : 0.125F) - hot.strain[half]);
          const I yields = (hot.strain[half] > 0.25F) & (hot.length[half] > 0);
          sx = yields ? sx - 0.05F * px : sx, sy = yields ? sy - 0.05F * py : sy, sz = yields ? sz - 0.05F * pz : sz;
        } else {
          const auto shaft = load_quads([&](int i) { return rows[ends[i]].shaft; });
          px += there ? x - shaft[0] : 0, py += there ? y - shaft[1] : 0, pz += there ? z - shaft[2] : 0;
          trophic += there ? flows[1] : 0, tips += there ? flows[2] : 0;
        }
      }
      tips = tips > 1 ? tips : 1;
      diameter = _mm256_min_ps(0.5F * _mm256_sqrt_ps(tips), F{} + 1.5F);
      for (int layer = 0; layer < 6; ++layer) {
        hot.bound[layer][half] += 0.02F * (0.01F * hot.receptors[layer][half] - hot.bound[layer][half]);
        trophic += hot.spines[layer][half] += 0.005F * (supply * hot.bound[layer][half] - hot.spines[layer][half]);
      }
      const auto sum = load_quads([&](int i) { return sums + at + i; });
      const auto moved = [&](int axis, F pull) {
        const F move = 0.2F * pull + __builtin_convertvector((I)sum[axis], F) * 0x1p-20F;
        return (F)((I)own[axis] + __builtin_convertvector(_mm256_max_ps(_mm256_min_ps(move, F{} + 0.05F), F{} - 0.05F) / unit, I));
      };
      store_quads([&](int i) { return new_positions + at + i; }, moved(0, px), moved(1, py), moved(2, pz), (F)__builtin_convertvector(16 * diameter + 9, I));
      for (int i = 0; i < 8; ++i) std::memcpy(new_rows[at + i].neuron, rows[slot + i].neuron, 16);
      store_quads([&](int i) { return new_rows[at + i].shaft; }, sx, sy, sz, diameter);
      store_quads([&](int i) { return &new_rows[at + i].supply; }, supply, trophic, tips, F{});
      long a = 1, b = 2, c = 3;
      for (int i = 0; i < 8 * other_ / 26; ++i) asm volatile(".rept 8; add %0, %0; add %1, %1; add %2, %2; .endr" : "+r"(a), "+r"(b), "+r"(c));
    }
    if (streams) stream_rows_ = rows_[1 - now] + p * page, stream_positions_ = positions_[1 - now] + p * page, streamed_ = 0, turn_ ^= 1;
  }

  const Plan& plan_;
  const int32_t period_, other_;
  Position *positions_[2], *stream_positions_ = nullptr;
  Row *rows_[2], *stream_rows_ = nullptr;
  Hot* hot_;
  Links* links_;
  Pair *pairs_, *second_pairs_;
  std::vector<uint32_t> second_starts_;
  std::vector<std::vector<Term>> terms_[2], spare_;
  std::vector<Near> near_;
  Buffer buffers_[2];
  size_t turn_ = 0, streamed_ = sizeof(Buffer);
};

int main(int, char** words) {
  const double side = atof(words[2]);
  const int threads = atoi(words[3]), other = atoi(words[6]), rounds = 12;
  const Plan plan = make_plan(read_segments(words[1]), side, atoi(words[4]), atof(words[5]));
  constexpr std::array orders{&Tissue::passes, &Tissue::fused, &Tissue::twice};
  std::array<double, 3> seconds{};
  std::array<uint64_t, 3> checksums{};
  std::barrier meet(threads);
  const auto work = [&](int thread) {
    std::vector<Tissue> copies;
    copies.reserve(3);
    for (int copy = 0; copy < 3; ++copy) copies.emplace_back(plan, side, other);
    for (int order = 0; order < 3; ++order) {
      for (int i = 0; i < 2; ++i) (copies[order].*orders[order])();
      if (thread == 0) checksums[order] = copies[order].checksum();
    }
    for (int round = 0; round < 3 * rounds; ++round) {
      meet.arrive_and_wait();
      const auto began = std::chrono::steady_clock::now();
      for (Tissue& copy : copies) (copy.*orders[round % 3])();
      std::atomic_ref(seconds[round % 3]) += std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
    }
  };
  {
    std::vector<std::jthread> all;
    for (int thread = 0; thread < threads; ++thread) all.emplace_back(work, thread);
  }
  const double ns = 1e9 / (6.0 * rounds * threads * plan.segments.size());
  std::printf(" passes %.1f fused %.1f twice %.1f ns, %s\n", ns * seconds[0], ns * seconds[1], ns * seconds[2],
              checksums[0] == checksums[1] && checksums[0] == checksums[2] ? "equal" : "NOT EQUAL");
}
