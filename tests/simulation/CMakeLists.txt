file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(halo_simulate ${sources})
target_compile_definitions(halo_simulate PRIVATE HALO_BUILD_DIR="${PROJECT_BINARY_DIR}")
target_link_libraries(halo_simulate PRIVATE halo_cluster halo_reference)
add_dependencies(halo_simulate model_gossips)

add_test(NAME simulation
  COMMAND halo_simulate --seeds 1..300 --seed-file ${CMAKE_CURRENT_SOURCE_DIR}/seeds_that_failed.txt)
add_test(NAME simulation_with_operators COMMAND halo_simulate --seeds 900000001..900000090)
add_test(NAME simulation_replays COMMAND halo_simulate --seeds 301..320 --twice)
