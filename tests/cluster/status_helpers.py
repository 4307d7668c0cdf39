"""Requests to the status endpoint of a server."""

import html
import urllib.error
import urllib.request

from direct_http import open_url
from local_cluster import make_key_variables, wait_until


def create_token(cluster, *options, key=None):
    environment = key and make_key_variables(key)
    return cluster.run_json_command("status-token", *options, environment=environment)["token"]


def fetch_document(server, target, token=None, method="GET"):
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    request = urllib.request.Request(server.status_endpoint + target, headers=headers, method=method)
    try:
        response = open_url(request, timeout_s=120)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.read().decode(errors="replace")


def wait_for_document(server, target, *expected_texts, token=None):
    def fetch_matching_document():
        document = fetch_document(server, target, token)[1]
        return document if all(text in html.unescape(document) for text in expected_texts) else None

    return wait_until(fetch_matching_document, f"{target} contains {expected_texts}")
