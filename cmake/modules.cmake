set(PALDERA_WARNINGS -Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)

# Builds the library paldera_<name> from the sources below the current directory, and the test program <name>_test
# from the *_test.cpp files among them. main.cpp and *_benchmark.cpp belong to neither. CTest runs the tests in
# TEST_SHARD_COUNT processes. The files that match EXCLUDED_SOURCES are left to another library.
function(paldera_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 MODULE "" "TEST_SHARD_COUNT;EXCLUDED_SOURCES" "DEPENDS;TEST_DEPENDS")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS *_test.cpp)
  list(FILTER sources EXCLUDE REGEX "(_test|_benchmark|/main)\\.cpp$")
  if(MODULE_EXCLUDED_SOURCES)
    list(FILTER sources EXCLUDE REGEX ${MODULE_EXCLUDED_SOURCES})
  endif()

  if(sources)
    add_library(paldera_${name} STATIC ${sources})
    target_compile_options(paldera_${name} PRIVATE ${PALDERA_WARNINGS})
    paldera_use_precompiled_header(paldera_${name})
    target_include_directories(paldera_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
    target_link_libraries(paldera_${name} PUBLIC ${MODULE_DEPENDS})
  else()
    add_library(paldera_${name} INTERFACE)
    target_link_libraries(paldera_${name} INTERFACE ${MODULE_DEPENDS})
  endif()

  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_compile_options(${name}_test PRIVATE ${PALDERA_WARNINGS})
    paldera_use_precompiled_header(${name}_test)
    target_link_libraries(${name}_test PRIVATE paldera_${name} paldera_test_support ${MODULE_TEST_DEPENDS}
                                               GTest::gmock_main ${RAPIDCHECK_LIBRARY})
    if(NOT MODULE_TEST_SHARD_COUNT)
      set(MODULE_TEST_SHARD_COUNT 1)
    endif()
    math(EXPR last_index "${MODULE_TEST_SHARD_COUNT} - 1")
    foreach(index RANGE ${last_index})
      add_test(NAME ${name}_test_${index} COMMAND ${name}_test)
      set_tests_properties(
        ${name}_test_${index} PROPERTIES ENVIRONMENT
                                         "GTEST_TOTAL_SHARDS=${MODULE_TEST_SHARD_COUNT};GTEST_SHARD_INDEX=${index}")
    endforeach()
  endif()
endfunction()
