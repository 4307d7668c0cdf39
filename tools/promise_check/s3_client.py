"""S3 and the live feed. A request that gets no answer is repeated at another gateway; an error status is final."""

from __future__ import annotations

import contextlib
import functools
import http.client
import json
import math
import time
import urllib.parse
import xml.etree.ElementTree as ElementTree
from dataclasses import dataclass
from typing import Any, Callable, Iterator

from .client import Reply, compute_digest
from .gateway_pool import CONNECTION_ERRORS, GatewayPool, Request, RequestInterrupted, format_url
from .history import EXIT_FAILURE, EXIT_FULL, EXIT_NOT_FOUND, EXIT_NOT_REPLICATED

# Tolerated faults stop at most three gateways, but other threads take turns too, so one may be drawn repeatedly.
ATTEMPT_COUNT = 16
PART_BYTES = 5 << 20
LISTING_PAGE_SIZE = 25
FEED_SILENCE_TIMEOUT_S = 10
RECONNECTION_DELAY_S = 0.2
EXIT_STATUSES = {200: 0, 204: 0, 307: EXIT_NOT_REPLICATED, 404: EXIT_NOT_FOUND}
SHORT_BODY = "short body"


@dataclass
class Response:
    headers: http.client.HTTPMessage
    body: bytes

    def find_text(self, name: str) -> str:
        return ElementTree.fromstring(self.body).findtext(f"{{*}}{name}") or ""


class RequestFailed(Exception):
    """The operation's reply describes the failure."""


def read_messages(response: http.client.HTTPResponse) -> Iterator[tuple[str, Any]]:
    """Yield the name and the data of each complete server-sent event."""
    fields: dict[str, str] = {}
    for line in response:
        if line == b"\n" and "data" in fields:
            yield fields["event"], json.loads(fields.pop("data"))
        name, _, value = line.decode(errors="replace").rstrip("\n").partition(": ")
        fields[name] = value


class Exchange:
    """The requests of one operation. `reply` describes the last response."""

    def __init__(self, pool: GatewayPool) -> None:
        self.reply = Reply(None, "interrupted")
        self.pool = pool

    def _check_status(self, response: http.client.HTTPResponse) -> None:
        self.reply.exit_status = EXIT_STATUSES.get(response.status, EXIT_FAILURE)
        self.reply.answer = str(response.status)
        self.reply.message = ""
        if self.reply.exit_status == 0:
            return
        body = response.read()
        self.reply.message = body.decode(errors="replace")[-1000:]
        if response.status == 503 and body and ElementTree.fromstring(body).findtext("Code") == "SlowDown":
            self.reply.exit_status, self.reply.answer = EXIT_FULL, "503 SlowDown"
        raise RequestFailed

    def _note_connection_error(self, error: Exception) -> None:
        self.reply.exit_status = EXIT_FAILURE
        self.reply.answer = SHORT_BODY if isinstance(error, http.client.IncompleteRead) else "no response"
        self.reply.message = repr(error)
        self.reply.has_abandoned_request |= not isinstance(error, ConnectionRefusedError)

    def send_request(self, request: Request, follows_redirect: bool = False) -> Response:
        for _ in range(ATTEMPT_COUNT):
            try:
                with contextlib.ExitStack() as stack:
                    response = stack.enter_context(self.pool.open_response(request))
                    if follows_redirect and response.status == 307:
                        redirected = Request(request.method, response.headers["Location"])
                        response = stack.enter_context(self.pool.open_response(redirected))
                    self._check_status(response)
                    return Response(response.headers, response.read())
            except CONNECTION_ERRORS as error:
                self._note_connection_error(error)
        raise RequestFailed

    def read_stream(self, request: Request) -> Iterator[tuple[str, Any]]:
        """Yield the messages of one connection. A broken connection ends them."""
        try:
            with self.pool.open_response(request, FEED_SILENCE_TIMEOUT_S) as response:
                self._check_status(response)
                yield from read_messages(response)
        except CONNECTION_ERRORS as error:
            self._note_connection_error(error)


def upload_object(path: str, content: bytes, exchange: Exchange) -> None:
    if len(content) <= PART_BYTES:
        exchange.send_request(Request("PUT", format_url(path), content))
        return
    upload_id = exchange.send_request(Request("POST", format_url(path, {"uploads": ""}))).find_text("UploadId")
    try:
        complete_upload(path, upload_id, content, exchange)
    except RequestFailed:
        # As an SDK does. The parts of an upload that was refused would keep their space for 7 days.
        Exchange(exchange.pool).send_request(Request("DELETE", format_url(path, {"uploadId": upload_id})))


def complete_upload(path: str, upload_id: str, content: bytes, exchange: Exchange) -> None:
    parts = ""
    for number, offset in enumerate(range(0, len(content), PART_BYTES), 1):
        url = format_url(path, {"partNumber": number, "uploadId": upload_id})
        etag = exchange.send_request(Request("PUT", url, content[offset : offset + PART_BYTES])).headers["ETag"]
        parts += f"<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>"
    body = f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode()
    send_closing_request(Request("POST", format_url(path, {"uploadId": upload_id}), body), exchange)


