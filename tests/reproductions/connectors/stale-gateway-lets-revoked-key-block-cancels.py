#!/usr/bin/env python3
"""At a gateway whose order log is stale, a key that is revoked in a failover lets its holder block the owner's cancels."""

from follower_partition import drop_follower_packets
from key_invalidation import check_key_invalidation
from support import enter_network_namespace, run_scenario, wait_until


def check_cluster(cluster):
    cluster.prepare_partition(0)
    drop_follower_packets(cluster, "matcher")
    wait_until(lambda: cluster.call_gateway("/status")[1]["is_log_stale"])
    return check_key_invalidation(cluster, is_revoked=True)


enter_network_namespace()
run_scenario(check_cluster)
