#include "io/tls_stream.h"

#include <boost/asio/ssl/error.hpp>

#include "base/check.h"
#include "io/asio_operation.h"

namespace paldera {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr std::size_t kReadBufferBytes = 128 * kKiB;
constexpr std::size_t kChannelBindingBytes = 32;

// A BIO that appends to the std::string in its data pointer.
const BIO_METHOD* get_string_output_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "string output");
    CHECK(method != nullptr);
    BIO_meth_set_write(method, [](BIO* bio, const char* bytes, int size) {
      static_cast<std::string*>(BIO_get_data(bio))->append(bytes, size);
      return size;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return kMethod;
}

}  // namespace

TlsStream::TlsStream(TcpSocket socket, asio::ssl::context& context)
    : socket_(std::move(socket)), session_(SSL_new(context.native_handle()), &SSL_free) {
  socket_.non_blocking(true, read_error_);
  BIO* const input = BIO_new_socket(socket_.native_handle(), BIO_NOCLOSE);
  BIO* const output = BIO_new(get_string_output_method());
  CHECK(session_ != nullptr && input != nullptr && output != nullptr);
  BIO_set_data(output, &ciphertext_);
  BIO_set_init(output, 1);
  SSL_set_bio(session_.get(), input, output);
  SSL_set_read_ahead(session_.get(), 1);
  SSL_set_default_read_buffer_len(session_.get(), kReadBufferBytes);
  SSL_set_mode(session_.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_set_options(session_.get(), SSL_OP_NO_RENEGOTIATION);
}

Task<Status> TlsStream::run_handshake(std::optional<std::string> server_host) {
  if (server_host) {
    CO_RETURN_IF_ERROR(require_server_host(session_.get(), *server_host));
    SSL_set_connect_state(session_.get());
  } else {
    SSL_set_accept_state(session_.get());
  }
  const std::shared_ptr<TlsStream> self = shared_from_this();
  error_code error = read_error_;
  while (!error) {
    ERR_clear_error();
    const int result = SSL_do_handshake(session_.get());
    error = get_call_error(result);
    // After a failure, the output is the alert that tells the peer the cause.
    const AsioOutcome sent = co_await await_asio_operation(self, [&](auto handler) { send_ciphertext(handler); });
    if (!error) error = sent.error;
    if (error) break;
    if (result == 1) co_return Status{};
    error = (co_await await_asio_operation(self, [&](auto handler) {
              socket_.async_wait(TcpSocket::wait_read, std::move(handler));
            })).error;
  }
  const bool is_trusted = SSL_get_verify_result(session_.get()) == X509_V_OK;
  co_return add_verification_failure(
      {is_trusted ? ErrorCode::kUnavailable : ErrorCode::kUnauthenticated, error.message()}, session_.get(),
      server_host.value_or(""));
}

std::string TlsStream::export_channel_binding() {
  constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";
  std::string binding(kChannelBindingBytes, '\0');
  CHECK(SSL_export_keying_material(session_.get(), reinterpret_cast<unsigned char*>(binding.data()), binding.size(),
                                   kLabel.data(), kLabel.size(), nullptr, 0, 0) == 1);
  return binding;
}

error_code TlsStream::encrypt_bytes(asio::const_buffer plaintext) {
  ERR_clear_error();
  std::size_t size = 0;
  if (SSL_write_ex(session_.get(), plaintext.data(), plaintext.size(), &size) == 1) return {};
  return asio::ssl::error::unexpected_result;
}

std::size_t TlsStream::decrypt_bytes(asio::mutable_buffer plaintext) {
  // OpenSSL keeps the descriptor's number, which may belong to another file once the socket is closed.
  if (!socket_.is_open()) read_error_ = asio::error::bad_descriptor;
  ERR_clear_error();
  std::size_t total_size = 0;
  for (std::size_t size = 0; !read_error_ && plaintext.size() > 0; plaintext += size) {
    if (const int result = SSL_read_ex(session_.get(), plaintext.data(), plaintext.size(), &size); result != 1) {
      read_error_ = get_call_error(result);
      break;
    }
    total_size += size;
  }
  return total_size;
}

error_code TlsStream::get_call_error(int result) const {
  const int error_number = errno;
  switch (SSL_get_error(session_.get(), result)) {
    case SSL_ERROR_NONE:
    case SSL_ERROR_WANT_READ:
      return {};
    case SSL_ERROR_SSL:
      return {static_cast<int>(ERR_get_error()), asio::error::get_ssl_category()};
    case SSL_ERROR_SYSCALL:
      if (error_number != 0) return {error_number, boost::system::system_category()};
      [[fallthrough]];
    default:
      return asio::error::eof;
  }
}

}  // namespace paldera
