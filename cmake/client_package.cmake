# `cmake --install` installs the client library with its headers and a CMake package. The modules are the transitive
# dependencies of paldera_client; configuration fails if one is missing here.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

set(PALDERA_CLIENT_MODULES proto base io security rpc topology erasure shard_routing client)
set(include_directory ${CMAKE_INSTALL_INCLUDEDIR}/paldera)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/paldera)
foreach(module ${PALDERA_CLIENT_MODULES})
  set_target_properties(paldera_${module} PROPERTIES EXPORT_NAME ${module})
  install(TARGETS paldera_${module} EXPORT paldera INCLUDES DESTINATION ${include_directory})
  if(module STREQUAL proto)
    install(DIRECTORY ${PROJECT_BINARY_DIR}/generated/proto DESTINATION ${include_directory} FILES_MATCHING PATTERN *.h)
  elseif(module STREQUAL shard_routing)
    install(FILES src/shardlog/shard_router.h DESTINATION ${include_directory}/shardlog)
  else()
    install(DIRECTORY src/${module} DESTINATION ${include_directory} FILES_MATCHING PATTERN *.h PATTERN *_test.h EXCLUDE)
  endif()
endforeach()
target_compile_features(paldera_client INTERFACE cxx_std_20)
add_library(paldera::client ALIAS paldera_client)

install(EXPORT paldera NAMESPACE paldera:: DESTINATION ${package_directory} FILE paldera-targets.cmake)
write_basic_package_version_file(${PROJECT_BINARY_DIR}/paldera-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES cmake/paldera-config.cmake cmake/library_dependencies.cmake
              ${PROJECT_BINARY_DIR}/paldera-config-version.cmake DESTINATION ${package_directory})
