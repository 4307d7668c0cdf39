#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace paldera {

// PEM text. Keys are ECDSA P-256.
struct CertifiedKey {
  std::string certificate;
  std::string private_key;
};

enum class CertificateUse { kServer, kServerAndClient };

Result<CertifiedKey> generate_certificate_authority(const std::string& common_name);
// Signs the first certificate of `authority` again, with the same name and key and a new validity period, so what it
// has issued stays valid. Returns it with the rest of the text.
Result<std::string> extend_certificate_authority(const CertifiedKey& authority);
// `hosts` are IP addresses or DNS names.
Result<CertifiedKey> issue_certificate(const CertifiedKey& authority, const std::string& common_name,
                                       const std::vector<std::string>& hosts, CertificateUse use);
// Both are PEM text, of which the first certificate counts.
bool is_certificate_issued_by(const std::string& certificate, const std::string& authority_certificate);
// Of the subject of the first certificate in PEM text. Empty if there is none.
std::string get_common_name(const std::string& certificate);
// Hexadecimal text of `size_bytes` cryptographically random bytes.
std::string generate_random_hex(std::size_t size_bytes);

}  // namespace paldera
