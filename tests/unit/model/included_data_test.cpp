#include "model/included_data.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"

namespace halo {
namespace {

std::string including(const std::string& table, const std::string& flags = "") {
  return "# 1 \"model.cpp\"\nint modes[] = {0644};\n# 1 \"table\" 1" + flags + "\n" + table +
         "\n# 3 \"model.cpp\" 2\n;";
}

TEST(IncludedData, IsRefusedWhereCppReadsOtherValues) {
  for (const char* table :
       {"060,", "1,-010", "ROW(060, 1)", "double hours[] = {50, 060};", "Row r[] = {{-060, 1}};", "1,2\n-3,4",
        "1.5\n+2", "2024-11-12,", "1/2,", "1,\"a\"\n\"b\",2"})
    EXPECT_THROW(refuse_misread_data(including(table)), BadInput) << table;
}

TEST(IncludedData, IsTakenWhereItMeansWhatItSays) {
  for (const char* table :
       {"50,\n-60,\n", "0, 00, 007, 060.5, 1.060, .060, 1e-010, 060e1, 0x60,", "1.0/3, 1/3., .5/2, 2 - 1,",
        "\"060\",", "\"long \"\n\"text\"", "int f(int x) { return g(0644, x & 0777); }"})
    EXPECT_NO_THROW(refuse_misread_data(including(table))) << table;
  EXPECT_NO_THROW(refuse_misread_data(including("int modes[] = {0644};", " 3")));
}

}  // namespace
}  // namespace halo
