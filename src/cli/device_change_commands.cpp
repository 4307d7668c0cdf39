// The admin commands that add, evacuate, replace and remove disks and flash devices.
#include <algorithm>

#include "cli/commands.h"
#include "cli/site_operator.h"

namespace paldera {
namespace {

// In failure timeouts. A device can appear later than its server, and a failed one is attached again when it works.
constexpr int kReattachmentTimeoutFactor = 60;

struct DeviceOptions {
  std::string server_name;
  std::string device_name;  // A path or an id.
  bool waits = false;
  std::optional<Duration> timeout;
};

constexpr std::string_view kFailureAdvice =
    "is failed or absent, and may still hold chunks; pull it only while it is failed and `paldera status` shows no "
    "degraded segment";

// One command on one device.
class DeviceChange {
 public:
  DeviceChange(SiteOperator& site, const DeviceOptions& options)
      : site_(site), options_(options), device_name_(options.device_name) {}

  Task<Status> add_device() {
    CO_RETURN_IF_ERROR(co_await refresh_device());
    // A path that has had a device is formatted only by `device replace`.
    const bool is_new = device_ == nullptr || device_->info().device_id() == 0;
    CO_RETURN_IF_ERROR(co_await reload_server(is_new ? device_name_ : std::string()));
    CO_RETURN_IF_ERROR(co_await wait_for_report(true));
    if (is_new) co_await wait_for_attachment();
    if (device_ == nullptr || device_->info().is_failed()) {
      co_return make_error(ErrorCode::kConflict,
                           "{} is failed; see the server's log. `device replace` formats a blank one",
                           describe_device());
    }
    co_await print_outcome("added", "is attached");
    co_return Status{};
  }

  Task<Status> evacuate_device() {
    CO_RETURN_IF_ERROR(co_await set_evacuation(true));
    if (options_.waits) {
      const std::uint64_t device_id = device_->info().device_id();
      CO_ASSIGN_OR_RETURN(const bool is_empty, co_await wait_until_evacuated());
      if (is_empty) co_return Status{};
      if (!device_->info().is_failed()) co_return make_device_changed_error(device_id);
      co_return make_error(ErrorCode::kConflict, "{} {}", describe_device(), kFailureAdvice);
    }
    co_await print_outcome("evacuating", "is being evacuated; `paldera status` shows the progress");
    co_return Status{};
  }

  Task<Status> cancel_evacuation() {
    CO_RETURN_IF_ERROR(co_await set_evacuation(false));
    co_await print_outcome("active", "is in use");
    co_return Status{};
  }

  Task<Status> remove_device() {
    CO_RETURN_IF_ERROR(co_await find_device());
    CO_RETURN_IF_ERROR(co_await reload_server());
    CO_RETURN_IF_ERROR(co_await wait_for_report(false));
    co_await print_outcome("removed", "was removed");
    co_return Status{};
  }

  Task<Status> replace_device() {
    CO_RETURN_IF_ERROR(co_await find_device());
    // A device that returns, with or without chunks, is no replacement, and is evacuated first.
    for (bool is_replaced = false; !is_replaced;) {
      const std::uint64_t old_id = device_->info().device_id();
      bool is_empty = false;
      if (!device_->info().is_failed()) {
        CO_RETURN_IF_ERROR(co_await set_evacuation(true));
        CO_ASSIGN_OR_RETURN(is_empty, co_await wait_until_evacuated());
      }
      if (device_->info().is_failed()) co_await print_outcome("failed", std::string(kFailureAdvice));
      CO_RETURN_IF_ERROR(co_await reload_server(device_name_));
      CO_RETURN_IF_ERROR(
          co_await site_.wait_until(describe_device() + " is replaced", [&]() -> Task<Result<std::string>> {
            CO_RETURN_IF_ERROR(co_await find_device());
            const pb::DeviceInfo& info = device_->info();
            const bool is_awaited = info.is_failed() || (is_empty && info.device_id() == old_id);
            co_return std::string(
                is_awaited ? "put a blank device at that path; repeat this command if the server restarts" : "");
          }));
      if (old_id != 0 && device_->info().device_id() != old_id && device_->info().was_used_before_attachment()) {
        co_return make_device_changed_error(old_id);
      }
      is_replaced = device_->info().device_id() != old_id && !device_->info().was_used_before_attachment() &&
                    !device_->is_evacuating();
    }
    co_await print_outcome("replaced", "was replaced");
    co_return Status{};
  }

