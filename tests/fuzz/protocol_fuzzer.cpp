// A libFuzzer target for the native protocol. A user's key sends frames and calls to a simulated site, which must not
// crash, and must afterwards still serve a file outside that key's grant and store a new one.
#include <google/protobuf/stubs/logging.h>

#include "base/log.h"
#include "fuzz/message_generator.h"
#include "proto/namespace.pb.h"
#include "rpc/handshake.h"
#include "simulation/client_fixture.h"
#include "support/server_fixture.h"

namespace paldera {
namespace {

constexpr int kMaxCallCount = 200;
constexpr std::size_t kMaxFrameSize = 200;
constexpr Duration kCallTimeout = 300ms;
constexpr const char* kOwnPath = "/b/own/d/f";
constexpr const char* kOtherPath = "/b/other/d/f";

SimulatedClusterOptions make_cluster_options() {
  return {.server_count = 5,
          .data_chunk_count = 2,
          .flash_device_count = 1,
          .disk_count = 1,
          .adjust_settings = [](pb::SiteSettings& settings) { settings.set_shard_count(1); }};
}

std::unique_ptr<google::protobuf::Message> create_message(const std::string& type_name) {
  const auto* descriptor = google::protobuf::DescriptorPool::generated_pool()->FindMessageTypeByName(type_name);
  CHECK(descriptor != nullptr);
  return std::unique_ptr<google::protobuf::Message>(
      google::protobuf::MessageFactory::generated_factory()->GetPrototype(descriptor)->New());
}

class ProtocolFuzzer final : public ClientFixture {
 public:
  explicit ProtocolFuzzer(FuzzedDataProvider& input) : ClientFixture(make_cluster_options()), input_(input) {
    put_random_file(kOwnPath, 100);
    generator_.record_values(get_layout(kOwnPath));
    for (const char* text : {"", "b", "/", "/b", "/b/other/d", kOtherPath, "/b/own", "/b/own/e", "/b/own/e/f",
                             "/b/own/d/g", "/b/own/d/g/h", kOwnPath, "/b/own/d"}) {
      generator_.add_string(text);
    }
    pb::CreateKey::Request request;
    for (const pb::Permission permission : {pb::PERMISSION_READ, pb::PERMISSION_WRITE, pb::PERMISSION_DELETE}) {
      pb::Grant& grant = *request.mutable_key()->add_grants();
      grant.set_permission(permission);
      grant.set_path_prefix("/b/own");
    }
    const auto created = require_value(run_task(client_->call_site<pb::CreateKey>(request)));
    credentials_ = {created.key().access_key(), created.secret_key()};
    rpc_client_ = create_site_rpc_client(runtime_, credentials_, cluster_.get_primary().get_configured_map());
    for (const auto& [name, count] : get_server(1).get_node()->get_rpc_server().get_call_counts()) {
      method_names_.push_back(name);
    }
  }

  void TestBody() override {
    if (input_.ConsumeIntegral<std::uint8_t>() % 8 == 7) run_task(send_frames());
    for (int count = 0; count < kMaxCallCount && input_.remaining_bytes() > 0; ++count) send_call();
    world_.run_for(1s);
    CHECK(has_contents(kOtherPath, other_data_));
    CHECK(run_task(client_->put_file("/b/other/d/g", other_data_)).is_ok());
  }

 private:
  Task<void> send_frames() {
    const std::string address = cluster_.get_primary().get_configured_map().servers(0).address();
    const auto connection = require_value(co_await runtime_.transport.open_connection(address, {}));
    if (input_.ConsumeBool()) {
      CHECK((co_await authenticate_to_server(*connection, runtime_.random, credentials_, std::nullopt)).is_ok());
    }
    do {
      std::string header = input_.ConsumeRandomLengthString(kMaxFrameSize);
      connection->send_frame(std::move(header), {Buffer::copy_from(input_.ConsumeRandomLengthString(kMaxFrameSize))});
    } while (input_.ConsumeBool());
    co_await runtime_.clock.sleep_for(10ms);
  }

  void send_call() {
    // Most of the state changes through this one method.
    const std::string name =
        input_.ConsumeBool() ? method_names_[input_.ConsumeIntegralInRange<std::size_t>(0, method_names_.size() - 1)]
                             : pb::Mutate::descriptor()->full_name();
    const auto request = create_message(name + ".Request");
    generator_.fill_message(*request);
    BufferList payload;
    if (input_.ConsumeBool()) payload.push_back(Buffer::allocate_zeroed(generate_integer(input_) % kMiB));
    if (auto* const append = dynamic_cast<pb::AppendChunk::Request*>(request.get()); append && input_.ConsumeBool()) {
      append->set_checksum(compute_checksum(concatenate_buffers(payload)));
    }
    const ServerId leader_id{cluster_.get_primary().get_shard_record(ShardId{0}).leader_id()};
    const ServerId server_id = input_.ConsumeBool() ? ServerId{input_.ConsumeIntegralInRange(1U, 5U)} : leader_id;
    const auto reply = run_task(rpc_client_->call_serialized(server_id, compute_checksum(as_byte_span(name)),
                                                             request->SerializeAsString(),
                                                             {get_time() + kCallTimeout, Lane::kBulk, payload}));
    if (!reply.is_ok()) return;
    const auto response = create_message(name + ".Response");
    CHECK(response->ParseFromArray(reply->message.data(), static_cast<int>(reply->message.size())));
    generator_.record_values(*request);
    generator_.record_values(*response);
  }

  FuzzedDataProvider& input_;
  MessageGenerator generator_{input_};
  const Runtime runtime_ = world_.get_host("user").get_runtime();
  const Buffer other_data_ = put_random_file(kOtherPath, 100);
  Credentials credentials_;
  std::unique_ptr<RpcClient> rpc_client_;
  std::vector<std::string> method_names_;
};

}  // namespace
}  // namespace paldera

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  paldera::set_log_level(paldera::LogLevel::kOff);
  const google::protobuf::LogSilencer silencer;
  FuzzedDataProvider input(data, size);
  paldera::ProtocolFuzzer(input).TestBody();
  return 0;
}
