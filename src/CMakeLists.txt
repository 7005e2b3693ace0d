# The layers, lowest first. Each uses only those above it in this list.
halo_add_layer(base halo_api fmt::fmt spdlog::spdlog PkgConfig::xxhash TBB::tbb)
set_source_files_properties(base/release.cpp PROPERTIES COMPILE_DEFINITIONS HALO_VERSION="${PROJECT_VERSION}")

halo_add_layer(space halo_base)

halo_add_layer(agents halo_space PkgConfig::lz4 PkgConfig::hwy)

# What the solver and the reference share. Equal digests say nothing of it, so its tests have answers of their own.
halo_add_layer(numerics halo_agents)

halo_add_layer(lanes halo_agents PkgConfig::hwy)
target_compile_options(halo_lanes PRIVATE -fno-strict-aliasing)  # a cell holds numbers of any type

halo_add_layer(model halo_lanes halo_numerics PkgConfig::elf PkgConfig::dw PkgConfig::zstd ${CMAKE_DL_LIBS})
# The cache of models may outlive this build, so its keys cover the code that rewrites and checks a model.
file(GLOB builder ${CMAKE_CURRENT_SOURCE_DIR}/model/*pp)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${builder})
set(builder_checksum "")
foreach(file ${builder})
  file(SHA256 ${file} part)
  string(SHA256 builder_checksum "${builder_checksum}${part}")
endforeach()
set_source_files_properties(model/compile.cpp PROPERTIES COMPILE_DEFINITIONS HALO_BUILDER_CHECKSUM="${builder_checksum}")
halo_set_model_flags()
foreach(name HALO_MODEL_FLAGS HALO_FAST_FLAGS HALO_PLAIN_FLAGS HALO_CLANG_FLAGS HALO_GCC_FLAGS)
  list(JOIN ${name} " " flags)
  target_compile_definitions(halo_model PRIVATE ${name}="${flags}")
endforeach()

halo_add_layer(grid halo_agents)

halo_add_layer(solver halo_grid halo_numerics)
if(HALO_SANITIZE MATCHES undefined AND CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  target_compile_options(halo_solver PRIVATE -fno-sanitize=function)  # clang 14 cannot do that for coroutines
endif()

halo_add_layer(search halo_agents PkgConfig::hwy)

halo_add_layer(step halo_solver halo_search PkgConfig::hwy)

halo_add_layer(reference halo_numerics)

halo_add_layer(platform halo_base OpenSSL::SSL Threads::Threads nlohmann_json::nlohmann_json)

halo_add_layer(keeper halo_platform tomlplusplus::tomlplusplus)

halo_add_layer(exchange halo_step halo_platform PkgConfig::hwy)

halo_add_layer(balance halo_space)

halo_add_layer(checkpoint halo_model halo_platform PkgConfig::zstd)

halo_add_layer(recording halo_checkpoint)

halo_add_layer(cluster halo_model halo_exchange halo_balance halo_recording halo_keeper PkgConfig::zstd)

halo_add_layer(output halo_cluster halo_reference PkgConfig::hdf5 PkgConfig::zlib ${csv_library})

halo_add_layer(migrate halo_output)

halo_add_layer(job halo_platform)

halo_add_layer(web halo_output PkgConfig::httplib PkgConfig::prometheus)
halo_embed_folder(halo_web web/page)

halo_add_layer(host halo_cluster)

halo_add_layer(watchdog halo_host)
# The program may call pthread_create only through libraries, and must still have the one in thread_start.cpp.
target_link_options(halo_watchdog INTERFACE LINKER:--undefined=pthread_create)

halo_add_layer(report halo_cluster)

halo_add_layer(access halo_host halo_report halo_migrate)

halo_add_layer(local halo_access halo_watchdog)

halo_add_layer(upgrade halo_local)

halo_add_layer(branch halo_local)

halo_add_layer(scenario halo_upgrade halo_branch tomlplusplus::tomlplusplus)

halo_add_layer(batch halo_scenario halo_job)

# The commands. Only they may use CLI11.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS cli/*.cpp)
add_executable(halo ${sources})
halo_unite_folders(halo ${sources})
target_compile_definitions(halo PRIVATE HALO_VERSION="${PROJECT_VERSION}")
target_link_libraries(halo PRIVATE halo_batch halo_web CLI11::CLI11)

# These are never hot, and would be slow to optimise.
foreach(target halo_host halo_watchdog halo_report halo_access halo_local halo_upgrade halo_branch halo_scenario halo_batch halo)
  target_compile_options(${target} PRIVATE -Og)
endforeach()

# What halo loads into the g++ that compiles models, whichever compiler builds halo. See model/zeroing.hpp.
find_program(HALO_MODELS_GCC g++)
if(HALO_MODELS_GCC)
  set(plugin ${PROJECT_BINARY_DIR}/lib/halo/zeroing_plugin.so)
  set(folder ${PROJECT_SOURCE_DIR}/share/halo/zeroing)
  file(GLOB parts ${folder}/*pp)
  add_custom_command(OUTPUT ${plugin} DEPENDS ${parts} VERBATIM
    COMMAND ${HALO_MODELS_GCC} -std=c++20 -O2 -fno-strict-aliasing -Wall -Wextra -shared -fPIC -fvisibility-inlines-hidden
      ${folder}/gcc_plugin.cpp -o ${plugin})
  add_custom_target(zeroing_plugin DEPENDS ${plugin})
  add_dependencies(halo_model zeroing_plugin)
  install(FILES ${plugin} DESTINATION lib/halo)
endif()
