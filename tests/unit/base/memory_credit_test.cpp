#include "base/memory_credit.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "base/bytes.hpp"

namespace halo {
namespace {

/// Arrays that are never written take no memory, so these tests are cheap.
constexpr size_t spare_bytes = size_t{1} << 30;

struct LimitedMemory : testing::Test {
  LimitedMemory() { MemoryCredit::set_limit(resident_bytes() + spare_bytes); }
  ~LimitedMemory() override { MemoryCredit::set_limit(0); }
};

TEST_F(LimitedMemory, AnArrayThatDoesNotFitIsRefusedAndKeepsItsItems) {
  const MemoryCredit credit;
  Bytes bytes(100, std::byte{7});
  EXPECT_THROW(bytes.reserve(2 * spare_bytes), OverMemoryLimit);
  EXPECT_EQ(bytes, Bytes(100, std::byte{7}));
  EXPECT_NO_THROW(bytes.reserve(spare_bytes / 16));
}

TEST_F(LimitedMemory, AThreadWithoutCreditIsNeverRefused) {
  EXPECT_NO_THROW(MemoryCredit::claim(2 * spare_bytes));
}

TEST_F(LimitedMemory, WhatOneThreadHasClaimedIsNotGivenToAnother) {
  const auto claim_most = [] {
    const MemoryCredit credit;
    MemoryCredit::claim(spare_bytes / 4 * 3);
  };
  {
    const MemoryCredit credit;
    claim_most();
    std::jthread([&] { EXPECT_THROW(claim_most(), OverMemoryLimit); }).join();
  }
  std::jthread([&] { EXPECT_NO_THROW(claim_most()); }).join();
}

TEST_F(LimitedMemory, AnOverdraftIsRefusedOnlyOnceItIsNoLongerAllowed) {
  MemoryCredit::set_limit(resident_bytes() / 16);
  const MemoryCredit credit;
  MemoryCredit::allow_overdraft(true);
  EXPECT_NO_THROW(MemoryCredit::claim(spare_bytes));
  MemoryCredit::allow_overdraft(false);
  EXPECT_THROW(MemoryCredit::claim(0), OverMemoryLimit);
}

}  // namespace
}  // namespace halo
