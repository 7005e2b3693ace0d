cmake_minimum_required(VERSION 3.25)
project(halo VERSION 0.1.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

# Results must not depend on the compiler or the processor. Models are built with the same flags.
set(HALO_FLOAT_FLAGS -ffp-contract=off -fno-math-errno -fno-trapping-math)
add_compile_options(${HALO_FLOAT_FLAGS} -Wall -Wextra -Wno-missing-field-initializers)

include(cmake/Dependencies.cmake)
include(cmake/Targets.cmake)

add_subdirectory(src)
add_subdirectory(models)
add_subdirectory(bench/models)
enable_testing()
add_subdirectory(tests)
