# cmake -DSOURCES=... -DOUTPUT=... -P JoinTests.cmake pastes files of tests into one. Each file's unnamed namespace gets
# the file's name, so that their private names need not differ.
foreach(source ${SOURCES})
  file(READ ${source} text)
  cmake_path(GET source STEM name)
  string(REPLACE "\nnamespace {\n" "\nnamespace ${name} {\n" text "${text}")
  file(RELATIVE_PATH path ${CMAKE_CURRENT_LIST_DIR}/.. ${source})  # the same in every clone, for ccache
  string(APPEND joined "#line 1 \"${path}\"\n${text}")
endforeach()
file(WRITE ${OUTPUT} "${joined}")
