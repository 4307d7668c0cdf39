#include "devcluster/certificates.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <array>
#include <memory>

namespace paldera {
namespace {

constexpr long kSecondsPerDay = 86400;
constexpr long kValidityDays = 3650;

template <auto kFree>
struct OpenSslDeleter {
  void operator()(auto* object) const { kFree(object); }
};
using BioPointer = std::unique_ptr<BIO, OpenSslDeleter<BIO_free>>;
using KeyPointer = std::unique_ptr<EVP_PKEY, OpenSslDeleter<EVP_PKEY_free>>;
using CertificatePointer = std::unique_ptr<X509, OpenSslDeleter<X509_free>>;
using ExtensionPointer = std::unique_ptr<X509_EXTENSION, OpenSslDeleter<X509_EXTENSION_free>>;
using Extensions = std::vector<std::pair<int, std::string>>;

Error make_openssl_error(std::string_view action) {
  const char* const reason = ERR_reason_error_string(ERR_get_error());
  return make_error(ErrorCode::kInternal, "cannot {}: {}", action, reason != nullptr ? reason : "unknown cause");
}

BioPointer open_text(const std::string& text) { return BioPointer(BIO_new_mem_buf(text.data(), int(text.size()))); }

CertificatePointer read_certificate(const std::string& text) {
  return CertificatePointer(PEM_read_bio_X509(open_text(text).get(), nullptr, nullptr, nullptr));
}

std::string get_written_text(BIO* output) {
  char* data = nullptr;
  const long size = BIO_get_mem_data(output, &data);
  return {data, static_cast<std::size_t>(size)};
}

bool is_ip_address(const std::string& host) {
  in6_addr parsed{};
  return inet_pton(AF_INET, host.c_str(), &parsed) == 1 || inet_pton(AF_INET6, host.c_str(), &parsed) == 1;
}

KeyPointer read_private_key(const std::string& text) {
  return KeyPointer(PEM_read_bio_PrivateKey(open_text(text).get(), nullptr, nullptr, nullptr));
}

void set_serial_and_validity(X509* certificate) {
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), std::stoull(generate_random_hex(8), nullptr, 16));
  X509_gmtime_adj(X509_getm_notBefore(certificate), -kSecondsPerDay);
  X509_gmtime_adj(X509_getm_notAfter(certificate), kValidityDays * kSecondsPerDay);
}

// Self-signed if `issuer` is null.
Result<CertifiedKey> create_certificate(const std::string& common_name, Extensions extensions, X509* issuer,
                                        EVP_PKEY* issuer_key) {
  const KeyPointer key(EVP_EC_gen("P-256"));
  const CertificatePointer certificate(X509_new());
  if (!key || !certificate) return make_openssl_error("generate a key");
  if (issuer == nullptr) {
    issuer = certificate.get();
    issuer_key = key.get();
  }
  X509_set_version(certificate.get(), X509_VERSION_3);
  set_serial_and_validity(certificate.get());
  X509_set_pubkey(certificate.get(), key.get());
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate.get()), "CN", MBSTRING_UTF8,
                             reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1, 0);
  X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer));

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate.get(), nullptr, nullptr, 0);
  extensions.insert(extensions.end(), {{NID_subject_key_identifier, "hash"}, {NID_authority_key_identifier, "keyid"}});
  for (const auto& [extension_id, value] : extensions) {
    const ExtensionPointer extension(X509V3_EXT_conf_nid(nullptr, &context, extension_id, value.c_str()));
    if (!extension || X509_add_ext(certificate.get(), extension.get(), -1) != 1) {
      return make_openssl_error(fmt::format("add the certificate extension '{}'", value));
    }
  }

  const BioPointer certificate_text(BIO_new(BIO_s_mem()));
  const BioPointer key_text(BIO_new(BIO_s_mem()));
  if (X509_sign(certificate.get(), issuer_key, EVP_sha256()) == 0 ||
      PEM_write_bio_X509(certificate_text.get(), certificate.get()) != 1 ||
      PEM_write_bio_PrivateKey(key_text.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) != 1) {
    return make_openssl_error("sign a certificate");
  }
  return CertifiedKey{get_written_text(certificate_text.get()), get_written_text(key_text.get())};
}

}  // namespace

Result<CertifiedKey> generate_certificate_authority(const std::string& common_name) {
  return create_certificate(common_name,
                            {{NID_basic_constraints, "critical,CA:TRUE"}, {NID_key_usage, "critical,keyCertSign"}},
                            nullptr, nullptr);
}

Result<std::string> extend_certificate_authority(const CertifiedKey& authority) {
  const BioPointer input = open_text(authority.certificate);
  const CertificatePointer certificate(PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr));
  const KeyPointer key = read_private_key(authority.private_key);
  if (!certificate || !key || X509_check_private_key(certificate.get(), key.get()) != 1)
    return make_openssl_error("read the certificate authority");
  set_serial_and_validity(certificate.get());
  const BioPointer output(BIO_new(BIO_s_mem()));
  if (X509_sign(certificate.get(), key.get(), EVP_sha256()) == 0 ||
      PEM_write_bio_X509(output.get(), certificate.get()) != 1) {
    return make_openssl_error("sign the certificate authority");
  }
  return get_written_text(output.get()) +
         authority.certificate.substr(authority.certificate.size() - BIO_ctrl_pending(input.get()));
}

Result<CertifiedKey> issue_certificate(const CertifiedKey& authority, const std::string& common_name,
                                       const std::vector<std::string>& hosts, CertificateUse use) {
  const CertificatePointer issuer = read_certificate(authority.certificate);
  const KeyPointer key = read_private_key(authority.private_key);
  if (!issuer || !key || X509_check_private_key(issuer.get(), key.get()) != 1)
    return make_openssl_error("read the certificate authority");
  std::vector<std::string> names;
  for (const std::string& host : hosts) names.push_back((is_ip_address(host) ? "IP:" : "DNS:") + host);
  return create_certificate(
      common_name,
      {{NID_basic_constraints, "critical,CA:FALSE"},
       {NID_key_usage, "critical,digitalSignature"},
       {NID_ext_key_usage, use == CertificateUse::kServer ? "serverAuth" : "serverAuth,clientAuth"},
       {NID_subject_alt_name, fmt::format("{}", fmt::join(names, ","))}},
      issuer.get(), key.get());
}

bool is_certificate_issued_by(const std::string& certificate, const std::string& authority_certificate) {
  const CertificatePointer subject = read_certificate(certificate);
  const CertificatePointer issuer = read_certificate(authority_certificate);
  return subject && issuer && X509_check_issued(issuer.get(), subject.get()) == X509_V_OK;
}

std::string get_common_name(const std::string& certificate) {
  const CertificatePointer subject = read_certificate(certificate);
  std::array<char, 256> name{};
  if (subject)
    X509_NAME_get_text_by_NID(X509_get_subject_name(subject.get()), NID_commonName, name.data(), name.size());
  return name.data();
}

std::string generate_random_hex(std::size_t size_bytes) {
  std::vector<unsigned char> bytes(size_bytes);
  CHECK(RAND_bytes(bytes.data(), static_cast<int>(bytes.size())) == 1);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

}  // namespace paldera
