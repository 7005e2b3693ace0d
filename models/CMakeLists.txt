file(GLOB sources CONFIGURE_DEPENDS */*.cpp)
foreach(source ${sources})
  get_filename_component(name ${source} NAME_WE)
  halo_add_model(${name} ${source} ${PROJECT_BINARY_DIR}/lib/halo/models)
  install(TARGETS model_${name} DESTINATION lib/halo/models)
  add_dependencies(halo model_${name})
endforeach()

# A run stores its model's sources.
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/lib/halo)
file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${PROJECT_BINARY_DIR}/lib/halo/model_sources SYMBOLIC)
install(DIRECTORY ./ DESTINATION lib/halo/model_sources FILES_MATCHING PATTERN *.cpp PATTERN *.hpp)

# The models' headers, for the tests that look inside their agents.
add_library(halo_models INTERFACE)
target_include_directories(halo_models INTERFACE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(halo_models INTERFACE halo_api)
