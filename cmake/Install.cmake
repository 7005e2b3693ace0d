# The program finds its files from its own place, so the build folder has the shape of an installation.
foreach(folder include share)
  file(CREATE_LINK ${PROJECT_SOURCE_DIR}/${folder} ${PROJECT_BINARY_DIR}/${folder} SYMBOLIC)
  install(DIRECTORY ${folder} DESTINATION . USE_SOURCE_PERMISSIONS)
endforeach()

# It translates models in Python with a halosim of its own version.
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/lib/halo/python)
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/python/halosim ${PROJECT_BINARY_DIR}/lib/halo/python/halosim SYMBOLIC)
install(DIRECTORY python/halosim DESTINATION lib/halo/python PATTERN __pycache__ EXCLUDE)

# The old kind of search path also serves the libraries' own needs, and those of plug-ins.
set_target_properties(halo PROPERTIES INSTALL_RPATH "$ORIGIN/../lib")
target_link_options(halo PRIVATE LINKER:--disable-new-dtags)

set_target_properties(halo_api PROPERTIES EXPORT_NAME api)
install(TARGETS halo halo_api EXPORT halo-targets RUNTIME DESTINATION bin)
install(PROGRAMS ${PROJECT_BINARY_DIR}/bin/etcd DESTINATION bin OPTIONAL)
install(FILES LICENSE DESTINATION share/doc/halo)

include(CMakePackageConfigHelpers)
write_basic_package_version_file(halo-config-version.cmake COMPATIBILITY AnyNewerVersion)
install(EXPORT halo-targets NAMESPACE halo:: DESTINATION lib/cmake/halo)
install(FILES cmake/halo-config.cmake cmake/HaloModel.cmake ${PROJECT_BINARY_DIR}/halo-config-version.cmake
  DESTINATION lib/cmake/halo)
