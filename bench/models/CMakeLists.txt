# Models that exist only to be measured. They are found by name, like the shipped models.
foreach(name wide_spheres churning_spheres plain_spheres oxygen_ball questions)
  halo_add_model(${name} ${name}.cpp ${PROJECT_BINARY_DIR}/lib/halo/models)
  add_dependencies(halo model_${name})
endforeach()
halo_add_model(plain_cortex plain_cortex/cortex.cpp ${PROJECT_BINARY_DIR}/lib/halo/models)
add_dependencies(halo model_plain_cortex)
