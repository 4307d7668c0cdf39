#include "client/sparse_copy.h"

namespace paldera {

Task<Status> copy_file_content(FileReader& reader, FileWriter& writer) {
  const std::uint64_t size = reader.get_entry().size();
  CO_ASSIGN_OR_RETURN(const std::vector<DataRange> ranges, co_await reader.list_data_ranges(0, size));
  for (const DataRange& range : ranges) {
    std::uint64_t offset = range.offset;
    CO_RETURN_IF_ERROR(co_await reader.stream_range(range.offset, range.size, [&](Buffer data) {
      const std::uint64_t data_offset = std::exchange(offset, offset + data.size());
      return writer.write_data(data_offset, std::move(data));
    }));
  }
  if (writer.get_size() == size) co_return Status{};
  co_return co_await writer.truncate_file(size);
}

}  // namespace paldera
