#pragma once

#include "client/store_reader.h"
#include "proto/site_loss.pb.h"
#include "s3/gateway_connection.h"

namespace paldera::s3 {

// Reaches a site through its gateways, with only their URLs and a key.
class GatewayClient : public StoreReader {
 public:
  // Fails quickly if the key is wrong or no endpoint accepts connections.
  static Task<Result<std::unique_ptr<GatewayClient>>> connect(EventLoop& loop, GatewayClientOptions options);

  // One PutObject. The entry has the sequence number, size, checksum and remote-safe state.
  virtual Task<Result<pb::Entry>> put_file(std::string path, Buffer data) = 0;
  virtual Task<Result<pb::CheckDatasetCopy::Response>> check_dataset_copy(pb::CheckDatasetCopy::Request request) = 0;
};

}  // namespace paldera::s3
