#include "base/mapped_column.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "base/arenas.hpp"

namespace halo {
namespace {

TEST(MappedColumn, ALargeOneIsMappedToTheEndOfItsLastHugePage) {
  constexpr size_t small_page_bytes = 4096;
  MappedColumn column;
  for (const size_t bytes : {1'500'000, 2'500'000, 7'000'000}) {
    column.grow_to(bytes);
    std::byte* end = column.data() + bytes;
    end += -reinterpret_cast<uintptr_t>(end) % Arenas::page_bytes;
    unsigned char is_resident = 0;
    EXPECT_EQ(mincore(end - small_page_bytes, small_page_bytes, &is_resident), 0);
  }
}

}  // namespace
}  // namespace halo
