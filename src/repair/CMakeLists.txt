paldera_add_module(repair DEPENDS paldera_manager paldera_client)

find_package(benchmark REQUIRED)
add_executable(segment_listing_benchmark EXCLUDE_FROM_ALL segment_listing_benchmark.cpp)
target_compile_options(segment_listing_benchmark PRIVATE ${PALDERA_WARNINGS})
target_link_libraries(segment_listing_benchmark PRIVATE paldera_repair paldera_metadata paldera_test_support
                                                        benchmark::benchmark_main)
