#include "base/checksum.h"

#include <gtest/gtest.h>
#include <isa-l/crc64.h>

#include "io/random.h"

namespace paldera {
namespace {

TEST(Checksum, MatchesCrc64XzCheckValue) {
  EXPECT_EQ(format_checksum(compute_checksum(as_byte_span("123456789"))), "995dc9bbdf1939fa");
  EXPECT_EQ(compute_checksum(ByteSpan{}), 0);
}

TEST(Checksum, CoversConcatenationOfBuffers) {
  const BufferList buffers{Buffer::copy_from("345"), Buffer(), Buffer::copy_from("6789")};
  EXPECT_EQ(compute_checksum(buffers, compute_checksum(as_byte_span("12"))),
            compute_checksum(as_byte_span("123456789")));
}

TEST(Checksum, KernelWithoutAvx512MatchesTheReferenceAtEverySizeAndAlignment) {
  SeededRandom random(1);
  const std::string text = random.generate_bytes(300'000);
  for (std::size_t size = 0; size < 280'000; size += size < 2500 ? 1 : 9973) {
    const ByteSpan bytes = as_byte_span(text).subspan(random.generate_below(64), size);
    const Checksum prefix_checksum = random.generate_uint64();
    ASSERT_EQ(compute_checksum_without_avx512(bytes, prefix_checksum),
              crc64_ecma_refl_base(prefix_checksum, bytes.data(), size))
        << "size=" << size;
  }
}

TEST(Checksum, DerivesTheChecksumOfEveryPrefix) {
  const std::string text = SeededRandom(1).generate_bytes(10'000);
  const ByteSpan bytes = as_byte_span(text);
  for (std::size_t size = 0; size <= bytes.size(); ++size) {
    ASSERT_EQ(compute_prefix_checksum(bytes, compute_checksum(bytes), size), compute_checksum(bytes.first(size)))
        << "size=" << size;
  }
}

TEST(Checksum, CombinesAndExtendsLikeOnePass) {
  SeededRandom random(1);
  for (const std::size_t second_size : {0, 1, 255, 256, 70001, 1 << 24}) {
    const std::string first = random.generate_bytes(random.generate_below(1000));
    const std::string second = random.generate_bytes(second_size);
    const Checksum first_checksum = compute_checksum(as_byte_span(first));
    EXPECT_EQ(combine_checksums(first_checksum, compute_checksum(as_byte_span(second)), second_size),
              compute_checksum(as_byte_span(first + second)));
    EXPECT_EQ(extend_checksum_with_zeros(first_checksum, second_size),
              compute_checksum(as_byte_span(first + std::string(second_size, '\0'))));
  }
}

}  // namespace
}  // namespace paldera
