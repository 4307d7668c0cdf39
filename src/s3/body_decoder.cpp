#include "s3/body_decoder.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "io/base64.h"
#include "s3/errors.h"

namespace paldera::s3 {
namespace {

constexpr std::string_view kContentHashField = "x-amz-content-sha256";
constexpr std::string_view kTrailerSignatureField = "x-amz-trailer-signature";
constexpr std::size_t kMaxCheckCount = 8;

}  // namespace

std::optional<std::string_view> get_checksum_algorithm_name(std::string_view field_name) {
  if (!field_name.starts_with(kChecksumFieldPrefix)) return std::nullopt;
  const std::string_view name = field_name.substr(kChecksumFieldPrefix.size());
  if (name == "algorithm" || name == "mode" || name == "type") return std::nullopt;
  return name;
}

Result<BodyDecoder> BodyDecoder::create(const http::Fields& fields, const Authorization& authorization,
                                        const Signer& signer, bool verifies_checksum_fields) {
  BodyDecoder decoder;
  RETURN_IF_ERROR(decoder.configure_framing(fields, authorization));
  if (decoder.chunk_digest_) decoder.signer_.emplace(signer);
  for (const auto& [name, value] : fields) {
    if (name == "content-md5") RETURN_IF_ERROR(decoder.add_check(name, "md5", value));
    const std::optional<std::string_view> algorithm_name = get_checksum_algorithm_name(name);
    if (algorithm_name && verifies_checksum_fields) RETURN_IF_ERROR(decoder.add_check(name, *algorithm_name, value));
  }
  for (const std::string& name :
       split_list(boost::to_lower_copy(std::string(fields.get_value("x-amz-trailer"))), ',')) {
    if (!decoder.chunk_decoder_) return Error{kInvalidRequest, "x-amz-trailer needs an aws-chunked body"};
    RETURN_IF_ERROR(decoder.add_check(name, get_checksum_algorithm_name(name).value_or(""), std::nullopt));
  }
  const auto is_checksum = [](const Check& check) { return check.field_name.starts_with(kChecksumFieldPrefix); };
  if (verifies_checksum_fields && fields.has_field("x-amz-sdk-checksum-algorithm") &&
      std::ranges::none_of(decoder.checks_, is_checksum)) {
    return Error{kInvalidRequest, "x-amz-sdk-checksum-algorithm needs an x-amz-checksum-* field or x-amz-trailer"};
  }
  return decoder;
}

Status BodyDecoder::configure_framing(const http::Fields& fields, const Authorization& authorization) {
  // The signature of a presigned request does not cover the field, but the field still describes the body.
  const std::string_view hash = fields.find_value(kContentHashField).value_or(authorization.payload_hash);
  const bool has_signed_chunks =
      hash == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD" || hash == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER";
  if (has_signed_chunks) {
    chunk_digest_.emplace(Algorithm::kSha256);
    previous_signature_ = authorization.signature;
  }
  if (has_signed_chunks || hash == "STREAMING-UNSIGNED-PAYLOAD-TRAILER" ||
      fields.get_value("content-encoding").find("aws-chunked") != std::string_view::npos) {
    chunk_decoder_.emplace();
  }
  if (!has_signed_chunks && hash != "STREAMING-UNSIGNED-PAYLOAD-TRAILER" && hash != kUnsignedPayload) {
    std::optional<std::string> expected = decode_hex(hash);
    if (hash.size() != 64 || !expected) {
      return make_error(ErrorCode::kInvalidArgument, "{}={} is not supported", kContentHashField, hash);
    }
    checks_.push_back({std::string(kContentHashField), Digest(Algorithm::kSha256), std::move(expected)});
  }
  const std::string_view size_name = chunk_decoder_ ? "x-amz-decoded-content-length" : "content-length";
  declared_size_ = http::parse_unsigned(fields.get_value(size_name));
  if (!declared_size_ && fields.has_field(size_name)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a number", size_name);
  }
  if (!fields.has_field("content-length") && !fields.has_field("transfer-encoding")) {
    return Error{kMissingContentLength, "the request has neither Content-Length nor Transfer-Encoding"};
  }
  return {};
}

Status BodyDecoder::add_check(std::string field_name, std::string_view algorithm_name,
                              std::optional<std::string_view> base64) {
  const std::optional<Algorithm> algorithm = find_algorithm(algorithm_name);
  if (!algorithm) return make_error(kNotImplemented, "the checksum {} is not supported", field_name);
  if (checks_.size() == kMaxCheckCount) return Error{kInvalidRequest, "the request has over 8 checksums"};
  std::optional<std::string> expected = base64 ? decode_base64(*base64) : std::nullopt;
  if (base64 && (!expected || expected->size() != compute_digest(*algorithm, "").size())) {
    return make_error(kInvalidDigest, "{} is not a base64-encoded {} value", field_name, algorithm_name);
  }
  checks_.push_back({std::move(field_name), Digest(*algorithm), std::move(expected)});
  return {};
}

Status BodyDecoder::accept_payload(const Buffer& data) {
  size_ += data.size();
  if (size_ > declared_size_.value_or(size_)) {
    return make_error(kIncompleteBody, "the body is longer than the declared {} bytes", *declared_size_);
  }
  for (Check& check : checks_) check.digest.add_bytes(data);
  if (chunk_digest_) chunk_digest_->add_bytes(data);
  return {};
}

Result<BufferList> BodyDecoder::decode_bytes(Buffer input) {
  BufferList payload;
  while (!input.empty()) {
    http::ChunkDecoder::Output output;
    if (!chunk_decoder_) {
      output.data = std::exchange(input, {});
    } else if (chunk_decoder_->is_complete()) {
      return Error{kInvalidRequest, "the body continues after its last aws-chunked chunk"};
    } else if (auto decoded = chunk_decoder_->decode_bytes(input); decoded.is_ok()) {
      output = *std::move(decoded);
    } else {
      return Error{kInvalidRequest, decoded.get_error().message};
    }
    if (output.ends_chunk && chunk_digest_) RETURN_IF_ERROR(verify_chunk_signature());
    if (output.data.empty()) continue;
    RETURN_IF_ERROR(accept_payload(output.data));
    payload.push_back(std::move(output.data));
  }
  return payload;
}

Status BodyDecoder::verify_chunk_signature() {
  const std::string data_hash = std::exchange(*chunk_digest_, Digest(Algorithm::kSha256)).take_value();
  previous_signature_ = signer_->compute_chunk_signature(previous_signature_, data_hash);
  if (are_signatures_equal(chunk_decoder_->get_extension(), "chunk-signature=" + previous_signature_)) return {};
  return make_error(kSignatureDoesNotMatch, "the signature of the chunk that ends at offset {} is wrong", size_);
}

Status BodyDecoder::verify_trailer() const {
  if (!chunk_decoder_->is_complete()) return Error{kIncompleteBody, "the body ends before its last aws-chunked chunk"};
  const http::Fields& trailer = chunk_decoder_->get_trailer();
  std::string signed_text;
  for (const auto& [name, value] : trailer) {
    if (name == kTrailerSignatureField) continue;
    if (std::ranges::none_of(checks_,
                             [&](const Check& check) { return check.field_name == name && !check.expected_value; })) {
      return make_error(kInvalidRequest, "the trailer field {} is not declared in x-amz-trailer", name);
    }
    signed_text += fmt::format("{}:{}\n", name, value);
  }
  if (!chunk_digest_ || signed_text.empty()) return {};
  const std::string expected =
      signer_->compute_trailer_signature(previous_signature_, compute_digest(Algorithm::kSha256, signed_text));
  if (are_signatures_equal(trailer.get_value(kTrailerSignatureField), expected)) return {};
  return Error{kSignatureDoesNotMatch, "the signature of the trailer is wrong"};
}

Result<http::Fields> BodyDecoder::finish_body() {
  if (chunk_decoder_) RETURN_IF_ERROR(verify_trailer());
  if (size_ != declared_size_.value_or(size_)) {
    return make_error(kIncompleteBody, "the body has {} of the declared {} bytes", size_, *declared_size_);
  }
  http::Fields checksums;
  for (Check& check : checks_) {
    const std::string value = check.digest.take_value();
    if (!check.expected_value) {
      check.expected_value = decode_base64(chunk_decoder_->get_trailer().get_value(check.field_name));
    }
    if (value != check.expected_value) {
      return make_error(check.field_name == kContentHashField ? kContentSha256Mismatch : kBadDigest,
                        "{} is missing or does not match the {} bytes of the body", check.field_name, size_);
    }
    if (check.field_name.starts_with(kChecksumFieldPrefix)) checksums.add_field(check.field_name, encode_base64(value));
  }
  return checksums;
}

}  // namespace paldera::s3
