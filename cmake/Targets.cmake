# What a model's author includes and links.
add_library(halo_api INTERFACE)
target_include_directories(halo_api INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(halo_api INTERFACE sleef)

# Builds src/<folder> as halo_<folder>. The other arguments are the libraries that it may use.
function(halo_add_layer folder)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  file(GLOB_RECURSE protos CONFIGURE_DEPENDS ${folder}/*.proto)
  if(NOT sources)
    add_library(halo_${folder} INTERFACE)
    target_link_libraries(halo_${folder} INTERFACE ${ARGN})
    return()
  endif()
  add_library(halo_${folder} STATIC ${sources} ${protos})
  target_include_directories(halo_${folder} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(halo_${folder} SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/src)
  target_link_libraries(halo_${folder} PUBLIC ${ARGN})
  if(protos)
    protobuf_generate(TARGET halo_${folder} IMPORT_DIRS ${PROJECT_SOURCE_DIR}/src)
    target_link_libraries(halo_${folder} PUBLIC protobuf::libprotobuf)
  endif()
endfunction()

# Builds a model's plug-in as <folder>/<name>.so.
function(halo_add_model name source folder)
  add_library(model_${name} MODULE ${source})
  target_link_libraries(model_${name} PRIVATE halo_api)
  target_compile_options(model_${name} PRIVATE -fopenmp-simd)
  set_target_properties(model_${name} PROPERTIES
    PREFIX "" OUTPUT_NAME ${name} LIBRARY_OUTPUT_DIRECTORY ${folder}
    CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON)
endfunction()
