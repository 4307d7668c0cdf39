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

[One file on several cores](one-file-on-several-cores.md) has the rates.
