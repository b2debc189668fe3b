add_library(nbdkit-varve MODULE plugin.cc)
set_target_properties(nbdkit-varve PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
target_link_libraries(nbdkit-varve PRIVATE varve_core)
