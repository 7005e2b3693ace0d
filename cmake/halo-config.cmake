# find_package(halo) gives the program halo::halo, the headers halo::api, and halo_add_model.
include(${CMAKE_CURRENT_LIST_DIR}/halo-targets.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/HaloModel.cmake)
