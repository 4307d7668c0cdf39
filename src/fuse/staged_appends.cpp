// A node keeps its closed version of a staged file for its readers, unless a newer one only appends to it, which
// `tail -f` must see.

#include "fuse/file_system.h"

namespace paldera::mount {

std::unique_ptr<LiveFileReader> open_live_reader(Worker& worker, const NodeState& node) {
  return worker.get_client().open_live_file(make_file_entry(node.attributes, node.path));
}

Task<Result<bool>> FileSystem::follow_append(Worker& worker, const NodeState& node, LiveFileReader& reader,
                                             TimePoint time) {
  const NodeAttributes& previous = node.attributes;
  const Checksum checksum = previous.has_open_append() ? previous.appended_checksum : previous.checksum;
  CO_ASSIGN_OR_RETURN(const std::optional<pb::Entry> entry,
                      co_await reader.find_appended_version(previous.get_visible_size(), checksum));
  if (!entry) co_return false;
  nodes_.advance_version(node.id, previous, convert_entry(worker, *entry), time);
  lease_closed_version(node.id);
  co_return true;
}

// The kernel takes a new size before it drops its pages, and another reader would meanwhile copy the zeros after the
// old end. So that page is dropped first, when every READ already gets the appended bytes. The kernel then does not
// keep the size from the reply to an earlier request, but takes it from a stored byte.
Task<void> FileSystem::report_appended_size(Worker& worker, NodeId id) {
  const NodeState node = nodes_.get_node(id);
  if (!node.attributes.has_unreported_append()) co_return;
  const std::uint64_t size = node.attributes.get_visible_size();
  const TimePoint time = get_monotonic_time();
  const std::unique_ptr<LiveFileReader> reader = open_live_reader(worker, node);
  std::optional<std::uint8_t> last_byte;  // Without it, the kernel gets the size from its next request.
  if (const Result<BufferList> data = co_await reader->read_range(size - 1, 1); data.is_ok() && !data->empty()) {
    const Result<bool> is_append = co_await follow_append(worker, node, *reader, time);
    if (is_append.is_ok() && *is_append) last_byte = data->front().data()[0];
  }
  const auto extend_file = [=, invalidator = page_invalidator_, old_size = node.attributes.max_reported_size] {
    return invalidator->extend_file(id, old_size, size, last_byte);
  };
  if (!co_await worker.get_loop().run_blocking(extend_file)) co_return;
  nodes_.change_attributes(
      id, [&](NodeAttributes& current) { current.max_reported_size = std::max(current.max_reported_size, size); });
}

Task<Result<pb::Entry>> FileSystem::fetch_staged_entry(Worker& worker, const NodeState& node) {
  const TimePoint time = get_monotonic_time();
  const std::unique_ptr<LiveFileReader> reader = open_live_reader(worker, node);
  CO_RETURN_IF_ERROR(co_await reader->refresh_entry());
  const bool is_longer = reader->get_entry().size() > node.attributes.get_visible_size();
  const bool is_append_closed = node.attributes.has_open_append() && !reader->get_entry().staged().is_open();
  // After a failure the node keeps its version.
  if (!node.attributes.is_live && (is_longer || is_append_closed)) {
    static_cast<void>(co_await follow_append(worker, node, *reader, time));
  }
  nodes_.refresh_node(node.id, convert_entry(worker, reader->get_entry()), time);
  co_return reader->get_entry();
}

// The site does not keep the versions of an open file, so the range comes from the newest one.
Task<void> FileSystem::read_open_append(Worker& worker, Request request, NodeState node, std::uint64_t offset,
                                        std::size_t size) {
  const TimePoint time = get_monotonic_time();
  const std::unique_ptr<LiveFileReader> reader = open_live_reader(worker, node);
  const Result<BufferList> data =
      co_await reader->read_range(offset, std::min(offset + size, node.attributes.appended_size) - offset);
  if (!data.is_ok()) co_return reply_buffers(request, {&data, 1}, node.path);
  const Result<bool> is_append = co_await follow_append(worker, node, *reader, time);
  if (!is_append.is_ok()) co_return request.refuse_operation(EIO, node.path, is_append.get_error().message);
  if (*is_append) co_return reply_buffers(request, {&data, 1}, node.path);
  request.refuse_operation(
      ESTALE, node.path,
      fmt::format("another host has appended to it, and its bytes from offset {} on are no longer kept",
                  node.attributes.size));
}

}  // namespace paldera::mount
