paldera_add_module(simulation TEST_SHARD_COUNT 32 DEPENDS paldera_server paldera_bench paldera_test_support TEST_DEPENDS paldera_fsck)

add_executable(paldera_simulator simulator/main.cpp)
target_compile_options(paldera_simulator PRIVATE ${PALDERA_WARNINGS})
target_link_libraries(paldera_simulator PRIVATE paldera_simulation)

add_executable(replication_benchmark replication_benchmark/main.cpp)
target_compile_options(replication_benchmark PRIVATE ${PALDERA_WARNINGS})
target_link_libraries(replication_benchmark PRIVATE paldera_simulation)

if(NOT PALDERA_SANITIZERS)
  add_test(NAME simulator_seeds COMMAND paldera_simulator --count 100)
else()
  add_test(NAME simulator_seeds COMMAND paldera_simulator --count 8)
endif()
