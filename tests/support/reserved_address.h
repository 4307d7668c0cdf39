#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "io/event_loop.h"

namespace paldera {

// A loopback port that is bound and not listening: it refuses connections until a transport listens there too.
class ReservedAddress {
 public:
  explicit ReservedAddress(EventLoop& loop) : socket_(loop.get_io_context(), boost::asio::ip::tcp::v4()) {
    socket_.set_option(boost::asio::socket_base::reuse_address(true));
    socket_.bind({boost::asio::ip::address_v4::loopback(), 0});
  }

  std::string get_address() const { return fmt::format("127.0.0.1:{}", socket_.local_endpoint().port()); }

 private:
  boost::asio::ip::tcp::socket socket_;
};

}  // namespace paldera