 private:
  std::string describe_device() const { return fmt::format("{} of {}", device_name_, options_.server_name); }

  Task<void> print_outcome(std::string state, std::string text) {
    co_await site_.get_session().print_result(JsonObject()
                                                  .add_string("server", options_.server_name)
                                                  .add_string("device", device_name_)
                                                  .add_string("state", state),
                                              fmt::format("{} {}", describe_device(), text));
  }

  Task<Status> refresh_device() {
    CO_ASSIGN_OR_RETURN(server_, co_await site_.fetch_server(options_.server_name));
    device_ = nullptr;
    for (const pb::DeviceStatus& device : server_.devices()) {
      const pb::DeviceInfo& info = device.info();
      if (info.path() != device_name_ && fmt::format("{}", DeviceId{info.device_id()}) != device_name_) continue;
      device_ = &device;
      if (!info.path().empty()) device_name_ = info.path();
    }
    co_return Status{};
  }

  Task<Status> find_device() {
    CO_RETURN_IF_ERROR(co_await refresh_device());
    if (device_ != nullptr) co_return Status{};
    // A new manager knows the paths only after the server's first heartbeat.
    const auto lacks_path = [](const pb::DeviceStatus& device) { return device.info().path().empty(); };
    const bool is_unknown = std::ranges::any_of(server_.devices(), lacks_path);
    co_return make_error(is_unknown ? ErrorCode::kUnavailable : ErrorCode::kNotFound,
                         "server {} reports no device '{}'", options_.server_name, device_name_);
  }

  Task<Status> reload_server(std::string replaced_device_path = {}) {
    CO_RETURN_IF_ERROR(co_await refresh_device());
    pb::ReloadConfiguration::Request request;
    request.set_replaced_device_path(std::move(replaced_device_path));
    co_return to_status(co_await site_.call_for_server<pb::ReloadConfiguration>(server_, request));
  }

  // After a reload, the server's next heartbeat shows whether its configuration lists the device.
  Task<Status> wait_for_report(bool expects_device) {
    const auto describe_wait = [&]() -> Task<Result<std::string>> {
      CO_RETURN_IF_ERROR(co_await refresh_device());
      if ((device_ != nullptr) == expects_device) co_return std::string();
      co_return fmt::format("{} {} {} the configuration file on server {} first", expects_device ? "add" : "delete",
                            device_name_, expects_device ? "to" : "from", options_.server_name);
    };
    co_return co_await site_.wait_until("the server reports the change", describe_wait, get_report_timeout());
  }

  // A blank block device that an earlier reload has listed is reported as failed until it has been formatted.
  Task<void> wait_for_attachment() {
    const auto describe_wait = [&]() -> Task<Result<std::string>> {
      CO_RETURN_IF_ERROR(co_await find_device());
      co_return std::string(device_->info().is_failed() ? "it is failed" : "");
    };
    // The caller reports a device that stays failed.
    std::ignore = co_await site_.wait_until("the server attaches the device", describe_wait, get_report_timeout());
  }

  Duration get_report_timeout() {
    constexpr int kReportTimeoutFactor = 10;  // In failure timeouts.
    return kReportTimeoutFactor * site_.get_session().get_client().get_view().get_failure_timeout();
  }

