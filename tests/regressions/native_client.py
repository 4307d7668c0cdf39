"""A client of the native protocol, for requests that the programs never send.

It follows docs/disk-format.md ("Wire format") and reads its message definitions from proto/.
"""

import functools
import hmac
import itertools
import os
import random
import re
import socket
import struct
import time
from typing import NamedTuple

from local_cluster import REPOSITORY

PROGRAM_FORMAT_VERSION = 6
UINT64_MASK = 2**64 - 1
TRANSIENT_CODES = {16, 17, 18}
FIXED_FORMATS = {"fixed64": "<Q", "sfixed64": "<q", "double": "<d", "fixed32": "<I", "float": "<f"}
DRAFT_KIND_ACKNOWLEDGED, DRAFT_KIND_MULTIPART, DRAFT_KIND_STAGED = 1, 2, 3


def load_schema():
    """Return the fields of each message as {name: (number, type, is_repeated)}. Enum types become `uint32`."""
    messages, enums = {}, set()
    for path in (REPOSITORY / "proto").glob("*.proto"):
        scopes = []
        for statement, delimiter in re.findall(r"([^{};]*)([{};])", re.sub(r"//.*", "", path.read_text())):
            words = statement.replace("=", " ").split()
            prefix = [name for kind, name in scopes if kind == "message"]
            if delimiter == "{":
                scopes.append(tuple(words))
                if words[0] == "message":
                    messages[".".join([*prefix, words[1]])] = {}
                elif words[0] == "enum":
                    enums.add(".".join([*prefix, words[1]]))
            elif delimiter == "}":
                scopes.pop()
            elif scopes and scopes[-1][0] != "enum" and len(words) >= 3 and words[0] != "reserved":
                messages[".".join(prefix)][words[-2]] = (int(words[-1]), words[-3], words[0] == "repeated")
    for message_name, fields in messages.items():
        components = message_name.split(".")
        for name, (number, type_name, is_repeated) in fields.items():
            candidates = [".".join([*components[:count], type_name]) for count in range(len(components), -1, -1)]
            resolved = next(
                (candidate for candidate in candidates if candidate in messages or candidate in enums), type_name
            )
            fields[name] = (number, "uint32" if resolved in enums else resolved, is_repeated)
    return messages


SCHEMA = load_schema()


def encode_varint(value):
    value &= UINT64_MASK
    output = bytearray()
    while value > 127:
        output.append(value & 127 | 128)
        value >>= 7
    return bytes(output) + bytes([value])


def decode_varint(data, offset):
    value = 0
    for shift in itertools.count(0, 7):
        value |= (data[offset] & 127) << shift
        offset += 1
        if data[offset - 1] < 128:
            return value, offset


def encode_message(message_name, message):
    output = []
    for name, field_value in message.items():
        number, type_name, is_repeated = SCHEMA[message_name][name]
        for value in field_value if is_repeated else [field_value]:
            if type_name in FIXED_FORMATS:
                packed = struct.pack(FIXED_FORMATS[type_name], value)
                output += [encode_varint(number << 3 | (1 if len(packed) == 8 else 5)), packed]
            elif type_name in SCHEMA or type_name in ("bytes", "string"):
                value = encode_message(type_name, value) if isinstance(value, dict) else value
                value = value.encode() if isinstance(value, str) else value
                output += [encode_varint(number << 3 | 2), encode_varint(len(value)), value]
            else:
                output += [encode_varint(number << 3), encode_varint(int(value))]
    return b"".join(output)


def decode_message(message_name, data):
    fields = {number: (name, *rest) for name, (number, *rest) in SCHEMA[message_name].items()}
    message, offset = {}, 0
    while offset < len(data):
        tag, offset = decode_varint(data, offset)
        name, type_name, is_repeated = fields.get(tag >> 3, (f"unknown_{tag >> 3}", "bytes", False))
        if tag & 7 == 0:
            value, offset = decode_varint(data, offset)
            values = [value]
        else:
            size, offset = decode_varint(data, offset) if tag & 7 == 2 else (8 if tag & 7 == 1 else 4, offset)
            content, offset = data[offset : offset + size], offset + size
            if type_name in SCHEMA:
                values = [decode_message(type_name, content)]
            elif type_name in ("bytes", "string"):
                values = [content]
            elif type_name in FIXED_FORMATS:
                values = [value for (value,) in struct.iter_unpack(FIXED_FORMATS[type_name], content)]
            else:
                values, index = [], 0
                while index < size:
                    value, index = decode_varint(content, index)
                    values.append(value)
        if is_repeated:
            message.setdefault(name, []).extend(values)
        else:
            message[name] = values[-1]
    return message


