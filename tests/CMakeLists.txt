find_package(GTest REQUIRED)
include(GoogleTest)

# Models that exist only to be tested.
add_custom_target(test_models)
file(GLOB sources CONFIGURE_DEPENDS models/*.cpp)
foreach(source ${sources})
  get_filename_component(name ${source} NAME_WE)
  halo_add_model(${name} ${source} ${PROJECT_BINARY_DIR}/lib/halo/test_models)
  add_dependencies(test_models model_${name})
endforeach()

# tests/unit/<layer> mirrors src/<layer>, and becomes the program <layer>_test.
file(GLOB folders CONFIGURE_DEPENDS LIST_DIRECTORIES true RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(layer ${folders})
  file(GLOB sources CONFIGURE_DEPENDS unit/${layer}/*.cpp)
  if(sources)
    add_executable(${layer}_test ${sources})
    target_include_directories(${layer}_test PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
    target_compile_definitions(${layer}_test PRIVATE
      HALO_BUILD_DIR="${PROJECT_BINARY_DIR}" HALO_TESTS_DIR="${CMAKE_CURRENT_SOURCE_DIR}")
    target_link_libraries(${layer}_test PRIVATE halo_${layer} halo_model halo_balance halo_reference GTest::gmock_main)
    gtest_discover_tests(${layer}_test TEST_PREFIX ${layer}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120 NO_PRETTY_VALUES)
  endif()
endforeach()
add_subdirectory(simulation)
