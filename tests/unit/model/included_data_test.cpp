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

std::string filling(const std::string& variable, const std::string& table) {
  return "# 1 \"model.cpp\"\n" + variable + " = {\n# 1 \"table\" 1\n" + table + "\n# 3 \"model.cpp\" 2\n};";
}

TEST(IncludedData, IsRefusedWhereAColumnOfRealsMayHaveDecimalCommas) {
  for (const char* column : {"const double x[]", "std::vector<float> x", "std::array<double, 9> x",
                             "using Real = double; Real x[]", "typedef float Real; Real x[9]"}) {
    for (const char* table : {"1,5,\n2,5,", "-0,25,\n3,\n4,5", "1,5, 2,5", "1,5e-3,\n2,5E+2,"})
      EXPECT_THROW(refuse_misread_data(filling(column, table)), BadInput) << column << table;
    for (const char* table : {"1,\n2,", "1, 5,\n2, 5,", "1,5,\n2,5.5,", "1,2,3,\n4,5", "1,-5,\n2,5,"})
      EXPECT_NO_THROW(refuse_misread_data(filling(column, table))) << column << table;
  }
  for (const char* pairs : {"int x[]", "double x[][2]", "Dose x[]", "std::pair<double, double> x[]",
                            "std::vector<std::array<double, 2>> x", "struct { double a, b; } x[]"})
    EXPECT_NO_THROW(refuse_misread_data(filling(pairs, "1,5,\n2,5,"))) << pairs;
}

TEST(IncludedData, IsTakenWhereItsCommasCannotBeDecimal) {
  EXPECT_NO_THROW(refuse_misread_data(filling("double x[]", "0,10,")));
  for (const char* four : {"double x[4]", "std::array<double, 4> x"})
    EXPECT_NO_THROW(refuse_misread_data(filling(four, "0,10,\n24,25,"))) << four;
  for (const char* column : {"double x[]", "double x[5]"})
    EXPECT_THROW(refuse_misread_data(filling(column, "0,10,\n24,25,")), BadInput) << column;
  EXPECT_THROW(refuse_misread_data(filling("double x[]", "0,15,")), BadInput);
}

}  // namespace
}  // namespace halo
