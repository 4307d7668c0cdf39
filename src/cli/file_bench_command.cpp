#include "cli/file_bench_command.h"

#include "bench/single_file.h"
#include "cli/formatting.h"
#include "cli/session.h"

namespace paldera {
namespace {

Task<Status> run_file_benchmark(Session& session, const SingleFileOptions& options) {
  CO_RETURN_IF_ERROR(co_await session.connect_client());
  CO_ASSIGN_OR_RETURN(const SingleFileResult result, co_await measure_single_file(session.get_client(), options));
  const double gigabytes = static_cast<double>(std::max<std::uint64_t>(options.file_size, 1)) / 1e9;
  JsonObject json;
  std::string text;
  for (const auto& [name, cost] : {std::pair("write", result.write), std::pair("read", result.read)}) {
    const double rate = gigabytes / to_seconds(cost.duration);
    const double cpu_seconds = to_seconds(cost.cpu_time) / gigabytes;
    json.add_object(name, JsonObject().add_number("gb_per_s", rate).add_number("cpu_s_per_gb", cpu_seconds));
    append_report_line(text, name, fmt::format("{:.2f} GB/s, {:.2f} s of client CPU per GB", rate, cpu_seconds));
  }
  co_await session.print_result(json, text);
  co_return Status{};
}

}  // namespace

void add_file_bench_command(Command bench) {
  Command command = bench.add_command("file", "Write one large file with one client, then read and compare it");
  auto& options = command.create_options<SingleFileOptions>();
  command.add_argument("PATH", "The store path of the new file", store_text(options.path));
  command.add_option("--file-size", "SIZE", "Size of the file (default: 4GiB)",
                     store_parsed(options.file_size, parse_size));
  command.add_option("--write-size", "SIZE", "Size of each write (default: 4MiB)",
                     store_parsed(options.write_size, parse_size));
  command.set_session_action([&options](Session& session) { return run_file_benchmark(session, options); });
}

}  // namespace paldera
