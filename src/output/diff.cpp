#include "output/diff.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <atomic>
#include <cmath>

#include "agents/moves.hpp"
#include "output/spill.hpp"
#include "output/tables/scalars.hpp"

namespace halo {
namespace {

using Group = Table::Group;

/// Says that one state has a row with this key and content.
struct Mark {
  Id key;
  uint64_t hash = 0;  ///< negated for the second state
  Group group = Group::agents;
};

/// An agent's id, a message's recipient, or a voxel's grid and place.
Id key_of(const Table& table, const std::byte* row) {
  if (table.group != Group::grids) return load<Id>(row + table.fields[0].offset);
  const auto [x, y, z] = load<VoxelRow>(row).voxel;
  return {uint64_t{table.index} << 32 | static_cast<uint32_t>(z),
          static_cast<uint64_t>(y) << 32 | static_cast<uint32_t>(x)};
}

/// Like the digest, it ignores padding and takes all NaNs as alike.
uint64_t hash_of(const Table& table, const std::byte* row, Bytes& scratch) {
  scratch.clear();
  put(scratch, table.index);
  for (const Field& field : table.fields) {
    std::byte* const copy = scratch.extend(field.bytes);
    std::copy_n(row + field.offset, field.bytes, copy);
    if (field.scalar != Scalar::f32 && field.scalar != Scalar::f64) continue;
    for (size_t at = 0, size = field.bytes / field.count; at < field.bytes; at += size) {
      if (std::isnan(number_in(field.scalar, copy + at))) std::fill_n(copy + at, size, std::byte{0xff});
    }
  }
  return checksum(scratch);
}

/// Two models may list the same fields in different orders.
std::vector<Table> tables_by_offset(const World& world) {
  std::vector<Table> tables = chosen_tables(world, {});
  for (Table& table : tables)
    std::ranges::sort(std::span(table.fields).subspan(table.head_fields), {}, &Field::offset);
  return tables;
}

struct Side {
  SavedRun& run;
  const Manifest& state;
  std::vector<Table> tables = tables_by_offset(run.model()->world);

  /// Gives `take`, on this thread, whatever `look(table, row, found)` adds to `found` on any.
  template <class Found>
  void search(Workers& workers, auto look, auto take) const {
    scan(run, state, {}, workers, [&](const Rows& rows) {
      std::vector<Found> found;
      for (size_t number = 0; number < tables.size(); ++number) {
        const Bytes& bytes = rows.of_table[number];
        for (size_t at = 0; at < bytes.size(); at += tables[number].row_bytes)
          look(tables[number], &bytes[at], found);
      }
      return [&take, found = std::move(found)] { std::ranges::for_each(found, take); };
    });
  }
};

Mark mark_of(const Table& table, const std::byte* row, bool negated) {
  thread_local Bytes scratch;
  const uint64_t hash = hash_of(table, row, scratch);
  return {key_of(table, row), negated ? -hash : hash, table.group};
}

/// Deals the keys to buckets, by their hash. Where a bucket's marks add up to 0, the states are the same.
class Sieve {
 public:
  explicit Sieve(size_t buckets) : buckets_(buckets) {}

  void add(const Side& side, bool negated, Workers& workers) {
    const auto look = [&](const Table& table, const std::byte* row, std::vector<Mark>&) {
      const Mark mark = mark_of(table, row, negated);
      Bucket& bucket = buckets_[index_of(mark.key)];
      bucket.sum.fetch_add(mark.hash, std::memory_order_relaxed);
      bucket.rows.fetch_add(1, std::memory_order_relaxed);
    };
    side.search<Mark>(workers, look, [](const Mark&) {});
  }

  /// Chooses buckets that differ, until they have `most_rows`. Returns their rows.
  uint64_t choose(uint64_t most_rows) {
    uint64_t rows = 0;
    for (size_t index = 0; index < buckets_.size(); ++index) {
      if (buckets_[index].sum == 0) continue;
      ++differing_;
      if (rows >= most_rows) continue;
      rows += buckets_[index].rows;
      ++chosen_;
      end_of_chosen_ = index + 1;
    }
    return rows;
  }

  bool is_chosen(Id key) const {
    const size_t index = index_of(key);
    return index < end_of_chosen_ && buckets_[index].sum != 0;
  }

  void scale_up(Difference& difference) const {
    difference.is_estimate = chosen_ != differing_;
    if (!difference.is_estimate) return;
    for (uint64_t& count : difference.counts) count = count * differing_ / chosen_;
  }

