# One precompiled header for all modules. It has only the headers of other projects, so no edit here invalidates it.
#
# A precompiled header records the paths of its inputs. target_precompile_headers() generates inputs in the build
# directory, so ccache could share no object between two checkouts. All inputs of this one are system headers.
set(PALDERA_PRECOMPILED_HEADERS
    algorithm array atomic chrono coroutine deque filesystem functional list map memory mutex optional ranges set span
    string thread unordered_map variant vector boost/intrusive/list.hpp fmt/format.h
    google/protobuf/generated_enum_reflection.h google/protobuf/generated_message_reflection.h
    google/protobuf/map_entry.h google/protobuf/map_field_inl.h google/protobuf/message.h
    google/protobuf/unknown_field_set.h)
list(TRANSFORM PALDERA_PRECOMPILED_HEADERS PREPEND "SHELL:-include ")

# The main file adds nothing, because the headers above have included it.
find_file(PALDERA_PRECOMPILED_MAIN_FILE features.h REQUIRED)
set_source_files_properties(${PALDERA_PRECOMPILED_MAIN_FILE} PROPERTIES LANGUAGE CXX)
add_library(paldera_precompiled_header OBJECT ${PALDERA_PRECOMPILED_MAIN_FILE})
target_link_libraries(paldera_precompiled_header PRIVATE fmt::fmt spdlog::spdlog protobuf::libprotobuf)
# ccache can only reuse a header that has no timestamp.
target_compile_options(paldera_precompiled_header PRIVATE "SHELL:-x c++-header" "SHELL:-Xclang -fno-pch-timestamp"
                                                          -fpch-instantiate-templates ${PALDERA_PRECOMPILED_HEADERS})

function(paldera_use_precompiled_header target)
  set(path ${PROJECT_BINARY_DIR}/CMakeFiles/paldera_precompiled_header.dir${PALDERA_PRECOMPILED_MAIN_FILE}.o)
  get_target_property(sources ${target} SOURCES)
  set_source_files_properties(${sources} PROPERTIES OBJECT_DEPENDS ${path})
  target_compile_options(${target} PRIVATE "SHELL:-include-pch ${path}")
  add_dependencies(${target} paldera_precompiled_header)
endfunction()
