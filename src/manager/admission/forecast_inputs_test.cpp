#include <gtest/gtest.h>

#include "manager/admission/burst_rate_meter.h"
#include "manager/admission/level_trend.h"

namespace paldera {
namespace {

constexpr TimePoint kStartTime = TimePoint{} + 1000s;

TEST(BurstRateMeterTest, ReportsTheRateOfDenseAndSparseBurstsAtEveryMoment) {
  for (const Duration period : {Duration(100ms), Duration(1300ms), Duration(5200ms)}) {
    BurstRateMeter meter;
    for (Duration age{}; age < 60s; age += 100ms) {
      if (age % period == Duration{}) meter.add_bytes(2e6 * to_seconds(period), kStartTime + age);
      if (age > 6s) ASSERT_NEAR(meter.get_bytes_per_second(kStartTime + age), 2e6, 1e3) << to_seconds(age);
    }
    EXPECT_EQ(meter.get_bytes_per_second(kStartTime + 62s + 2 * period), 0);
  }
}

TEST(BurstRateMeterTest, DoesNotCountReturnedBytes) {
  BurstRateMeter meter;
  meter.add_bytes(8e6, kStartTime);
  meter.add_bytes(-3e6, kStartTime + 1s);
  EXPECT_EQ(meter.get_bytes_per_second(kStartTime + 2s), 1e6);
}

// Ingests 10 MB/s. Every `batch_period` seconds, up to `batch_bytes` leave the tier.
std::vector<std::optional<double>> record_fill_rates(int batch_period, double batch_bytes) {
  LevelTrend trend;
  std::vector<std::optional<double>> fill_rates;
  double used_bytes = 0;
  for (int second = 1; second <= 300; ++second) {
    used_bytes += 10e6;
    if (second % batch_period == 0) used_bytes = std::max(0.0, used_bytes - batch_bytes);
    trend.add_sample(used_bytes, 10e6 * second, kStartTime + second * 1s);
    fill_rates.push_back(trend.get_fill_bytes_per_second());
  }
  return fill_rates;
}

TEST(LevelTrendTest, SawtoothOfATierThatKeepsUpIsNoTrend) {
  for (const int batch_period : {1, 3, 7, 10}) {
    for (const std::optional<double>& rate : record_fill_rates(batch_period, 1e9)) ASSERT_EQ(rate, std::nullopt);
  }
}

TEST(LevelTrendTest, FollowsABurstAfterAnIdleMinute) {
  LevelTrend trend;
  TimePoint now{};
  double used_bytes = 0;
  double ingested_bytes = 0;
  const auto add_samples = [&](int sample_count, double ingest_rate, double drain_rate) {
    for (int index = 0; index < sample_count; ++index) {
      used_bytes += ingest_rate - drain_rate;
      ingested_bytes += ingest_rate;
      trend.add_sample(used_bytes, ingested_bytes, now += 1s);
    }
  };
  add_samples(60, 0, 0);
  add_samples(15, 10e6, 4e6);
  EXPECT_EQ(trend.get_fill_bytes_per_second(), 6e6);
  add_samples(30, 10e6, 4e6);
  add_samples(3, 0, 4e6);
  EXPECT_EQ(trend.get_fill_bytes_per_second(), std::nullopt);
}

TEST(LevelTrendTest, EndsWithTheIngestAlthoughNothingIsFreed) {
  LevelTrend trend;
  TimePoint now{};
  for (int index = 1; index <= 30; ++index) trend.add_sample(index * 10e6, index * 10e6, now += 1s);
  EXPECT_EQ(trend.get_fill_bytes_per_second(), 10e6);
  for (int index = 0; index < 3; ++index) trend.add_sample(300e6, 300e6, now += 1s);
  EXPECT_EQ(trend.get_fill_bytes_per_second(), std::nullopt);
}

TEST(LevelTrendTest, ReportsAStableRateWhileTheTierFallsBehind) {
  const auto fill_rates = record_fill_rates(3, 18e6);
  for (std::size_t index = 60; index < fill_rates.size(); ++index) {
    ASSERT_NEAR(fill_rates[index].value_or(0), 4e6, 0.4e6) << index;
  }
}

}  // namespace
}  // namespace paldera
