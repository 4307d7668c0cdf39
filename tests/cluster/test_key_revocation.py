"""`key revoke` exits with 0 only when both sites refuse the key."""

from local_cluster import make_key_variables, wait_until

SITES = ("primary", "north")


def is_key_accepted(cluster, key, site):
    result = cluster.run_command("ls", "/", site=site, environment=make_key_variables(key), expected_status=None)
    assert result.returncode in (0, 1)
    return result.returncode == 0


def create_key_for_both_sites(cluster):
    key = cluster.run_json_command("key", "create", "--read", "/")
    wait_until(lambda: is_key_accepted(cluster, key, "north"), "North accepts the key")
    return key


def test_exit_status_tells_whether_the_other_site_refuses_the_key(create_cluster):
    cluster = create_cluster("--servers", 7, "--code", "2+3")
    for site in SITES:
        key = create_key_for_both_sites(cluster)
        cluster.run_command("key", "revoke", key["access_key"], "--timeout", "2m", site=site)
        assert not any(is_key_accepted(cluster, key, checked_site) for checked_site in SITES)

    key = create_key_for_both_sites(cluster)
    cluster.cut_wan()
    result = cluster.run_command("key", "revoke", key["access_key"], "--timeout", "1s", expected_status=4)
    assert b"the other site may still accept it" in result.stderr
    assert [is_key_accepted(cluster, key, site) for site in SITES] == [False, True]

    cluster.heal_wan()
    cluster.run_command("key", "revoke", key["access_key"], "--timeout", "2m")
    assert not is_key_accepted(cluster, key, "north")
