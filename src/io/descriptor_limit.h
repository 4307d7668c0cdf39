#pragma once

namespace paldera {

// Raises the soft limit of this process's file descriptors to the hard limit.
void raise_descriptor_limit();

}  // namespace paldera
