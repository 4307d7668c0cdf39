#pragma once

#include "http/socket_connection.h"
#include "io/io_loops.h"

namespace paldera::http {

// Returns a connection for use on `owner` whose socket and TLS move to the I/O loop `loop_index` of `owner` at the
// first large body. Connections with small messages never pay for messages between loops. Nothing is read ahead.
std::unique_ptr<Connection> create_offloading_connection(std::unique_ptr<MovableConnection> connection, Runtime owner,
                                                         std::size_t loop_index);

}  // namespace paldera::http
