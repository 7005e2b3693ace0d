#include "model/optimiser_settings.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"

namespace halo {
namespace {

TEST(OptimiserSettings, AnAttributeIsRenamedWhereverItStands) {
  EXPECT_EQ(without_optimiser_settings(R"(__attribute__ ((aligned(8), optimize("O3"), cold)) void f();)"),
            R"(__attribute__ ((aligned(8), xxxxxxxx("O3"), cold)) void f();)");
  EXPECT_EQ(without_optimiser_settings("[[using gnu: cold,\n# 3 \"a.cpp\"\n__optimize__(3)]] void f();"),
            "[[using gnu: cold,\n# 3 \"a.cpp\"\nxxxxxxxxxxxx(3)]] void f();");
}

TEST(OptimiserSettings, LiteralsBeforeAnAttributeDoNotHideIt) {
  for (const std::string before : {R"(char c = '"';)", "int n = 1'000;", "double x = 0x1.a'bp0;",
                                   "double x = 1e+1'0;", R"(auto s = "\\";)", R"x(auto s = R"a(")")a";)x"})
    EXPECT_EQ(without_optimiser_settings(before + "[[gnu::optimize(3)]]"), before + "[[gnu::xxxxxxxx(3)]]");
}

TEST(OptimiserSettings, DigraphsAndLineMarkersDoNotHideAnAttribute) {
  for (const std::string form :
       {"<:<:gnu::NAME(3):>:>", "[<:gnu::aligned(sizeof(A<::B>)), gnu::NAME(3)]:>",
        "__attribute__((NAME\n# 9 \"a.cpp\"\n(3)))", "[\n# 9 \"a.cpp\"\n[gnu::NAME(3)]]"}) {
    const auto with = [&](const char* name) { return std::string(form).replace(form.find("NAME"), 4, name); };
    EXPECT_EQ(without_optimiser_settings(with("optimize")), with("xxxxxxxx"));
  }
}

TEST(OptimiserSettings, AModelsOwnWordsStay) {
  const std::string text = R"x([[nodiscard]] int optimize(int); int n = optimize("fast-math");
                               auto s = "[[gnu::optimize(3)]]"; [[gnu::aligned(optimize(8))]] int m;)x";
  EXPECT_EQ(without_optimiser_settings(text), text);
  EXPECT_NO_THROW(refuse_loose_arithmetic(text));
}

TEST(OptimiserSettings, OnlyLooseArithmeticIsRefused) {
  for (const char* text :
       {R"(#pragma GCC optimize("Ofast"))", R"([[gnu::optimize("O3,-ffinite-math-only")]])",
        "#pragma clang fp reassociate(on)", "#pragma STDC FP_CONTRACT ON"})
    EXPECT_THROW(refuse_loose_arithmetic(text), BadInput) << text;
  for (const char* text : {R"(#pragma GCC optimize("O3", "no-fast-math"))", "#pragma clang fp contract(off)",
                           R"([[gnu::optimize("no-tree-slp-vectorize")]])"})
    EXPECT_NO_THROW(refuse_loose_arithmetic(text)) << text;
}

}  // namespace
}  // namespace halo
