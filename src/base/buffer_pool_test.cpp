#include "base/buffer_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/buffer.h"

namespace paldera {
namespace {

TEST(BufferPool, AllocationsOfAllSizesAreAlignedAndNeverOverlap) {
  BufferPool pool(32 * kMiB);
  std::mt19937 random(1);
  std::vector<std::span<std::uint8_t>> allocations;
  const auto check_and_free = [&](std::size_t index) {
    const std::span<std::uint8_t> bytes = allocations[index];
    EXPECT_EQ(std::ranges::count(bytes, static_cast<std::uint8_t>(bytes.size())), bytes.size());
    pool.free_memory(bytes.data());
    allocations.erase(allocations.begin() + static_cast<std::ptrdiff_t>(index));
  };
  for (int step = 0; step < 1000; ++step) {
    const std::size_t size = BufferPool::kMinSizeBytes + random() % (std::size_t{1} << random() % 21);
    if (std::uint8_t* const memory = pool.allocate_memory(size)) {
      ASSERT_EQ(reinterpret_cast<std::uintptr_t>(memory) % kBlockSize, 0);
      std::ranges::fill(allocations.emplace_back(memory, size), static_cast<std::uint8_t>(size));
    } else {
      ASSERT_FALSE(allocations.empty());
      check_and_free(random() % allocations.size());
    }
    pool.release_idle_slabs();
  }
  while (!allocations.empty()) check_and_free(0);
}

TEST(BufferPool, RefusesWhatItCannotHoldAndReleasesIdleSlabs) {
  BufferPool pool(BufferPool::kSlabBytes);
  EXPECT_EQ(pool.allocate_memory(BufferPool::kMinSizeBytes - 1), nullptr);
  EXPECT_EQ(pool.allocate_memory(BufferPool::kSlabBytes + 1), nullptr);
  std::uint8_t* const memory = pool.allocate_memory(BufferPool::kSlabBytes);
  ASSERT_NE(memory, nullptr);
  EXPECT_EQ(pool.allocate_memory(BufferPool::kMinSizeBytes), nullptr);
  pool.free_memory(memory);
  pool.release_idle_slabs();
  EXPECT_EQ(pool.get_resident_bytes(), BufferPool::kSlabBytes);
  pool.release_idle_slabs();
  EXPECT_EQ(pool.get_resident_bytes(), 0);
}

}  // namespace
}  // namespace paldera
