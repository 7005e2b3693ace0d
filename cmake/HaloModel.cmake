# The flags that a model gets beside those of halo::api. src/model/compile.cpp uses them too.
macro(halo_set_model_flags)
  # For the plain build, which the reference runs. They undo what a project's own flags may have turned on.
  set(HALO_PLAIN_FLAGS
    -DHALO_PLAIN_BUILD -O2 -fno-tree-vectorize -fno-openmp-simd -fmath-errno -fno-strict-aliasing -fwrapv)
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
    list(APPEND HALO_PLAIN_FLAGS -march=x86-64 -mno-sse3 -mfpmath=sse)
  endif()
  # clang++ takes max(0, max(x, 0)) for max(x, 0), which may be -0. Strict arithmetic stops that, but also the
  # vectoriser. In version 14 it is enough to leave out the pass. Never give g++ 12 -frounding-math.
  set(HALO_CLANG_FLAGS -frounding-math)
  set(HALO_CLANG_14_FLAGS -mllvm -instcombine-max-iterations=0)
endmacro()

# Builds a model's plug-in as <folder>/<name>.so, with its plain build inside. Its target is model_<name>.
# The sources, definitions, options and libraries that the calling directory gives that target are in both builds.
function(halo_add_model name source folder)
  set(fast model_${name})
  set(plain model_${name}_plain)
  foreach(target ${fast} ${plain})
    add_library(${target} MODULE)
    set_target_properties(${target} PROPERTIES PREFIX "" CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON)
  endforeach()
  target_sources(${fast} PRIVATE ${source})
  target_link_libraries(${fast} PRIVATE halo::api)
  set_target_properties(${fast} PROPERTIES
    OUTPUT_NAME ${name} LIBRARY_OUTPUT_DIRECTORY ${folder} LINK_DEPENDS $<TARGET_FILE:${plain}>)
  set_target_properties(${plain} PROPERTIES
    LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/plain_builds EXPORT_COMPILE_COMMANDS OFF)
  add_dependencies(${fast} ${plain})
  add_custom_command(TARGET ${fast} POST_BUILD VERBATIM
    COMMAND ${CMAKE_OBJCOPY} --add-section .halo_plain=$<TARGET_FILE:${plain}> $<TARGET_FILE:${fast}>)
  cmake_language(EVAL CODE "cmake_language(DEFER CALL halo_finish_model ${fast} ${plain})")
endfunction()

# Copies the settings of the target `fast` to `plain`, and gives each its flags.
function(halo_finish_model fast plain)
  foreach(property SOURCES INCLUDE_DIRECTORIES COMPILE_DEFINITIONS COMPILE_FEATURES COMPILE_OPTIONS CXX_STANDARD
                   LINK_DIRECTORIES LINK_LIBRARIES LINK_OPTIONS)
    get_property(value TARGET ${fast} PROPERTY ${property})
    if(NOT value STREQUAL "")
      set_property(TARGET ${plain} PROPERTY ${property} ${value})
    endif()
  endforeach()

  halo_set_model_flags()
  if(CMAKE_CXX_COMPILER_ID STREQUAL Clang)
    list(APPEND HALO_PLAIN_FLAGS ${HALO_CLANG_FLAGS})
    if(CMAKE_CXX_COMPILER_VERSION MATCHES "^14[.]")
      set(HALO_CLANG_FLAGS ${HALO_CLANG_14_FLAGS})
    endif()
    list(JOIN HALO_CLANG_FLAGS " " flags)
    target_compile_options(${fast} PRIVATE "SHELL:${flags}")
  endif()
  # Through a library that is linked last, so that they follow the options of halo::api and of any other library.
  list(JOIN HALO_PLAIN_FLAGS " " flags)
  add_library(${plain}_flags INTERFACE)
  target_compile_options(${plain}_flags INTERFACE "SHELL:${flags}")
  target_link_options(${plain}_flags INTERFACE LINKER:-Bsymbolic)
  target_link_libraries(${plain} PRIVATE ${plain}_flags)
  # A source file's own flags come later still, and so do its pragmas and attributes. halo's own models have none.
  if(TARGET halo::halo)
    get_target_property(program halo::halo LOCATION)
    foreach(language C CXX)
      get_property(launcher TARGET ${plain} PROPERTY ${language}_COMPILER_LAUNCHER)
      set_property(TARGET ${plain} PROPERTY ${language}_COMPILER_LAUNCHER
        ${program} compile-plainly "--last=-fno-fast-math -ffp-contract=off ${flags}" -- ${launcher})
    endforeach()
  endif()
endfunction()
