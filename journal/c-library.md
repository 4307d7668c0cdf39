# A C library

Detector software is rarely built with clang 19, and GCC 12 miscompiles the C++ library's coroutines. `libpaldera.so`
has a blocking C interface to a client that runs on a thread of its own.

| Question | Options | Choice |
|---|---|---|
| Who owns written bytes? | A release callback saves a copy, but makes every caller manage lifetimes across threads | The call copies, on the caller's thread, in pieces that end where cells end |
| Does a write wait for the client's thread? | It did at first, and reached 1.5 GB/s beside 3.4 for C++ on a loaded machine, because copying and writing alternated | It queues up to 8 MiB. The first failure ends the file |
| Who copies read bytes? | The client's thread would limit the rate | The I/O loop that received and verified them |
| How is a dataset followed? | A callback on the client's thread could not call the library again | The caller pulls events, with a timeout |
| Which allocator? | tcmalloc would replace the host's. Linked privately, it would be handed blocks that libstdc++ and libprotobuf allocated | The host's, and `BufferPool` for payloads. The gain of the pool was not measured separately |
| Position-independent code everywhere? | One build of the modules, but it changes the code of the server too | A second build of the client's modules, only for `make c-library` |

The client's modules are listed once, for both libraries. The shard router and `get_home_servers` are the only code of
`src/shardlog` that a client needs, and RocksDB is the only server dependency of `src/io`, so each became a small library
of its own.

[One file on several cores](one-file-on-several-cores.md) has the first rates, which were about 20% below those of C++.
`tools/measure_c_library.py` compares the two.

## The gap to C++

Each read filled and drained the library's pipeline, while C++ streams a whole file. Consecutive reads are now fetched up to 40 MiB ahead.
Files of 512 MiB, alternating, at load averages of 94 to 120, so that only neighbouring figures compare:

| Reads, GB/s | Before | With read-ahead | C++ |
|---|---|---|---|
| 256 MiB in each call | 1.8, 2.7, 2.6, 3.4 | 1.8, 2.2, 3.6, 3.7 | 3.1, 3.0, 2.8, 3.9 |
| The same, in another run | 2.1, 1.2 | 2.4, 3.0 | |
| 4 MiB in each call | 0.44, 0.59 | 0.62, 0.82 | |

The guess for writes was that the caller's copy limits them. A version in which idle I/O loops took parts of each copy wrote 2.5, 2.0, 0.9 and 1.2 GB/s,
against 2.9, 1.8 and 0.6 without, and was removed. One thread copies 7 to 9 GB/s from memory, more than the C++ library writes. In the one pair of runs with
prefaulted memory, C wrote 2.94 GB/s and C++ 2.89.

A profile of the C example on a loaded machine has `Buffer::copy_from` at half of the samples of the caller's thread, and page faults and wake-ups at most of the rest.
