# What a model's author includes and links.
add_library(halo_api INTERFACE)
target_include_directories(halo_api INTERFACE
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:include>)
target_compile_features(halo_api INTERFACE cxx_std_20)
target_compile_options(halo_api INTERFACE ${HALO_FLOAT_FLAGS})
target_link_libraries(halo_api INTERFACE sleef)
add_library(halo::api ALIAS halo_api)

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

include(${CMAKE_CURRENT_LIST_DIR}/HaloModel.cmake)