  Task<Status> set_evacuation(bool is_evacuating) {
    CO_RETURN_IF_ERROR(co_await find_device());
    if (device_->info().device_id() == 0) {
      co_return make_error(ErrorCode::kConflict, "{} has no id until its server attaches it. It {}", describe_device(),
                           kFailureAdvice);
    }
    pb::SetDeviceEvacuation::Request request;
    request.set_device_id(device_->info().device_id());
    request.set_is_evacuating(is_evacuating);
    co_return to_status(co_await site_.call_for_server<pb::SetDeviceEvacuation>(server_, request));
  }

  Error make_device_changed_error(std::uint64_t expected_id) const {
    return make_error(ErrorCode::kConflict, "{} now has device_id={}, expected {}; see `paldera status --devices`",
                      describe_device(), DeviceId{device_->info().device_id()}, DeviceId{expected_id});
  }

  // Returns false if the device's chunk count is unknown, because it stays failed or its path has another device.
  Task<Result<bool>> wait_until_evacuated() {
    const std::uint64_t device_id = device_->info().device_id();
    Clock& clock = site_.get_session().get_clock();
    const Duration reattachment_timeout =
        kReattachmentTimeoutFactor * site_.get_session().get_client().get_view().get_failure_timeout();
    std::optional<Deadline> reattachment_deadline;
    CO_RETURN_IF_ERROR(co_await site_.wait_until(describe_device() + " is empty", [&]() -> Task<Result<std::string>> {
      CO_RETURN_IF_ERROR(co_await find_device());
      if (device_->info().is_failed()) {
        if (!reattachment_deadline) reattachment_deadline = clock.get_deadline(reattachment_timeout);
        co_return std::string(clock.get_time() < *reattachment_deadline ? "it is failed or absent" : "");
      }
      reattachment_deadline.reset();
      if (device_->info().device_id() != device_id) co_return std::string();
      if (server_.state() == pb::SERVER_STATE_DOWN) co_return std::string("the server is down");
      if (!device_->counters().is_evacuating()) co_return std::string("the server has not started the evacuation");
      const pb::DeviceCounters& counters = device_->counters();
      if (counters.chunk_count() == 0) co_return std::string();
      co_return fmt::format("{} in {} chunks remain", format_size(counters.used_bytes()), counters.chunk_count());
    }));
    if (device_->info().is_failed() || device_->info().device_id() != device_id) co_return false;
    co_await print_outcome("evacuated", "holds no chunks, and can be pulled");
    co_return true;
  }

  SiteOperator& site_;
  const DeviceOptions& options_;
  std::string device_name_;
  pb::ServerStatus server_;
  const pb::DeviceStatus* device_ = nullptr;  // In server_.
};

}  // namespace

void add_device_change_commands(Command admin) {
  auto& options = admin.create_options<DeviceOptions>();
  Command device = admin.add_command("device", "Add, evacuate, replace and remove disks and flash devices");
  const auto add_command = [&](const std::string& name, const std::string& description,
                               Task<Status> (DeviceChange::*action)()) {
    Command command = device.add_command(name, description);
    command.add_argument("SERVER", "Name of the server", store_text(options.server_name));
    command.add_argument("DEVICE", "Absolute path on the server's host, or device id", store_text(options.device_name));
    set_operator_action(command, options.timeout, [&options, action](SiteOperator& site) -> Task<Status> {
      DeviceChange change(site, options);
      co_return co_await (change.*action)();
    });
    return command;
  };
  add_command("add", "Attach a blank device that is new in the server's configuration", &DeviceChange::add_device);
  Command evacuate = add_command("evacuate", "Move a device's chunks to other devices", &DeviceChange::evacuate_device);
  evacuate.add_flag("--wait", "Return when the device is empty", options.waits);
  add_timeout_option(evacuate, options.timeout);
  add_command("cancel-evacuation", "Use the device again", &DeviceChange::cancel_evacuation);
  add_command("remove", "Close an evacuated or failed device that is no longer in the server's configuration",
              &DeviceChange::remove_device);
  add_timeout_option(
      add_command("replace", "Evacuate a device, then wait for a blank one at its path", &DeviceChange::replace_device),
      options.timeout);
}

}  // namespace paldera
