#include "erasure/fused_encoder.h"

#include <isa-l/erasure_code.h>

#include <array>

#include "base/checksum_folding.h"
#include "base/units.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace paldera {

#ifdef __x86_64__

#define PALDERA_FUSED_TARGET __attribute__((target("avx512f,avx512bw,gfni,vpclmulqdq")))

namespace {

// With four parity cells, their vectors take 16 of the 32 registers.
constexpr std::size_t kVectorCount = 4;
constexpr std::size_t kStepBytes = kVectorCount * sizeof(__m512i);
// Below this size, reducing the remainders costs more than the single pass saves.
constexpr std::size_t kMinCellBytes = 1 * kKiB;
constexpr std::size_t kPrefetchDistanceBytes = 512;

bool has_required_instructions() {
  return __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("gfni") &&
         __builtin_cpu_supports("vpclmulqdq");
}

// Multiplication by `coefficient` is linear over GF(2). Returns its 8x8 matrix in the layout of GF2P8AFFINEQB.
std::uint64_t make_bit_matrix(std::uint8_t coefficient) {
  std::uint64_t matrix = 0;
  for (int input_bit = 0; input_bit < 8; ++input_bit) {
    const std::uint64_t product = gf_mul(coefficient, 1 << input_bit);
    for (int output_bit = 0; output_bit < 8; ++output_bit) {
      matrix |= (product >> output_bit & 1) << (8 * (7 - output_bit) + input_bit);
    }
  }
  return matrix;
}

// kStepBytes that are congruent to a cell's bytes so far, modulo the checksum's polynomial.
struct Remainder {
  __m512i vectors[kVectorCount];
};

// Appends the next kStepBytes of a cell to its remainder. A checksum starts with its first 64 bits inverted.
PALDERA_FUSED_TARGET inline void fold_vectors(Remainder& remainder, const __m512i (&vectors)[kVectorCount],
                                              bool is_first_step) {
  const __m512i factors =
      _mm512_broadcast_i32x4(_mm_set_epi64x(crc64::kHighFoldFactor<kStepBytes>, crc64::kLowFoldFactor<kStepBytes>));
#pragma GCC unroll 4
  for (std::size_t index = 0; index < kVectorCount; ++index) {
    __m512i& sum = remainder.vectors[index];
    sum = _mm512_clmulepi64_epi128(sum, factors, 0x00) ^ _mm512_clmulepi64_epi128(sum, factors, 0x11) ^ vectors[index];
  }
  if (is_first_step) remainder.vectors[0] ^= _mm512_maskz_set1_epi64(1, -1);
}

// `size` is a multiple of kStepBytes. `remainders` has k+m elements, which are zero.
template <std::size_t kParityCount>
PALDERA_FUSED_TARGET void encode_steps(const std::uint64_t* bit_matrices, std::span<const Buffer> data_cells,
                                       std::span<const Buffer> parity_cells, std::size_t size, Remainder* remainders) {
  for (std::size_t offset = 0; offset < size; offset += kStepBytes) {
    const std::size_t prefetch_offset = std::min(offset + kPrefetchDistanceBytes, size - kStepBytes);
    __m512i parity[kParityCount][kVectorCount] = {};
    for (std::size_t data_index = 0; data_index < data_cells.size(); ++data_index) {
      const std::uint8_t* const cell = data_cells[data_index].data();
      __m512i vectors[kVectorCount];
#pragma GCC unroll 4
      for (std::size_t index = 0; index < kVectorCount; ++index) {
        __builtin_prefetch(cell + prefetch_offset + index * sizeof(__m512i));
        vectors[index] = _mm512_loadu_si512(cell + offset + index * sizeof(__m512i));
      }
      fold_vectors(remainders[data_index], vectors, offset == 0);
#pragma GCC unroll 4
      for (std::size_t parity_index = 0; parity_index < kParityCount; ++parity_index) {
        const __m512i matrix =
            _mm512_set1_epi64(static_cast<std::int64_t>(bit_matrices[data_index * kParityCount + parity_index]));
#pragma GCC unroll 4
        for (std::size_t index = 0; index < kVectorCount; ++index) {
          parity[parity_index][index] ^= _mm512_gf2p8affine_epi64_epi8(vectors[index], matrix, 0);
        }
      }
    }
#pragma GCC unroll 4
    for (std::size_t parity_index = 0; parity_index < kParityCount; ++parity_index) {
      std::uint8_t* const cell = parity_cells[parity_index].data();
#pragma GCC unroll 4
      for (std::size_t index = 0; index < kVectorCount; ++index) {
        __builtin_prefetch(cell + prefetch_offset + index * sizeof(__m512i));
        _mm512_storeu_si512(cell + offset + index * sizeof(__m512i), parity[parity_index][index]);
      }
      fold_vectors(remainders[data_cells.size() + parity_index], parity[parity_index], offset == 0);
    }
  }
}

}  // namespace

FusedEncoder::FusedEncoder(std::span<const std::uint8_t> coefficients, std::size_t data_count) {
  const std::size_t parity_count = coefficients.size() / data_count;
  if (data_count > kMaxDataCount || parity_count > kMaxParityCount || !has_required_instructions()) return;
  for (std::size_t data_index = 0; data_index < data_count; ++data_index) {
    for (std::size_t parity_index = 0; parity_index < parity_count; ++parity_index) {
      bit_matrices_.push_back(make_bit_matrix(coefficients[parity_index * data_count + data_index]));
    }
  }
}

std::size_t FusedEncoder::encode_prefix(const BufferList& data_cells, const BufferList& parity_cells,
                                        std::span<Checksum> checksums) const {
  const std::size_t size = round_down(data_cells.front().size(), kStepBytes);
  if (bit_matrices_.empty() || size < kMinCellBytes) return 0;
  constexpr std::array kKernels{encode_steps<1>, encode_steps<2>, encode_steps<3>, encode_steps<4>};
  std::array<Remainder, kMaxDataCount + kMaxParityCount> remainders;
  std::fill_n(remainders.begin(), checksums.size(), Remainder{});
  kKernels.at(parity_cells.size() - 1)(bit_matrices_.data(), data_cells, parity_cells, size, remainders.data());
  for (std::size_t index = 0; index < checksums.size(); ++index) {
    checksums[index] =
        compute_checksum({reinterpret_cast<const std::uint8_t*>(&remainders[index]), kStepBytes}, ~Checksum{0});
  }
  return size;
}

#else

FusedEncoder::FusedEncoder(std::span<const std::uint8_t>, std::size_t) {}

std::size_t FusedEncoder::encode_prefix(const BufferList&, const BufferList&, std::span<Checksum>) const { return 0; }

#endif

}  // namespace paldera
