#include "base/buffer_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <bit>

#include "base/buffer.h"
#include "base/check.h"

namespace paldera {
namespace {

// Bounds what partly used slabs can add to a process's memory budgets. Further buffers come from the heap.
constexpr std::size_t kProcessPoolBytes = 512 * kMiB;

std::atomic<BufferPool*> process_pool = nullptr;

std::size_t get_slot_bytes(std::uint32_t slot_count) {
  return round_down(BufferPool::kSlabBytes / slot_count, kBlockSize);
}

}  // namespace

BufferPool::BufferPool(std::size_t capacity_bytes) : slabs_(capacity_bytes / kSlabBytes) {
  const std::size_t mapped_bytes = (slabs_.size() + 1) * kSlabBytes;
  mapping_ = mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  CHECK(mapping_ != MAP_FAILED);
  // If the host has disabled huge pages, the memory works without them.
  madvise(mapping_, mapped_bytes, MADV_HUGEPAGE);
  const auto address = reinterpret_cast<std::uintptr_t>(mapping_);
  first_address_ = static_cast<std::uint8_t*>(mapping_) + (round_up(address, kSlabBytes) - address);
  empty_slabs_.insert(empty_slabs_.end(), slabs_.begin(), slabs_.end());
}

BufferPool::~BufferPool() {
  CHECK(empty_slabs_.size() == slabs_.size());
  munmap(mapping_, (slabs_.size() + 1) * kSlabBytes);
}

std::uint8_t* BufferPool::get_address(const Slab& slab) const {
  return first_address_ + (&slab - slabs_.data()) * kSlabBytes;
}

std::uint8_t* BufferPool::allocate_memory(std::size_t size_bytes) {
  if (size_bytes < kMinSizeBytes || size_bytes > kSlabBytes) return nullptr;
  const auto slot_count = static_cast<std::uint32_t>(kSlabBytes / round_up(size_bytes, kBlockSize));
  const std::lock_guard lock(mutex_);
  SlabList& candidates = partial_slabs_.at(slot_count);
  if (candidates.empty()) {
    if (empty_slabs_.empty()) return nullptr;
    candidates.splice(candidates.begin(), empty_slabs_, empty_slabs_.begin());
  }
  Slab& slab = candidates.front();
  const int slot_index = std::countr_one(slab.used_slots);
  slab.slot_count = slot_count;
  slab.used_slots |= 1U << slot_index;
  slab.is_resident = true;
  if (std::cmp_equal(std::popcount(slab.used_slots), slot_count)) candidates.pop_front();
  return get_address(slab) + slot_index * get_slot_bytes(slot_count);
}

void BufferPool::free_memory(std::uint8_t* memory) {
  const std::size_t offset = memory - first_address_;
  const std::lock_guard lock(mutex_);
  Slab& slab = slabs_.at(offset / kSlabBytes);
  SlabList& partial = partial_slabs_.at(slab.slot_count);
  if (slab.is_linked()) partial.erase(partial.iterator_to(slab));
  slab.used_slots &= ~(1U << offset % kSlabBytes / get_slot_bytes(slab.slot_count));
  slab.was_used = true;
  (slab.used_slots == 0 ? empty_slabs_ : partial).push_front(slab);
}

void BufferPool::release_idle_slabs() {
  const std::lock_guard lock(mutex_);
  for (Slab& slab : empty_slabs_) {
    if (std::exchange(slab.was_used, false) || !std::exchange(slab.is_resident, false)) continue;
    madvise(get_address(slab), kSlabBytes, MADV_DONTNEED);
  }
}

std::size_t BufferPool::get_resident_bytes() {
  const std::lock_guard lock(mutex_);
  return std::ranges::count_if(slabs_, &Slab::is_resident) * kSlabBytes;
}

void enable_buffer_pool() {
  // Never destroyed, because buffers can outlive every static object.
  static auto* const pool = new BufferPool(kProcessPoolBytes);
  process_pool = pool;
}

BufferPool* find_buffer_pool() { return process_pool; }

}  // namespace paldera