 private:
  struct Bucket {
    std::atomic<uint64_t> sum, rows;
  };
  size_t index_of(Id key) const {
    return checksum(std::as_bytes(std::span(&key, 1))) / 65536 % buckets_.size();
  }

  std::vector<Bucket> buckets_;
  size_t differing_ = 0, chosen_ = 0, end_of_chosen_ = 0;
};

void mark(const Side& side, bool negated, const std::optional<Sieve>& sieve, Workers& workers,
          Spill<Mark>& marks) {
  const auto look = [&](const Table& table, const std::byte* row, std::vector<Mark>& found) {
    if (!sieve || sieve->is_chosen(key_of(table, row))) found.push_back(mark_of(table, row, negated));
  };
  side.search<Mark>(workers, look, [&](const Mark& one) { marks.add(one); });
}

/// A row in words: the name and value of each column, after those of its kind.
using Words = std::vector<std::pair<std::string, std::string>>;

std::vector<Words> rows_with(const Side& side, const Mark& wanted, Workers& workers) {
  const auto look = [&](const Table& table, const std::byte* row, std::vector<Words>& found) {
    if (table.group != wanted.group || key_of(table, row) != wanted.key) return;
    Words& words = found.emplace_back(Words{{"kind", table.name}});
    for (const Column& column : columns_of(table)) {
      append_scalar(words.emplace_back(column.name, "").second, column.scalar, row + column.offset);
    }
  };
  std::vector<Words> rows;
  side.search<Words>(workers, look, [&](const Words& words) { rows.push_back(words); });
  std::ranges::sort(rows);
  return rows;
}

std::string subject_of(Group group, const Words& row) {
  const auto value = [&](size_t column) { return row[column].second; };
  if (group == Group::agents)
    return fmt::format("{} {} at ({}, {}, {})", value(0), value(1), value(2), value(3), value(4));
  if (group == Group::messages) return fmt::format("a message to {} from {}", value(1), value(2));
  return fmt::format("voxel ({}, {}, {}) of {}", value(1), value(2), value(3), value(0));
}

std::string describe(Group group, const std::vector<Words>& first, const std::vector<Words>& second) {
  const auto [a, b] = std::ranges::mismatch(first, second);
  if (b == second.end()) return subject_of(group, *a) + " is only in the first";
  if (a == first.end()) return subject_of(group, *b) + " is only in the second";
  const auto [here, there] = std::ranges::mismatch(*a, *b);
  return fmt::format("{}: {} is {} in the first and {} in the second", subject_of(group, *a), here->first,
                     here->second, there->second);
}

}  // namespace

void require_comparable(SavedRun& a, SavedRun& b) {
  const std::string reason = difference_in_shape(a.model()->world, b.model()->world);
  if (!reason.empty()) throw BadInput("the two steps cannot be compared: " + reason);
}

Difference compare(SavedRun& a, const Manifest& state_a, SavedRun& b, const Manifest& state_b,
                   Workers& workers, uint64_t most_rows) {
  const World& world = a.model()->world;
  require_comparable(a, b);
  const Side first{a, state_a}, second{b, state_b};
  uint64_t rows = state_a.agents + state_b.agents;
  for (uint32_t grid = 0; grid < world.grids.size(); ++grid)
    rows += 2 * voxels_in(world, grid, everywhere).count();
  std::optional<Sieve> sieve;
  if (rows > most_rows) {
    sieve.emplace(most_rows / 8 + 1);
    sieve->add(first, false, workers);
    sieve->add(second, true, workers);
    rows = sieve->choose(most_rows);
  }
  Spill<Mark> marks(rows);
  mark(first, false, sieve, workers, marks);
  mark(second, true, sieve, workers, marks);

  Difference difference;
  std::optional<Mark> least;
  marks.for_each_key(workers, [&](std::span<const Mark> same_key) {
    for (const Group group : all_groups) {
      Mark sum{same_key[0].key, 0, group};
      for (const Mark& one : same_key) sum.hash += one.group == group ? one.hash : 0;
      if (sum.hash == 0) continue;
      ++difference.counts[static_cast<size_t>(group)];
      if (!least || std::tie(group, sum.key) < std::tie(least->group, least->key)) least = sum;
    }
  });
  if (least)
    difference.first =
        describe(least->group, rows_with(first, *least, workers), rows_with(second, *least, workers));
  if (sieve) sieve->scale_up(difference);
  return difference;
}

}  // namespace halo
