# libpaldera.so runs inside other people's programs, so it compiles the client's modules a second time: as position-
# independent code, and without tcmalloc. Only the target paldera_c builds it, and only the component c installs it.
set_property(DIRECTORY PROPERTY LINK_LIBRARIES "")
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
# The library's threads still run during the host's exit handlers (process_hooks.cpp).
add_compile_options(-fno-c++-static-destructors)

foreach(module ${PALDERA_CLIENT_MODULES})
  get_target_property(sources paldera_${module} SOURCES)
  list(APPEND module_sources ${sources})
  get_target_property(libraries paldera_${module} LINK_LIBRARIES)
  list(APPEND module_libraries ${libraries})
endforeach()
list(FILTER module_libraries EXCLUDE REGEX "^paldera_|tcmalloc")

add_library(paldera_c_modules STATIC EXCLUDE_FROM_ALL ${module_sources})
add_dependencies(paldera_c_modules paldera_proto)
set_target_properties(paldera_c_modules PROPERTIES EXPORT_COMPILE_COMMANDS OFF CXX_VISIBILITY_PRESET hidden)
target_include_directories(paldera_c_modules PUBLIC ${PROJECT_SOURCE_DIR}/src)
target_include_directories(paldera_c_modules SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/generated)
target_link_libraries(paldera_c_modules PUBLIC ${module_libraries})

add_library(paldera_c SHARED EXCLUDE_FROM_ALL client_thread.cpp event_queue.cpp paldera.cpp process_hooks.cpp
                                              sequential_reader.cpp)
set_target_properties(
  paldera_c PROPERTIES OUTPUT_NAME paldera VERSION 1.0.0 SOVERSION 1 LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib
                       LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_compile_options(paldera_c PRIVATE ${PALDERA_WARNINGS})
target_link_libraries(paldera_c PRIVATE paldera_c_modules)
# nodelete: libprotobuf keeps pointers into this library.
target_link_options(paldera_c PRIVATE
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map,--no-undefined,--as-needed,-z,nodelete)

set(pkgconfig_directory ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
file(RELATIVE_PATH relative_prefix /${pkgconfig_directory} /)
configure_file(paldera.pc.in paldera.pc @ONLY)
install(TARGETS paldera_c LIBRARY COMPONENT c EXCLUDE_FROM_ALL)
install(FILES paldera.h TYPE INCLUDE COMPONENT c EXCLUDE_FROM_ALL)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/paldera.pc DESTINATION ${pkgconfig_directory} COMPONENT c EXCLUDE_FROM_ALL)
