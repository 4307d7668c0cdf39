#include "erasure/row_layout.h"

namespace paldera {
namespace {

// Cuts `pieces` into `cell_count` cells, and pads them with zeros after the last piece.
BufferList cut_cells(const BufferList& pieces, std::size_t cell_count, std::size_t cell_size) {
  BufferList cells;
  cells.reserve(2 * cell_count);
  auto piece = pieces.begin();
  std::size_t piece_offset = 0;
  while (cells.size() < cell_count) {
    if (piece != pieces.end() && piece->size() - piece_offset >= cell_size) {
      cells.push_back(piece->get_slice(piece_offset, cell_size));
      piece_offset += cell_size;
      continue;
    }
    const Buffer& cell = cells.emplace_back(Buffer::allocate(cell_size));
    std::size_t filled_size = 0;
    while (filled_size < cell_size && piece != pieces.end()) {
      const std::size_t size = std::min(cell_size - filled_size, piece->size() - piece_offset);
      std::copy_n(piece->data() + piece_offset, size, cell.data() + filled_size);
      filled_size += size;
      piece_offset += size;
      if (piece_offset == piece->size()) {
        ++piece;
        piece_offset = 0;
      }
    }
    std::fill_n(cell.data() + filled_size, cell_size - filled_size, 0);
  }
  return cells;
}

}  // namespace

EncodedRow encode_row(const ErasureCode& code, const BufferList& pieces) {
  EncodedRow row;
  row.length = static_cast<std::uint32_t>(get_total_size(pieces));
  CHECK(row.length > 0);
  const std::size_t cell_size = divide_rounding_up(row.length, code.get_data_count());
  row.cells = cut_cells(pieces, code.get_data_count(), cell_size);
  for (Buffer& cell : code.encode_parity(row.cells, &row.cell_checksums)) row.cells.push_back(std::move(cell));

  const std::size_t full_cell_count = row.length / cell_size;
  for (std::size_t index = 0; index < full_cell_count; ++index) {
    row.data_checksum = combine_checksums(row.data_checksum, row.cell_checksums[index], cell_size);
  }
  const std::size_t rest_size = row.length % cell_size;
  const Checksum rest_checksum =
      compute_prefix_checksum(row.cells[full_cell_count], row.cell_checksums[full_cell_count], rest_size);
  row.data_checksum = combine_checksums(row.data_checksum, rest_checksum, rest_size);
  return row;
}

}  // namespace paldera
