#include "io/io_loops.h"

#include <algorithm>

#include "io/runtime.h"

namespace paldera {

IoWork describe_io_work(const Buffer& buffer) { return {buffer.size(), buffer.get_loop_tag()}; }

IoWork describe_io_work(const BufferList& buffers) {
  if (buffers.empty()) return {};
  return {get_total_size(buffers), std::ranges::max_element(buffers, {}, &Buffer::size)->get_loop_tag()};
}

void IoLoops::add_loop(Loop& loop) {
  CHECK(members_.size() < std::numeric_limits<std::underlying_type_t<LoopTag>>::max());
  members_.push_back(std::make_unique<Member>(loop, static_cast<LoopTag>(members_.size() + 1)));
}

IoLoops::Member* IoLoops::choose_member(IoWork work) {
  if (!offloads_work(work.size_bytes)) return nullptr;
  const auto tagged_number = static_cast<std::size_t>(work.loop_tag);
  if (work.loop_tag != kNoLoopTag && tagged_number <= members_.size()) return members_[tagged_number - 1].get();
  // Equally loaded loops are chosen by round robin.
  Member* best = nullptr;
  for (std::size_t offset = 0; offset < members_.size(); ++offset) {
    Member* const member = members_[(next_index_ + offset) % members_.size()].get();
    if (best == nullptr || member->pending_bytes < best->pending_bytes) best = member;
  }
  next_index_ = static_cast<std::size_t>(best->tag);
  return best;
}

Task<std::unique_ptr<Connection>> IoLoops::offload_connection(std::unique_ptr<Connection> connection,
                                                              FrameInspector inspect_frame) {
  if (members_.empty()) co_return connection;
  co_await connection->prepare_move();
  const Member& member =
      **std::ranges::min_element(members_, {}, [](const auto& candidate) { return *candidate->connection_count; });
  co_return create_offloaded_connection(
      std::move(connection),
      {owner_, member.loop, member.tag, member.connection_count, read_ahead_budget_, std::move(inspect_frame)});
}

Task<void> IoLoops::wait_for_each_loop() {
  std::vector<Task<bool>> calls;
  for (const auto& member : members_) calls.push_back(call_on_loop(owner_, member->loop, [] { return true; }));
  if (!calls.empty()) co_await wait_for_all(std::move(calls));
}

double IoLoops::get_busy_fraction() const {
  double fraction = owner_.get_runtime().clock.get_busy_fraction();
  for (const auto& member : members_)
    fraction = std::max(fraction, member->loop.get_runtime().clock.get_busy_fraction());
  return fraction;
}

}  // namespace paldera
