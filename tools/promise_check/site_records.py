"""Adds to a history what clients cannot observe: a setting of the sites, and the repairs in the managers' logs."""

from __future__ import annotations

import re
import tomllib
from dataclasses import asdict

from local_cluster import LocalCluster

from .history import SITES, History, Operation, get_time

SECONDS_BY_UNIT = {"ns": 1e-9, "us": 1e-6, "ms": 1e-3, "s": 1, "m": 60, "h": 3600, "d": 86400}
DEFAULT_RETENTION = "7d"


def read_retention_s(cluster: LocalCluster) -> float:
    retention = tomllib.loads(cluster.get_site_config().read_text())["site"].get("retention", DEFAULT_RETENTION)
    if not (match := re.fullmatch(rf"([\d.]+) *({'|'.join(SECONDS_BY_UNIT)})", retention)):
        raise ValueError(f"retention={retention!r} in {cluster.get_site_config()} is not a number with a unit")
    return float(match[1]) * SECONDS_BY_UNIT[match[2]]


def record_repair_starts(cluster: LocalCluster, history: History) -> None:
    for site in SITES:
        records = list(map(asdict, cluster.list_repair_starts(site)))
        history.operations.append(Operation("repair_log", site, "/", get_time(), get_time(), 0, records=records))
