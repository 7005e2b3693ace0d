#include "base/checksum.hpp"

#include <gtest/gtest.h>

namespace halo {
namespace {

TEST(Checksum, AFileGivesItsBodyBackUnlessItIsCutOrChanged) {
  const Bytes file = with_checksum(view_of("a body"));
  EXPECT_EQ(string_of(checked_body(file).value()), "a body");
  for (size_t at = 0; at < file.size(); ++at) {
    EXPECT_FALSE(checked_body(ByteView(file).first(at))) << at;
    std::string changed = string_of(file);
    changed[at] ^= 1;
    EXPECT_FALSE(checked_body(view_of(changed))) << at;
  }
}

}  // namespace
}  // namespace halo
