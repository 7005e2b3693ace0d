#include "model/unvouched_code.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"

namespace halo {
namespace {

using testing::HasSubstr;

std::string verdict_on(const std::string& code) try {
  refuse_unvouched_code("# 1 \"model.cpp\"\n" + code);
  return "";
} catch (const BadInput& error) {
  return error.what();
}

TEST(UnvouchedCode, AssemblyMayReadNoFile) {
  for (const char* code :
       {R"(asm(".pushsection .rodata\nrates:\n.incbin \"rates.bin\"\n.popsection");)",
        R"(__asm__ volatile(".data; rates: .INC" "BIN \"c:/rates\"");)", R"x(asm(R"(.include "more.s")");)x"})
    EXPECT_THAT(verdict_on(code), HasSubstr("at model.cpp:1, an `asm` reads a file")) << code;
}

TEST(UnvouchedCode, NorHideInstructions) {
  for (const char* code : {R"(asm("nop\n\t.long 0xc0530ff3" : "+x"(x));)", R"(asm("1: .ascii \"abc\"");)",
                           R"(asm(".pushsection .rodata; .popsection; .byte 1");)",
                           R"(asm(".section .text.own; .byte 1");)", R"(asm(".data; .macro own; .endm");)"})
    EXPECT_THAT(verdict_on(code), HasSubstr("hides its instructions")) << code;
}

TEST(UnvouchedCode, ButMayHaveNamesLabelsAndData) {
  for (const char* code : {R"(int f() asm("own_name");)", R"(asm volatile("");)", R"(asm(".globl name");)",
                           R"(asm goto(".p2align 4\n.L1: jnz .L1 # .byte" :::: away);)",
                           R"(asm(".pushsection \".debug_gdb_scripts\"\n.byte 4\n.popsection");)",
                           R"x(const char* text = "asm(\".byte 1\")";)x"})
    EXPECT_EQ(verdict_on(code), "") << code;
}

TEST(UnvouchedCode, ErrnoIsLeftToLibrariesAndToThoseWhoDeclareIt) {
  const std::string use = "int f() { return *__errno_location(); }\n", model = "halo::Vec3 v;\n";
  EXPECT_THAT(verdict_on(model + use), HasSubstr("at model.cpp:2, it uses errno"));
  EXPECT_EQ(verdict_on(model + "# 1 \"json.hpp\" 1\n" + use), "");
  EXPECT_EQ(verdict_on(model + use + "void halo_shared_writes_change_no_result() {}"), "");
}

}  // namespace
}  // namespace halo
