add_executable(bench_moves main.cpp)
target_compile_definitions(bench_moves PRIVATE HALO_BUILD_DIR="${PROJECT_BINARY_DIR}")
target_link_libraries(bench_moves PRIVATE halo_balance halo_exchange halo_model)
add_dependencies(bench_moves model_cortex model_spheres)
