#pragma once

#include <optional>
#include <vector>

#include "http/chunk_decoder.h"
#include "s3/digest.h"
#include "s3/signature.h"

namespace paldera::s3 {

// Turns the HTTP body of a request into its payload. It removes aws-chunked framing, and verifies the length and every
// checksum and signature that the client sent. The payload is unverified until finish_body() has succeeded.
class BodyDecoder {
 public:
  // With `verifies_checksum_fields` false, the x-amz-checksum-* header fields describe something other than the body.
  static Result<BodyDecoder> create(const http::Fields& fields, const Authorization& authorization,
                                    const Signer& signer, bool verifies_checksum_fields);

  std::optional<std::uint64_t> get_declared_size() const { return declared_size_; }
  // The same if the body is the payload itself.
  std::optional<std::uint64_t> get_unframed_size() const { return chunk_decoder_ ? std::nullopt : declared_size_; }
  // Whether decode_bytes() reads every byte.
  bool reads_payload() const { return chunk_decoder_ || !checks_.empty(); }
  Result<BufferList> decode_bytes(Buffer input);
  // Returns the verified x-amz-checksum-* fields.
  Result<http::Fields> finish_body();

 private:
  struct Check {
    std::string field_name;
    Digest digest;
    std::optional<std::string> expected_value;  // Unset: in the trailer.
  };

  BodyDecoder() = default;

  Status configure_framing(const http::Fields& fields, const Authorization& authorization);
  Status add_check(std::string field_name, std::string_view algorithm_name, std::optional<std::string_view> base64);
  Status accept_payload(const Buffer& data);
  Status verify_chunk_signature();
  Status verify_trailer() const;

  std::optional<http::ChunkDecoder> chunk_decoder_;
  std::optional<Signer> signer_;  // These two are set if the chunks are signed.
  std::optional<Digest> chunk_digest_;
  std::string previous_signature_;
  std::vector<Check> checks_;
  std::optional<std::uint64_t> declared_size_;
  std::uint64_t size_ = 0;
};

// The algorithm's name if `field_name` is that of a checksum value, such as x-amz-checksum-crc32.
std::optional<std::string_view> get_checksum_algorithm_name(std::string_view field_name);

}  // namespace paldera::s3