def make_crc_entry(value):
    for _ in range(8):
        value = value >> 1 ^ (0xC96C5795D7870F42 if value & 1 else 0)
    return value


CRC_TABLE = [make_crc_entry(value) for value in range(256)]


def compute_checksum(data):
    """CRC-64/XZ."""
    value = UINT64_MASK
    for byte in data:
        value = CRC_TABLE[(value ^ byte) & 255] ^ value >> 8
    return value ^ UINT64_MASK


def multiply_gf256(left, right):
    product = 0
    for bit in range(8):
        product ^= left if right >> bit & 1 else 0
        left = left << 1 ^ (0x11D if left & 128 else 0)
    return product


@functools.cache
def make_division_table(divisor):
    coefficient = next(value for value in range(256) if multiply_gf256(value, divisor) == 1)
    return bytes(multiply_gf256(coefficient, value) for value in range(256))


def encode_row(data, data_count, parity_count):
    """Return the k+m cells of `data` under the Cauchy code of docs/disk-format.md."""
    cell_size = -(-len(data) // data_count)
    padded = data.ljust(cell_size * data_count, b"\0")
    cells = [padded[index * cell_size : (index + 1) * cell_size] for index in range(data_count)]
    for row_index in range(data_count, data_count + parity_count):
        parity = 0
        for column_index in range(data_count):
            table = make_division_table(row_index ^ column_index)
            parity ^= int.from_bytes(cells[column_index].translate(table), "little")
        cells.append(parity.to_bytes(cell_size, "little"))
    return cells


class PreparedRow(NamedTuple):
    length: int
    data_checksum: int
    cells: list[bytes]
    cell_checksums: list[int]


class RpcError(Exception):
    """`code` is a value of ErrorCode in src/base/result.h."""

    def __init__(self, code, message):
        super().__init__(f"error code {code}: {message.decode(errors='replace')}")
        self.code = code


class Connection:
    def __init__(self, address, key):
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout=30)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")
        self.call_ids = itertools.count(1)
        greeting = decode_message("ServerGreeting", self.receive_frame()[0])
        nonce = os.urandom(32)
        text = f"bound:0:client:{greeting['server_id']}:32:".encode() + greeting["nonce"] + nonce
        signature = hmac.digest(key["secret_key"].encode(), text, "sha256")
        proof = {"protocol_version": 1, "access_key": key["access_key"], "nonce": nonce, "signature": signature}
        self.send_frame(encode_message("ClientProof", proof | {"program_format_version": PROGRAM_FORMAT_VERSION}))
        check_status(decode_message("ServerProof", self.receive_frame()[0]))

    def send_frame(self, header, payload=b""):
        self.socket.sendall(struct.pack("<II", len(header), len(payload)) + header + payload)

    def receive_frame(self):
        sizes = self.reader.read(8)
        if len(sizes) < 8:
            raise ConnectionError("the server closed the connection")
        return [self.reader.read(size) for size in struct.unpack("<II", sizes)]

    def send_request(self, method, request, payload=b"", timeout_s=10):
        method_id = compute_checksum(f"paldera.pb.{method}".encode())
        envelope = struct.pack("<QQQ", next(self.call_ids), method_id, int(timeout_s * 1e9))
        self.send_frame(
            envelope + (request if isinstance(request, bytes) else encode_message(f"{method}.Request", request)),
            payload,
        )

    def receive_response(self, method):
        header, payload = self.receive_frame()
        if code := struct.unpack_from("<I", header, 8)[0]:
            raise RpcError(code, header[12:])
        return {**decode_message(f"{method}.Response", header[12:]), **({"payload": payload} if payload else {})}

    def call_method(self, method, request, payload=b"", timeout_s=10):
        self.send_request(method, request, payload, timeout_s)
        return self.receive_response(method)


def check_status(result):
    if code := result.get("status", {}).get("code"):
        raise RpcError(code, result["status"].get("message", b""))
    return result


