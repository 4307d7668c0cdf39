# Fuzzing the native protocol and the devices

## Problem

Only the HTTP and S3 parsers were fuzzed. Every user's key reaches the native protocol, and a device is read after any kind of damage.

## What the targets do, and why

Random bytes get nowhere in either. A request needs a real path, id or capability to pass its first check, and every stored structure has a checksum.

| Target | Input | Oracle besides the sanitizers |
|---|---|---|
| `protocol_fuzzer` | Raw frames before and after the handshake; then up to 200 calls of any registered method, filled by reflection. Values of earlier requests and responses are reused by field name and message type | A file outside the key's grant still has its bytes, and a new one can be stored |
| `device_fuzzer` | Overwritten bytes, misplaced and unreadable blocks; superblock fields and journal records that are changed and given valid checksums | Without a recomputed checksum, a read returns the written bytes or an error. A chunk written afterwards always does |

Each input starts a new simulated site or chunk store, so that a crash is reproducible from its input alone. That costs speed: the protocol target
runs 3 to 4 inputs a second on a core. Reusing one site would be much faster, but a finding would then depend on all earlier inputs. The protocol target uses a
user's key only; servers trust each other.

## Results

| Target | Inputs | Findings |
|---|---|---|
| Devices, first run | 8,800 | A superblock with an unknown tier indexed past an array. A disk copy whose stored size was below its length read before its buffer. Both need a valid checksum |
| Devices, after the two fixes | 28,600 | None |
| Protocol | 10,300, which covered 69,600 edges | None |

These are runs of minutes. Coverage of the protocol target was still rising at the end.
