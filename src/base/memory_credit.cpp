#include "base/memory_credit.hpp"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <string>
#include <utility>

#include "base/allocator.hpp"

namespace halo {
namespace {

/// A look at the process takes about a hundredth as long as filling this much.
constexpr int64_t usual_credit_bytes = int64_t{2} << 20;
/// The first byte in a huge page takes all of it.
constexpr int64_t rounding_bytes = int64_t{2} << 20;
/// One part in so many of the limit is left for threads without credit, and for errors in the system's count.
constexpr int64_t parts_of_limit = 64;

int64_t usable_bytes = 0;
std::atomic<int64_t> all_granted_bytes = 0;
/// Arrays fill their spare room without a claim. So near the limit, credit does not outlast its MemoryCredit.
std::atomic<bool> was_near_limit = false;

struct Account {
  int holders = 0;
  bool may_overdraw = false;
  int64_t left_bytes = 0;
  int64_t granted_bytes = 0;  ///< its part of all_granted_bytes
};
constinit thread_local Account account;

bool renew_credit(int64_t claimed_bytes) {
  const int64_t wanted = claimed_bytes + usual_credit_bytes + rounding_bytes;
  all_granted_bytes += wanted - std::exchange(account.granted_bytes, wanted);
  const auto spare_bytes = [] {
    const int64_t granted = all_granted_bytes;  // first, since what leaves this sum has become resident
    return usable_bytes - granted - static_cast<int64_t>(resident_bytes());
  };
  const int64_t spare = spare_bytes();
  was_near_limit = spare < usable_bytes / 4;
  if (spare < 0) {
    return_unused_memory();
    if (spare_bytes() < 0) return false;
  }
  account.left_bytes = usual_credit_bytes;
  return true;
}

}  // namespace

uint64_t resident_bytes(int process) {
  uint64_t mapped_pages = 0, resident_pages = 0;
  std::ifstream("/proc/" + (process == 0 ? "self" : std::to_string(process)) + "/statm") >> mapped_pages >>
      resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

void MemoryCredit::set_limit(uint64_t bytes) {
  usable_bytes = static_cast<int64_t>(std::min<uint64_t>(bytes - bytes / parts_of_limit, INT64_MAX));
}

bool MemoryCredit::is_near_limit() { return was_near_limit.load(std::memory_order_relaxed); }

MemoryCredit::MemoryCredit() {
  if (account.holders == 0 && usable_bytes != 0 && was_near_limit.load(std::memory_order_relaxed))
    account.left_bytes = -1;
  ++account.holders;
}

MemoryCredit::~MemoryCredit() {
  if (--account.holders == 0 && account.granted_bytes != 0)
    all_granted_bytes -= std::exchange(account.granted_bytes, 0);
}

void MemoryCredit::claim(size_t bytes) {
  if (account.holders == 0 || usable_bytes == 0) return;
  account.left_bytes -= static_cast<int64_t>(bytes);
  if (account.left_bytes < 0 && !account.may_overdraw && !renew_credit(static_cast<int64_t>(bytes)))
    throw OverMemoryLimit();
}

bool MemoryCredit::settle_overdraft() {
  return account.holders == 0 || usable_bytes == 0 || account.left_bytes >= 0 ||
         renew_credit(-account.left_bytes);
}

bool MemoryCredit::is_within_limit() { return account.holders == 0 || usable_bytes == 0 || renew_credit(0); }

void MemoryCredit::allow_overdraft(bool allowed) { account.may_overdraw = allowed; }

}  // namespace halo
