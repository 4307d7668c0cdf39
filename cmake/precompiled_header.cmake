# One precompiled header for all modules. It has only the headers of other projects, so no edit here invalidates it.
set(PALDERA_PRECOMPILED_HEADERS
    algorithm array atomic chrono coroutine deque filesystem functional list map memory mutex optional ranges set span
    string thread unordered_map variant vector boost/intrusive/list.hpp fmt/format.h
    google/protobuf/generated_enum_reflection.h google/protobuf/generated_message_reflection.h
    google/protobuf/map_entry.h google/protobuf/map_field_inl.h google/protobuf/message.h
    google/protobuf/unknown_field_set.h)
list(TRANSFORM PALDERA_PRECOMPILED_HEADERS REPLACE "(.+)" "<\\1>")

file(CONFIGURE OUTPUT precompiled_header.cxx CONTENT "")
add_library(paldera_precompiled_header OBJECT ${PROJECT_BINARY_DIR}/precompiled_header.cxx)
target_link_libraries(paldera_precompiled_header PRIVATE fmt::fmt spdlog::spdlog protobuf::libprotobuf)
target_precompile_headers(paldera_precompiled_header PRIVATE ${PALDERA_PRECOMPILED_HEADERS})
# ccache can only reuse a header that has no timestamp.
target_compile_options(paldera_precompiled_header PRIVATE "SHELL:-Xclang -fno-pch-timestamp")
