#include "model/suspensions.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/error.hpp"

namespace halo {
namespace {

void read_coroutine(const char* statements) {
  refuse_compound_suspensions(fmt::format("# 1 \"model.cpp\"\nTask hops() {{ {} }}\n", statements));
}

TEST(Suspensions, MayStandAloneWithANameOrALiteral) {
  for (const char* statements : {"co_await x;",
                                 "co_yield ::a::b;",
                                 "co_yield 1;",
                                 "co_yield -1.5e-3;",
                                 "co_yield .5f;",
                                 "co_yield 'a';",
                                 R"(co_yield u8"a;" "b";)",
                                 "co_yield true;",
                                 "f(); co_yield x;",
                                 "{} co_yield x;",
                                 "if (f()) co_yield x; else co_yield y;",
                                 "if constexpr (a) co_yield x;",
                                 "for (int i : v) co_yield i;",
                                 "do co_await x; while (f());",
                                 "switch (n) { case 1: co_yield x; default: co_yield y; }",
                                 "if (a) [[likely]] co_yield x;",
                                 "auto y = co_await x;",
                                 "const std::pair<int, int>& y = co_await x;",
                                 "if (a) {} auto [b, c] = co_yield x;",
                                 "f([&]() -> Task { co_await x; });",
                                 "struct A { B operator co_await(); };",
                                 R"x(f("co_await g()");)x"})
    EXPECT_NO_THROW(read_coroutine(statements)) << statements;
}

TEST(Suspensions, AreRefusedInAnyOtherForm) {
  for (const char* statements : {"co_await f();",
                                 "co_yield a + b;",
                                 "co_yield a - 1;",
                                 "co_yield 0xe - 1;",
                                 "co_yield {};",
                                 "co_yield a.b;",
                                 "co_yield v[0];",
                                 "co_yield -a;",
                                 "co_yield not a;",
                                 "co_yield new A;",
                                 "co_yield throw;",
                                 "co_yield co_await x;",
                                 "co_await x, f();",
                                 "f(), co_await x;",
                                 "f(co_await x);",
                                 "y = co_await x;",
                                 "v[f()] = co_await x;",
                                 "*f() = co_await x;",
                                 "y += co_await x;",
                                 "int y = z = co_await x;",
                                 "int y = f() + co_await x;",
                                 "int y = f() + (int) co_await x;",
                                 "int y = f() <= co_await x;",
                                 "a ? f() : co_await x;",
                                 "int y = a ? V{} : co_await x;",
                                 "a && co_await x;",
                                 "V y{f(), co_await x};",
                                 "if (co_await x) {}",
                                 "for (; co_await x;) {}",
                                 "co_return co_await x;",
                                 "f(g(), ({ co_await x; 1; }));",
                                 "V{}.y = co_await x;",
                                 "co_return y = co_await x;"})
    EXPECT_THROW(read_coroutine(statements), BadInput) << statements;
}

}  // namespace
}  // namespace halo
