#include "io/rocksdb_space.h"

#include <array>
#include <cstdarg>
#include <cstdio>

#include "base/log.h"
#include "base/units.h"

namespace paldera {
namespace {

// For the manifest, and for the other files of the state directory.
constexpr std::uint64_t kFlushMarginBytes = 2 * kMiB;

class ForwardingLogger final : public rocksdb::Logger {
 public:
  ForwardingLogger() : Logger(rocksdb::WARN_LEVEL) {}

  using Logger::Logv;
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 1024> message{};
    std::vsnprintf(message.data(), message.size(), format, arguments);
    log_warning("RocksDB: {}", message.data());
  }
};

}  // namespace

std::shared_ptr<rocksdb::Logger> create_rocksdb_logger() { return std::make_shared<ForwardingLogger>(); }

Status check_flush_space(rocksdb::DB& database, const std::filesystem::path& directory) {
  std::uint64_t memtable_bytes = 0;
  database.GetIntProperty(rocksdb::DB::Properties::kCurSizeAllMemTables, &memtable_bytes);
  std::error_code error;  // The flush reports the same failure.
  const std::uint64_t available_bytes = std::filesystem::space(directory, error).available;
  if (error || available_bytes >= memtable_bytes + kFlushMarginBytes) return {};
  return make_error(ErrorCode::kFull, "{} has {} available, but a flush needs {}", directory.string(),
                    format_size(available_bytes), format_size(memtable_bytes + kFlushMarginBytes));
}

}  // namespace paldera
