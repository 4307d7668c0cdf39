#pragma once

#include "base/file_descriptor.h"
#include "io/tcp_sockets.h"

namespace paldera {

// A connected socket on its way from one loop to another.
class DetachedSocket {
 public:
  // On the old loop. Cancels the operations of `socket`.
  void detach_from(TcpSocket::lowest_layer_type& socket) {
    // The endpoint of a broken connection is unknown, and only its address family is needed.
    boost::system::error_code error;
    protocol_ = socket.local_endpoint(error).protocol();
    if (socket.is_open()) descriptor_ = FileDescriptor(socket.release(error));
  }

  // On the new loop. After a failure the socket is closed, which its next operation reports.
  TcpSocket attach_to(boost::asio::io_context& io_context) {
    TcpSocket socket(io_context);
    boost::system::error_code error;
    if (descriptor_.is_open()) socket.assign(protocol_, descriptor_.get(), error);
    if (socket.is_open()) std::ignore = descriptor_.release();
    socket.non_blocking(true, error);
    return socket;
  }

 private:
  boost::asio::ip::tcp protocol_ = boost::asio::ip::tcp::v4();
  FileDescriptor descriptor_;
};

}  // namespace paldera
