# The flags that a model gets beside those of halo::api. src/model/compile.cpp uses them too.
macro(halo_set_model_flags)
  # For both builds. They come last, and so undo what a project's own flags may have turned on.
  set(HALO_ARITHMETIC_FLAGS -fno-fast-math -ffp-contract=off -fno-tree-vectorize -fno-tree-slp-vectorize -fno-openmp-simd)
  # A loop that never ends could otherwise be left out, and the rule would go on from a state that it cannot reach.
  list(APPEND HALO_ARITHMETIC_FLAGS -fno-finite-loops)
  set(HALO_MODEL_FLAGS ${HALO_ARITHMETIC_FLAGS} -fno-strict-aliasing -fwrapv)
  # A large frame would otherwise skip the guard below its stack, and write in whatever memory is there.
  list(APPEND HALO_MODEL_FLAGS -fstack-clash-protection)
  # The fast build has no use for errno. The plain one is what the reference runs.
  set(HALO_FAST_FLAGS -fno-math-errno)
  set(HALO_PLAIN_FLAGS -DHALO_PLAIN_BUILD -O2 -fmath-errno)
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
    list(APPEND HALO_MODEL_FLAGS -march=x86-64 -mno-sse3 -mfpmath=sse)
    list(APPEND HALO_ARITHMETIC_FLAGS -mfpmath=sse)
  endif()
  # Otherwise clang++ takes max(0, max(x, 0)) for max(x, 0), which may be -0. Never give this flag to g++ 12.
  set(HALO_CLANG_FLAGS -frounding-math)
  set(HALO_GCC_FLAGS -fno-tree-loop-vectorize)
  # An uninitialised local would hold what the agent before it left there. clang++ 14 takes this only so.
  list(APPEND HALO_CLANG_FLAGS -Xclang -ftrivial-auto-var-init=zero)
  # g++ would drop the zeros before a constructor, and give none to a variable that a function returns.
  list(APPEND HALO_GCC_FLAGS -ftrivial-auto-var-init=zero -flifetime-dse=1 -fno-elide-constructors)
endmacro()

# Builds a model's plug-in as <folder>/<name>.so, with its plain build inside. Its target is model_<name>.
# The sources, definitions, options and libraries that the calling directory gives that target are in both builds.
function(halo_add_model name source folder)
  set(fast model_${name})
  set(plain model_${name}_plain)
  foreach(target ${fast} ${plain})
    add_library(${target} MODULE)
    set_target_properties(${target} PROPERTIES PREFIX "" CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON)
    # halo reads the text of every header.
    set_target_properties(${target} PROPERTIES DISABLE_PRECOMPILE_HEADERS ON)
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
  if(TARGET halo::halo)
    add_custom_command(TARGET ${fast} POST_BUILD VERBATIM COMMAND_EXPAND_LISTS
      COMMAND halo::halo attach-sources $<TARGET_FILE:${fast}> "$<TARGET_OBJECTS:${fast}>")
    # A library may be defined later, in a directory that does not see halo::halo.
    get_target_property(program halo::halo LOCATION)
    set_property(GLOBAL PROPERTY HALO_PROGRAM ${program})
    cmake_language(EVAL CODE
      "cmake_language(DEFER DIRECTORY [[${CMAKE_SOURCE_DIR}]] CALL halo_make_libraries_exact ${fast})")
  endif()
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
  if(CMAKE_CXX_COMPILER_ID MATCHES Clang)
    list(APPEND HALO_MODEL_FLAGS ${HALO_CLANG_FLAGS})
  else()
    list(APPEND HALO_MODEL_FLAGS ${HALO_GCC_FLAGS})
  endif()
  halo_give_last_flags(${fast} ${HALO_MODEL_FLAGS} ${HALO_FAST_FLAGS})
  halo_give_last_flags(${plain} ${HALO_MODEL_FLAGS} ${HALO_PLAIN_FLAGS})
  target_link_options(${plain} PRIVATE LINKER:-Bsymbolic)
endfunction()

# Gives a model's arithmetic to the libraries that `target` links, directly or not, and that this project builds.
function(halo_make_libraries_exact target)
  halo_set_model_flags()
  list(JOIN HALO_ARITHMETIC_FLAGS " " flags)
  if(CMAKE_CXX_COMPILER_ID MATCHES Clang)
    # It warns that these override the library's own, by a name that depends on its version.
    string(APPEND flags " -Wno-unknown-warning-option -Wno-overriding-t-option -Wno-overriding-option")
  else()
    string(APPEND flags " -fno-tree-loop-vectorize -fno-single-precision-constant")
  endif()
  get_property(own TARGET ${target} PROPERTY LINK_LIBRARIES)
  get_property(passed_on TARGET ${target} PROPERTY INTERFACE_LINK_LIBRARIES)
  get_property(objects TARGET ${target} PROPERTY SOURCES)
  list(FILTER objects INCLUDE REGEX "TARGET_OBJECTS:")
  # Names may stand inside generator expressions.
  string(REGEX MATCHALL "[A-Za-z0-9_.+-]+(::[A-Za-z0-9_.+-]+)*" names "${own};${passed_on};${objects}")
  foreach(library IN LISTS names)
    if(NOT TARGET ${library})
      continue()
    endif()
    get_property(library TARGET ${library} PROPERTY NAME) # not that of an alias
    get_property(is_done TARGET ${library} PROPERTY HALO_IS_EXACT)
    if(is_done)
      continue()
    endif()
    set_property(TARGET ${library} PROPERTY HALO_IS_EXACT ON)
    get_property(type TARGET ${library} PROPERTY TYPE)
    get_property(is_imported TARGET ${library} PROPERTY IMPORTED)
    if(type MATCHES "STATIC|OBJECT" AND NOT is_imported)
      halo_run_compiler_of(${library} "${flags} -DHALO_LIBRARY")
    endif()
    halo_make_libraries_exact(${library})
  endforeach()
endfunction()

# A source file's own flags, pragmas and attributes come after a target's, so halo runs the compiler.
function(halo_run_compiler_of target last_flags)
  get_property(program GLOBAL PROPERTY HALO_PROGRAM)
  foreach(language C CXX)
    get_property(launcher TARGET ${target} PROPERTY ${language}_COMPILER_LAUNCHER)
    set_property(TARGET ${target} PROPERTY ${language}_COMPILER_LAUNCHER
      ${program} compile-plainly "--last=${last_flags}" -- ${launcher})
  endforeach()
endfunction()

# The other arguments are flags that override whatever else `target` is compiled with.
function(halo_give_last_flags target)
  list(JOIN ARGN " " flags)
  if(TARGET halo::halo)
    halo_run_compiler_of(${target} "${flags}")
    get_target_property(program halo::halo LOCATION)
    # The compiler may have a newer libstdc++ than halo.
    get_property(launcher TARGET ${target} PROPERTY CXX_LINKER_LAUNCHER)
    set_property(TARGET ${target} PROPERTY CXX_LINKER_LAUNCHER ${program} link-model -- ${launcher})
  else()
    # halo's own models have none of those. clang-tidy reads these commands, and does not know g++'s flags.
    list(JOIN HALO_GCC_FLAGS " " gcc_flags)
    string(REPLACE "${gcc_flags}" "" flags "${flags}")
    # Through a library that is linked last, so that they follow the options of halo::api.
    add_library(${target}_flags INTERFACE)
    target_compile_options(${target}_flags INTERFACE "SHELL:${flags}")
    target_link_libraries(${target} PRIVATE ${target}_flags)
  endif()
endfunction()
