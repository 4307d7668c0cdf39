#include "client/row_encoder.h"

#include "io/io_loops.h"

namespace paldera {

void RowEncoder::submit_row(std::shared_ptr<PendingRow> row) {
  if (jobs_.empty() && !site_.get_runtime().io_loops.offloads_work(row->encoded.length)) {
    row->encoded = encode_row(site_.get_code(), row->encoded.cells);
    return on_encoded_(row);
  }
  tasks_.spawn_task(run_job(jobs_.emplace_back(std::move(row))));
}

Task<void> RowEncoder::run_job(Job& job) {
  EncodedRow& encoded = job.row->encoded;
  // The call owns a copy of the code, because it can outlive the client.
  auto encode = [code = site_.get_code(), pieces = encoded.cells] { return encode_row(code, pieces); };
  encoded = co_await site_.get_runtime().io_loops.run_function({encoded.length}, std::move(encode));
  job.is_encoded = true;
  for (; !jobs_.empty() && jobs_.front().is_encoded; jobs_.pop_front()) on_encoded_(jobs_.front().row);
}

}  // namespace paldera