def send_closing_request(request: Request, exchange: Exchange) -> None:
    """S3 may report the failure of a completion or a copy in the body of a 200 response."""
    response = exchange.send_request(request)
    if not response.find_text("ETag"):
        exchange.reply.exit_status, exchange.reply.message = EXIT_FAILURE, response.body.decode(errors="replace")


def download_object(path: str, follows_redirect: bool, exchange: Exchange) -> None:
    exchange.reply.digest = compute_digest(
        exchange.send_request(Request("GET", format_url(path)), follows_redirect).body
    )


def stat_object(path: str, exchange: Exchange) -> None:
    status = exchange.send_request(Request("HEAD", format_url(path))).headers["x-amz-replication-status"]
    exchange.reply.records.append({"path": path, "remote_safe": status in ("COMPLETED", "REPLICA")})


def list_objects(dataset: str, exchange: Exchange) -> None:
    _, bucket, prefix = dataset.split("/", 2)
    parameters = {"list-type": 2, "prefix": f"{prefix}/", "encoding-type": "url", "max-keys": LISTING_PAGE_SIZE}
    records = []
    while True:
        page = exchange.send_request(Request("GET", format_url(f"/{bucket}", parameters)))
        for item in ElementTree.fromstring(page.body).iterfind("{*}Contents"):
            key, size, etag = (item.findtext(f"{{*}}{name}", "") for name in ("Key", "Size", "ETag"))
            path, checksum = f"/{bucket}/{urllib.parse.unquote_plus(key)}", etag.strip('"').partition("-")[0]
            entry_type = "directory" if key.endswith("/") else "file"
            records.append({"path": path, "type": entry_type, "size": int(size), "checksum": checksum})
        if page.find_text("IsTruncated") != "true":
            exchange.reply.records = records
            return
        parameters["continuation-token"] = page.find_text("NextContinuationToken")


def wait_for_object(path: str, timeout_s: int, exchange: Exchange) -> None:
    url = format_url(path, {"paldera-remote-safe": "", "timeout-ms": timeout_s * 1000})
    messages = list(exchange.read_stream(Request("GET", url)))
    exchange.reply.exit_status = 0 if ("end", {"state": "remote_safe"}) in messages else EXIT_NOT_REPLICATED


def format_event_id(event: dict[str, Any]) -> str:
    return f"{event['sequence']}-{0 if event['type'] == 'trimmed' else event['time_unix_ns']}"


class S3Client:
    def __init__(self, pool: GatewayPool) -> None:
        self._pool = pool

    def _run_exchange(self, operation: Callable[[Exchange], object]) -> Reply:
        exchange = Exchange(self._pool)
        try:
            operation(exchange)
        except RequestFailed:
            pass
        except RequestInterrupted:
            exchange.reply.exit_status, exchange.reply.answer = None, "interrupted"
        return exchange.reply

    def _read_feed(self, dataset: str, deadline: float, exchange: Exchange) -> None:
        """Resume with Last-Event-ID until the end message. Heartbeats mark earlier files as remote-safe."""
        events = exchange.reply.records
        interruption_count = self._pool.interruption_count
        while self._pool.interruption_count == interruption_count:
            headers = {"Last-Event-ID": format_event_id(events[-1])} if events else None
            request = Request("GET", format_url(dataset, {"paldera-feed": ""}), headers=headers)
            with contextlib.suppress(RequestFailed):
                for name, data in exchange.read_stream(request):
                    if name == "end":
                        exchange.reply.exit_status = 0 if data["state"] == "finished" else EXIT_FAILURE
                        return
                    if name == "heartbeat":
                        for event in events[: data["remote_safe_sequence"]]:
                            event["remote_safe"] = True
                    elif name != "error":
                        events.append(data)
                    if time.monotonic() > deadline:
                        break
            if time.monotonic() > deadline:
                break
            time.sleep(RECONNECTION_DELAY_S)
        raise RequestInterrupted

    def put_file(self, path: str, content: bytes) -> Reply:
        return self._run_exchange(functools.partial(upload_object, path, content))

    def copy_file(self, source: str, path: str) -> Reply:
        request = Request("PUT", format_url(path), headers={"x-amz-copy-source": format_url(source)})
        return self._run_exchange(functools.partial(send_closing_request, request))

    def get_file(self, path: str, follows_redirect: bool) -> Reply:
        return self._run_exchange(functools.partial(download_object, path, follows_redirect))

    def stat_file(self, path: str) -> Reply:
        return self._run_exchange(functools.partial(stat_object, path))

    def list_dataset(self, dataset: str) -> Reply:
        return self._run_exchange(functools.partial(list_objects, dataset))

    def remove_file(self, path: str) -> Reply:
        return self._run_exchange(lambda exchange: exchange.send_request(Request("DELETE", format_url(path))))

    def wait_until_remote_safe(self, path: str, timeout_s: int) -> Reply:
        return self._run_exchange(functools.partial(wait_for_object, path, timeout_s))

    def follow_dataset(self, dataset: str, timeout_s: float | None) -> Reply:
        deadline = math.inf if timeout_s is None else time.monotonic() + timeout_s
        return self._run_exchange(functools.partial(self._read_feed, dataset, deadline))

    def interrupt_operations(self) -> None:
        self._pool.interrupt_requests()
