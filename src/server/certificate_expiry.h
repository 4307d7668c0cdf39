#pragma once

#include <chrono>
#include <optional>

#include "io/transport.h"

namespace paldera {

// When the certificate of `tls` stops being valid: the earliest end among it, the rest of its chain and the authority
// of `tls` that has issued the chain. Empty without a certificate.
std::optional<std::chrono::sys_seconds> find_certificate_expiry(const TlsMaterial& tls);

}  // namespace paldera