class NativeClient:
    def __init__(self, cluster, key, site="primary"):
        self.key = key
        self.addresses = {index + 1: server.address for index, server in enumerate(cluster.get_servers(site))}
        self.connections, self.leader_ids = {}, {}
        self.client_id = random.getrandbits(63) + 1
        self.request_serials = itertools.count(1)
        self.settings = self.call_server(1, "GetClusterMap", {})["map"]["settings"]
        self.data_count, self.parity_count = self.settings["data_chunk_count"], self.settings["parity_chunk_count"]

    def call_server(self, server_id, method, request, payload=b"", timeout_s=10):
        try:
            if server_id not in self.connections:
                self.connections[server_id] = Connection(self.addresses[server_id], self.key)
            return self.connections[server_id].call_method(method, request, payload, timeout_s)
        except OSError:
            self.connections.pop(server_id, None)
            raise

    def get_shard_id(self, dataset_path):
        value = compute_checksum(dataset_path.encode()) + 0x9E3779B97F4A7C15 & UINT64_MASK
        value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & UINT64_MASK
        value = (value ^ value >> 27) * 0x94D049BB133111EB & UINT64_MASK
        return (value ^ value >> 31) * self.settings["shard_count"] >> 64

    def call_leader(self, routed_path, method, request, retry_duration_s=15, timeout_s=10):
        """Call the leader of the shard of the dataset `routed_path`, and retry transient errors."""
        shard_id = self.get_shard_id(routed_path)
        deadline = time.monotonic() + retry_duration_s
        while True:
            server_id = self.leader_ids.setdefault(shard_id, 1)
            try:
                return self.call_server(server_id, method, {**request, "shard_id": shard_id}, timeout_s=timeout_s)
            except (RpcError, OSError) as error:
                if (isinstance(error, RpcError) and error.code not in TRANSIENT_CODES) or time.monotonic() > deadline:
                    raise
                self.leader_ids[shard_id] = server_id % len(self.addresses) + 1
                time.sleep(0.01)

    def apply_mutation(self, dataset_path, retry_duration_s=15, **operation):
        mutation = {
            "client_id": self.client_id,
            "request_serial": next(self.request_serials),
            "dataset_path": dataset_path,
        }
        response = self.call_leader(
            dataset_path, "Mutate", {"mutations": [{**mutation, **operation}]}, retry_duration_s
        )
        return check_status(response["results"][0])

    def open_segment(self, dataset_path, **fields):
        """Return a SegmentLocation with the additional key `request_serial`."""
        request = {
            "dataset_path": dataset_path,
            "client_id": self.client_id,
            "request_serial": next(self.request_serials),
        }
        return {
            **self.call_leader(dataset_path, "OpenSegment", {**request, **fields})["location"],
            "request_serial": request["request_serial"],
        }

    def release_segment(self, dataset_path, location, length, seals=True):
        request = {
            "segment_id": location["segment"]["segment_id"],
            "client_id": self.client_id,
            "length": length,
            "seals": seals,
        }
        self.call_leader(dataset_path, "ReleaseSegment", {**request, "open_request_serial": location["request_serial"]})

    def prepare_row(self, data):
        """Call it before open_segment: encoding is slow, and a segment without mutations is sealed after 5 s."""
        cells = encode_row(data, self.data_count, self.parity_count)
        return PreparedRow(len(data), compute_checksum(data), cells, list(map(compute_checksum, cells)))

    def store_row(self, dataset_path, data):
        """Store `data` as one row in a segment of the dataset, and return its Extent."""
        row = self.prepare_row(data)
        return self.append_row(self.open_segment(dataset_path), row)

    def append_row(self, location, row, file_offset=0):
        """Store a PreparedRow at the end of the segment, and return its Extent."""
        segment = location["segment"]
        length, data_checksum, cells, checksums = row
        chunk_offset = segment.get("length", 0)
        for index, chunk in enumerate(segment["chunks"]):
            chunk_id = {"segment_id": segment["segment_id"], "index": index}
            request = {
                "chunk_id": chunk_id,
                "offset": chunk_offset,
                "checksum": checksums[index],
                "capability": location["capability"],
            }
            self.call_server(chunk["server_id"], "AppendChunk", request, cells[index])
        segment["length"] = chunk_offset + len(cells[0])
        return {
            "file_offset": file_offset,
            "length": length,
            "segment_id": segment["segment_id"],
            "chunk_offset": chunk_offset,
            "cell_size": len(cells[0]),
            "cell_checksums": list(checksums),
            "data_checksum": data_checksum,
        }

    def read_layout(self, layout):
        """Return the concatenated bytes of the extents of `layout`, read from their data chunks."""
        locations = {location["segment"]["segment_id"]: location for location in layout.get("segments", [])}
        content = b""
        for extent in layout.get("extents", []):
            location, row = locations[extent["segment_id"]], b""
            for index, chunk in enumerate(location["segment"]["chunks"][: self.data_count]):
                chunk_id = {
                    "segment_id": extent["segment_id"],
                    "index": index,
                    "generation": chunk.get("generation", 0),
                }
                request = {"chunk_id": chunk_id, "offset": extent.get("chunk_offset", 0), "length": extent["cell_size"]}
                row += self.call_server(
                    chunk["server_id"], "ReadChunk", {**request, "capability": location["capability"]}
                )["payload"]
            content += row[: extent["length"]]
        return content
