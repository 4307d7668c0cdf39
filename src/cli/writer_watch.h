#pragma once

#include "base/file_descriptor.h"

namespace paldera {

// True if the kernel confirms that nobody has the file open or mapped for writing at this moment. It answers only the
// file's owner, and only on a file system with leases. `file` must be open for reading only.
bool has_no_writer(int file);

// Proves that nobody had a file on a local file system open or mapped for writing during an interval, without delaying
// any writer (journal/bug-put-mixes-mapped-source.md).
class WriterWatch {
 public:
  // Proves nothing.
  WriterWatch() = default;
  // Begins the interval. `file` must stay open. The destructor waits for the kernel for several milliseconds.
  explicit WriterWatch(int file);

  // For the interval until now. False if there was a writer, or if the kernel cannot tell.
  bool has_had_no_writer() const;

 private:
  int file_ = -1;
  FileDescriptor events_;  // Not open if there may have been a writer at the beginning.
};

}  // namespace paldera
