#include "server/certificate_expiry.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <ctime>
#include <memory>
#include <vector>

namespace paldera {
namespace {

using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;

std::vector<Certificate> read_certificates(const std::string& text) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())),
                                                        BIO_free);
  std::vector<Certificate> certificates;
  while (X509* const certificate = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr)) {
    certificates.emplace_back(certificate, X509_free);
  }
  ERR_clear_error();  // The end of the text is an error, which the thread's next TLS call would report.
  return certificates;
}

std::chrono::sys_seconds get_end_time(const Certificate& certificate) {
  std::tm fields{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &fields);
  return std::chrono::sys_seconds(std::chrono::seconds(::timegm(&fields)));
}

}  // namespace

std::optional<std::chrono::sys_seconds> find_certificate_expiry(const TlsMaterial& tls) {
  const std::vector<Certificate> chain = read_certificates(tls.certificate);
  if (chain.empty()) return std::nullopt;
  // A file may hold several certificates of one authority, of which any one suffices.
  std::optional<std::chrono::sys_seconds> authority_end;
  for (const Certificate& authority : read_certificates(tls.ca_certificate)) {
    if (X509_check_issued(authority.get(), chain.back().get()) != X509_V_OK) continue;
    authority_end = std::max(authority_end, std::optional(get_end_time(authority)));
  }
  std::chrono::sys_seconds expiry = authority_end.value_or(std::chrono::sys_seconds::max());
  for (const Certificate& certificate : chain) expiry = std::min(expiry, get_end_time(certificate));
  return expiry;
}

}  // namespace paldera
