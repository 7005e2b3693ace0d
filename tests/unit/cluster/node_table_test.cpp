#include "cluster/node_table.hpp"

#include <gtest/gtest.h>

#include <random>

#include "cluster/metadata.hpp"

namespace halo {
namespace {

constexpr uint64_t first = new_folder_id(1), second = new_folder_id(2);

TEST(NodeTable, KnowsAFolderByItsNameOnlyIfItHasNoId) {
  NodeTable table;
  raise_state(table, 1, first, "a", NodeTable::DRAINING);
  EXPECT_EQ(state_of(table, folder_key(first, "b")), NodeTable::DRAINING);
  EXPECT_EQ(state_of(table, folder_key(0, "a")), NodeTable::DRAINING);
  EXPECT_EQ(state_of(table, folder_key(second, "a")), NodeTable::ACTIVE);
  EXPECT_EQ(state_of(table, folder_key(0, "b")), NodeTable::ACTIVE);
}

TEST(NodeTable, MergesToTheHigherStatesInEitherOrder) {
  NodeTable one;
  raise_state(one, 1, first, "a", NodeTable::DRAINING);
  NodeTable other = one;
  raise_state(one, 1, first, "a", NodeTable::RETIRED);
  raise_state(other, 2, second, "b", NodeTable::DRAINING);
  raise_state(other, 2, first, "a", NodeTable::DRAINING);
  NodeTable merged = one;
  merge(merged, other);
  merge(other, one);
  EXPECT_EQ(canonical_bytes(merged), canonical_bytes(other));
  EXPECT_EQ(state_of(merged, first), NodeTable::RETIRED);
  EXPECT_EQ(state_of(merged, second), NodeTable::DRAINING);
  EXPECT_EQ(merged.changes().at(1), 2);
  EXPECT_EQ(merged.changes().at(2), 2);
}

TEST(NodeTable, KeepsOnlyItsLatestRowsUnderLongChurn) {
  std::mt19937_64 random(1);
  NodeTable churn;
  for (uint64_t serial = 2; serial < 20'000; ++serial) {
    NodeTable::Row& row = *churn.add_rows();
    row.set_folder(new_folder_id(random()));
    row.set_name(static_cast<uint32_t>(random()));
    row.set_state(NodeTable::RETIRED);
    row.set_serial(serial);
  }
  Metadata metadata;
  NodeTable& table = *metadata.mutable_nodes();
  raise_state(table, 1, first, "a", NodeTable::RETIRED);
  const NodeTable stale = table;
  merge(table, churn);
  raise_state(table, 1, second, "b", NodeTable::RETIRED);
  merge(table, stale);
  EXPECT_EQ(table.rows_size(), most_node_rows);
  EXPECT_EQ(state_of(table, first), NodeTable::ACTIVE);
  EXPECT_EQ(state_of(table, second), NodeTable::RETIRED);
  EXPECT_EQ(state_of(table, churn.rows(churn.rows_size() - most_node_rows + 1).folder()), NodeTable::RETIRED);
  EXPECT_LT(encode_metadata(metadata).size(), 80'000);
}

}  // namespace
}  // namespace halo
