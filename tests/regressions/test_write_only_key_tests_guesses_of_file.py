"""A key without a read grant learns from ConfirmFileRange whether a guess equals another key's file."""

from guard_scenarios import create_key, open_cluster
from native_client import NativeClient, RpcError, compute_checksum
from verdict import IS_CONTROL, require_promise

PATH = "/bl/p1/scan1/pin"


def test_write_only_key_tests_guesses_of_file():
    with open_cluster("--sites=1") as cluster:
        cluster.put_bytes(PATH, b"sample 37")
        client = NativeClient(cluster, create_key(cluster, "--write", "/bl/p2" if IS_CONTROL else "/bl/p1"))
        accepted = []
        for guess in (b"sample %02d" % number for number in range(100)):
            try:
                client.call_server(
                    1,
                    "ConfirmFileRange",
                    {"path": PATH, "file_id": 1, "payload_checksum": compute_checksum(guess)},
                    guess,
                )
                accepted.append(guess)
            except RpcError:
                pass
        require_promise(
            accepted != [b"sample 37"], "the answers do not identify the content", f"accepted guesses: {accepted}"
        )
