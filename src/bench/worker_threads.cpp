#include "bench/worker_threads.h"

#include <sched.h>

#include <algorithm>

#include "io/core_count.h"

namespace paldera {
namespace {

// For each thread. Every operation in flight through a mount is a blocking system call.
constexpr std::size_t kBlockingCallCount = 64;

Task<Result<RecordingClient*>> connect_site(WorkerThreads::Worker& worker, HostClients& connection, Site site,
                                            const SiteOptions& sites, Duration time_offset) {
  const std::optional<ClientOptions>& options = site == Site::kPrimary ? sites.primary : sites.north;
  if (!options) co_return nullptr;
  Result<std::unique_ptr<Client>> client = co_await Client::connect(worker.loop->get_runtime(), *options);
  if (!client.is_ok()) co_return add_context(client.get_error(), get_site_name(site));
  std::unique_ptr<FrontEnd> front_end;
  if (sites.create_front_end) {
    CO_ASSIGN_OR_RETURN(front_end, co_await sites.create_front_end(*worker.loop, **client, *options));
  }
  connection.owned_recorders.push_back(
      std::make_unique<RecordingClient>(**client, site, worker.history, time_offset, std::move(front_end)));
  connection.clients.push_back(*std::move(client));
  co_return connection.owned_recorders.back().get();
}

Task<Status> release_segments(WorkerThreads::Worker& worker) {
  for (const HostClients& connection : worker.connections) {
    for (const std::unique_ptr<Client>& client : connection.clients) co_await client->release_segments();
  }
  co_return Status{};
}

}  // namespace

WorkerThreads::WorkerThreads(std::size_t thread_count) {
  for (std::size_t index = 0; index < thread_count; ++index) {
    Thread& thread = *threads_.emplace_back(std::make_unique<Thread>(Thread{.worker = {.index = index}}));
    auto started = std::make_shared<std::promise<void>>();
    thread.thread = std::thread([&thread, started] {
      thread.worker.loop = EventLoop::create(kBlockingCallCount);
      thread.worker.loop->run_task(serve_phases(thread, *started));
    });
    started->get_future().wait();
  }
}

Task<void> WorkerThreads::serve_phases(Thread& thread, std::promise<void>& started) {
  Promise<bool> stop_request;
  TaskGroup tasks;
  thread.stop_request = &stop_request;
  thread.tasks = &tasks;
  started.set_value();
  co_await stop_request.take_value();
  // Clients must be destroyed on their own thread.
  thread.worker.connections.clear();
}

WorkerThreads::~WorkerThreads() {
  // Releasing segments is an optimization, so an unreachable site must not delay the exit for long.
  static_cast<void>(run_phase([](Worker& worker) {
    Clock& clock = worker.loop->get_runtime().clock;
    return run_with_deadline(clock, clock.get_deadline(2s), release_segments(worker));
  }));
  for (const std::unique_ptr<Thread>& thread : threads_) {
    thread->worker.loop->post_function([stop_request = thread->stop_request] { stop_request->set_value(true); });
    thread->thread.join();
  }
}

Status WorkerThreads::connect_sites(const SiteOptions& sites, std::size_t connection_count) {
  const Duration time_offset = measure_time_offset(threads_.front()->worker.loop->get_runtime().clock);
  return run_phase([&](Worker& worker) -> Task<Status> {
    for (std::size_t index = worker.index; index < connection_count; index += threads_.size()) {
      HostClients& connection = worker.connections.emplace_back();
      CO_ASSIGN_OR_RETURN(connection.recorders.primary,
                          co_await connect_site(worker, connection, Site::kPrimary, sites, time_offset));
      CO_ASSIGN_OR_RETURN(connection.recorders.north,
                          co_await connect_site(worker, connection, Site::kNorth, sites, time_offset));
    }
    co_return Status{};
  });
}

Status WorkerThreads::run_phase(const Phase& phase) {
  std::vector<std::future<Status>> results;
  for (const std::unique_ptr<Thread>& thread : threads_) {
    auto result = std::make_shared<std::promise<Status>>();
    results.push_back(result->get_future());
    thread->worker.loop->post_function([&phase, &thread, result] {
      thread->tasks->spawn_task([&phase, &thread, result]() -> Task<void> {
        const Status status = co_await phase(thread->worker);
        result->set_value(status);
      });
    });
  }
  Status first_status;
  for (std::future<Status>& result : results) {
    const Status status = result.get();
    if (first_status.is_ok()) first_status = status;
  }
  return first_status;
}

History WorkerThreads::take_history() {
  History history;
  for (const std::unique_ptr<Thread>& thread : threads_)
    append_history(history, std::exchange(thread->worker.history, {}));
  return history;
}

std::size_t get_default_thread_count() { return std::max<std::size_t>(count_usable_cores() / 2, 1); }

}  // namespace paldera
