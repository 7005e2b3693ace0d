# Each <name>_fuzz.cpp becomes a libFuzzer program. The target `fuzzers` builds them all.
add_custom_target(fuzzers)
file(GLOB sources CONFIGURE_DEPENDS *_fuzz.cpp)
foreach(source ${sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name} PRIVATE HALO_BUILD_DIR="${PROJECT_BINARY_DIR}")
  target_link_libraries(${name} PRIVATE halo_output halo_reference)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  add_dependencies(${name} model_gossips model_medley)
  add_dependencies(fuzzers ${name})
endforeach()

find_package(GTest REQUIRED)
target_link_libraries(replay_fuzz PRIVATE GTest::gtest)  # for the nodes of the unit tests

# Coverage of a model's arithmetic would only distract the fuzzers. The sanitizers still check it.
target_compile_options(model_medley PRIVATE -fno-sanitize=fuzzer-no-link)
