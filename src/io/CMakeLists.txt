paldera_add_module(io EXCLUDED_SOURCES "/rocksdb_[a-z_]+\\.cpp$" TEST_DEPENDS paldera_rocksdb_store
                   DEPENDS paldera_base OpenSSL::SSL PkgConfig::liburing nlohmann_json::nlohmann_json)

# A library of its own, so that clients do not link RocksDB.
add_library(paldera_rocksdb_store STATIC rocksdb_space.cpp rocksdb_store.cpp)
target_compile_options(paldera_rocksdb_store PRIVATE ${PALDERA_WARNINGS})
target_link_libraries(paldera_rocksdb_store PUBLIC paldera_io ${ROCKSDB_LIBRARY})
