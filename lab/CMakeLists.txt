file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_executable(varve-lab ${sources})
target_include_directories(varve-lab PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(varve-lab PRIVATE varve_core CLI11::CLI11 PkgConfig::httplib PkgConfig::nbd)
