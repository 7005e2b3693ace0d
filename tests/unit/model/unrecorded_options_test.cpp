#include "model/unrecorded_options.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/scratch_folder.hpp"
#include "model/files.hpp"
#include "model/run_compiler.hpp"

namespace halo {
namespace {

TEST(UnrecordedOptions, AFlagThatThePluginNamesMustBeGivenAgain) {
  const ScratchFolder scratch(std::filesystem::temp_directory_path());
  write_file(scratch / "old.cpp", view_of("double tenth() { return 0.1; }"));
  run_compiler("g++", "-g1 -gz -shared -fPIC -fsingle-precision-constant " + for_shell(scratch / "old.cpp") +
                          " -o " + for_shell(scratch / "old.so"));
  const Bytes plugin = read_file(scratch / "old.so");
  stored::Source now;
  stored::Unit& unit = *now.add_units();
  now.set_compiler_command("g++");
  EXPECT_THAT(
      [&] { require_stated_options(plugin, now); },
      testing::ThrowsMessage<BadInput>(testing::HasSubstr("HALO_CXX='g++ -fsingle-precision-constant'")));
  unit.add_flags("-fsingle-precision-constant");
  require_stated_options(plugin, now);
}

}  // namespace
}  // namespace halo
