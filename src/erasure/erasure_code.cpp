#include "erasure/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>

#include "base/units.h"

namespace paldera {
namespace {

constexpr std::size_t kTableBytesPerCoefficient = 32;
// One piece of every cell fits in the L2 cache, so checksums and encoding share one pass over memory.
constexpr std::size_t kPieceBytes = 16 * kKiB;

std::vector<std::uint8_t> expand_coefficients(std::span<std::uint8_t> coefficients, std::uint32_t source_count) {
  std::vector<std::uint8_t> tables(coefficients.size() * kTableBytesPerCoefficient);
  ec_init_tables(static_cast<int>(source_count), static_cast<int>(coefficients.size() / source_count),
                 coefficients.data(), tables.data());
  return tables;
}

BufferList allocate_cells(std::size_t cell_count, std::size_t cell_size) {
  const std::size_t stride = cell_size >= kBlockSize ? round_up(cell_size, kBlockSize) : cell_size;
  const Buffer memory = Buffer::allocate(cell_count * stride);
  BufferList cells;
  cells.reserve(cell_count);
  for (std::size_t index = 0; index < cell_count; ++index) cells.push_back(memory.get_slice(index * stride, cell_size));
  return cells;
}

// Computes the range [offset, offset + size) of `outputs` from the same range of `sources`.
void multiply_cells(const std::vector<std::uint8_t>& tables, const BufferList& sources, const BufferList& outputs,
                    std::size_t offset, std::size_t size) {
  std::uint8_t* source_pointers[ErasureCode::kMaxTotalCount];
  std::uint8_t* output_pointers[ErasureCode::kMaxTotalCount];
  const auto get_pointer = [offset](const Buffer& cell) { return cell.data() + offset; };
  std::ranges::transform(sources, source_pointers, get_pointer);
  std::ranges::transform(outputs, output_pointers, get_pointer);
  ec_encode_data(static_cast<int>(size), static_cast<int>(sources.size()), static_cast<int>(outputs.size()),
                 const_cast<std::uint8_t*>(tables.data()), source_pointers, output_pointers);
}

}  // namespace

// Every square submatrix of a Cauchy matrix is invertible, so any k cells determine the row. Part of the stored format.
ErasureCode::ErasureCode(std::uint32_t data_count, std::uint32_t parity_count)
    : data_count_(data_count), parity_count_(parity_count) {
  CHECK(data_count > 0 && parity_count > 0 && get_total_count() <= kMaxTotalCount);
  matrix_.resize(std::size_t{get_total_count()} * data_count);
  gf_gen_cauchy1_matrix(matrix_.data(), static_cast<int>(get_total_count()), static_cast<int>(data_count));
  encode_tables_ = expand_coefficients(std::span(matrix_).subspan(std::size_t{data_count} * data_count), data_count);
}

BufferList ErasureCode::encode_parity(const BufferList& data_cells, std::vector<Checksum>* checksums) const {
  CHECK(data_cells.size() == data_count_);
  const std::size_t cell_size = data_cells.front().size();
  for (const Buffer& cell : data_cells) CHECK(cell.size() == cell_size);
  BufferList parity_cells = allocate_cells(parity_count_, cell_size);
  if (checksums != nullptr) checksums->assign(get_total_count(), 0);
  for (std::size_t offset = 0; offset < cell_size; offset += kPieceBytes) {
    const std::size_t size = std::min(kPieceBytes, cell_size - offset);
    const auto update_checksums = [&](const BufferList& cells, std::size_t first_index) {
      for (std::size_t index = 0; checksums != nullptr && index < cells.size(); ++index) {
        Checksum& checksum = (*checksums)[first_index + index];
        checksum = compute_checksum({cells[index].data() + offset, size}, checksum);
      }
    };
    // The checksums come first: they load one cell at a time, which the hardware prefetches better than k at once.
    update_checksums(data_cells, 0);
    multiply_cells(encode_tables_, data_cells, parity_cells, offset, size);
    update_checksums(parity_cells, data_count_);
  }
  return parity_cells;
}

Result<BufferList> ErasureCode::decode_cells(const BufferList& cells, const std::vector<std::uint32_t>& indexes) const {
  CHECK(cells.size() == get_total_count() && indexes.size() <= get_total_count());
  const std::size_t width = data_count_;
  BufferList sources;
  std::vector<std::uint8_t> source_matrix;
  for (std::size_t index = 0; index < cells.size() && sources.size() < width; ++index) {
    if (cells[index].empty()) continue;
    sources.push_back(cells[index]);
    CHECK(sources.back().size() == sources.front().size());
    source_matrix.insert(source_matrix.end(), &matrix_[index * width], &matrix_[index * width] + width);
  }
  if (sources.size() < width) {
    return make_error(ErrorCode::kDataLoss, "decoding requires {} cells, but only {} of {} are available", data_count_,
                      sources.size(), cells.size());
  }
  if (indexes.empty()) return BufferList{};

  std::vector<std::uint8_t> inverse(width * width);
  CHECK(gf_invert_matrix(source_matrix.data(), inverse.data(), static_cast<int>(width)) == 0);
  std::vector<std::uint8_t> coefficients;
  for (const std::uint32_t index : indexes) {
    CHECK(index < get_total_count());
    for (std::size_t column = 0; column < width; ++column) {
      std::uint8_t sum = 0;
      for (std::size_t term = 0; term < width; ++term) {
        sum ^= gf_mul(matrix_[index * width + term], inverse[term * width + column]);
      }
      coefficients.push_back(sum);
    }
  }
  const std::size_t cell_size = sources.front().size();
  BufferList outputs = allocate_cells(indexes.size(), cell_size);
  multiply_cells(expand_coefficients(coefficients, data_count_), sources, outputs, 0, cell_size);
  return outputs;
}

}  // namespace paldera
