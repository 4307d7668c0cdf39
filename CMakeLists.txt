cmake_minimum_required(VERSION 3.25)
project(paldera VERSION 0.7.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

set(PALDERA_SANITIZERS "" CACHE STRING "Value of -fsanitize=, empty for none")
if(PALDERA_SANITIZERS)
  add_compile_options(-O1 -fsanitize=${PALDERA_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${PALDERA_SANITIZERS})
else()
  # Coroutine frames, messages and page-aligned cells are allocated at a high rate, which is slow in glibc's malloc.
  find_library(TCMALLOC_LIBRARY tcmalloc_minimal REQUIRED)
  link_libraries(${TCMALLOC_LIBRARY})
endif()

enable_testing()
include(cmake/dependencies.cmake)
include(cmake/precompiled_header.cmake)
include(cmake/modules.cmake)

add_subdirectory(proto)
# A module depends only on modules that precede it in this list.
foreach(module base io http security rpc topology erasure chunkstore shardlog metadata manager client repair hardware replication
               relocation s3 status fsck server devcluster fuse bench cli)
  add_subdirectory(src/${module})
endforeach()
include(cmake/client_package.cmake)
add_subdirectory(src/capi)
add_subdirectory(examples/detector_writer)
add_subdirectory(tests/support)
add_subdirectory(tests/simulation)
add_subdirectory(tests/rebuild_model)
add_subdirectory(tests/backlog_model)
add_subdirectory(tests/faulty_file)
add_subdirectory(tests/fuzz)
