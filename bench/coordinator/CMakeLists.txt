add_executable(bench_coordinator main.cpp pretended_nodes.cpp)
target_compile_definitions(bench_coordinator PRIVATE HALO_BUILD_DIR="${PROJECT_BINARY_DIR}")
target_link_libraries(bench_coordinator PRIVATE halo_cluster)
add_dependencies(bench_coordinator model_spheres)
