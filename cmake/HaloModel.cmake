# Builds a model's plug-in as <folder>/<name>.so. Its target is model_<name>.
function(halo_add_model name source folder)
  add_library(model_${name} MODULE ${source})
  target_link_libraries(model_${name} PRIVATE halo::api)
  target_compile_options(model_${name} PRIVATE -fopenmp-simd $<$<CXX_COMPILER_ID:Clang>:-Wno-pass-failed>)
  set_target_properties(model_${name} PROPERTIES
    PREFIX "" OUTPUT_NAME ${name} LIBRARY_OUTPUT_DIRECTORY ${folder}
    CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON)
endfunction()
