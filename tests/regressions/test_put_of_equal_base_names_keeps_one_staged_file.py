"""`put run1/fit.dat run2/fit.dat STAGING/` exits with 0 and reports two saved files, but the second replaces the first.

`cp` refuses this with "will not overwrite just-created".
--control uses an ordinary dataset, where the exit status is 1.
"""

import tempfile
from pathlib import Path

from guard_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"


def test_put_of_equal_base_names_keeps_one_staged_file():
    with open_cluster("--sites=1") as cluster, tempfile.TemporaryDirectory() as tree:
        sources = [Path(tree, name, "fit.dat") for name in ("run1", "run2")]
        for source in sources:
            source.parent.mkdir()
            source.write_text(source.parent.name)
        if not IS_CONTROL:
            cluster.run_command("stage", DATASET)
        result = cluster.run_command("put", *sources, f"{DATASET}/", "--json", expected_status=None)
        got = f"exit status {result.returncode}, {result.stdout}, and only {cluster.get_bytes(f'{DATASET}/fit.dat')}"
        require_promise(result.returncode != 0, "an error for one of the two files", got)
