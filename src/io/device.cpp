#include "io/device.h"

#include "io/io_loops.h"

namespace paldera {

BufferList collect_blocks(const BlockGenerator& generate_blocks) {
  BufferList buffers;
  for (Buffer blocks = generate_blocks(); !blocks.empty(); blocks = generate_blocks()) buffers.push_back(blocks);
  return buffers;
}

Task<Status> Device::inspect_blocks(std::uint64_t offset, std::size_t size, BlockInspector inspector) {
  CO_ASSIGN_OR_RETURN(Buffer blocks, co_await read_blocks(offset, size));
  co_return co_await inspector.io_loops.run_function(
      {inspector.work_bytes, inspector.loop_tag},
      [owned = std::move(blocks), inspect = std::move(inspector.inspect_buffer)]() mutable {
        inspect(std::move(owned));
        return Status{};
      });
}

Task<Result<BlockSource>> Device::open_blocks(std::uint64_t offset, std::size_t size) {
  CO_ASSIGN_OR_RETURN(const Buffer blocks, co_await read_blocks(offset, size));
  co_return [blocks, offset](std::uint64_t part_offset, std::size_t part_size) {
    return Result<Buffer>(blocks.get_slice(part_offset - offset, part_size));
  };
}

Task<Status> Device::write_generated_blocks(std::uint64_t offset, std::size_t /*max_size*/,
                                            BlockGenerator generate_blocks) {
  co_return co_await write_blocks(offset, collect_blocks(generate_blocks));
}

}  // namespace paldera
