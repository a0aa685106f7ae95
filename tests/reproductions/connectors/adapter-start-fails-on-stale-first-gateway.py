#!/usr/bin/env python3
"""The adapter exits at its start if the first --gateway is stale, although the second one is current.

Trigger: gateway 0 is partitioned from the cluster. --control: gateway 0 is stopped instead.
It needs root, unshare and nft.
"""

from support import IS_CONTROL, Adapter, enter_network_namespace, run_scenario, wait_until


def check_cluster(cluster):
    if IS_CONTROL:
        cluster.stop_nodes(["gateway-0"])
    else:
        cluster.prepare_partition(0)
        cluster.partition_gateway(0)
        wait_until(lambda: cluster.call_gateway("/markets")[0] == 503)
    cluster.wait_for_gateway(1)
    try:
        adapter = Adapter(cluster, 0, gateway_urls=cluster.gateway_urls).start_process()
    except ChildProcessError as error:
        return True, f"gateway 1 is ready, but the adapter ended with {' '.join(str(error).split())}"
    return (
        False,
        f"the adapter uses gateway 1; an order has status={adapter.place_order('BUY', '1.000', '0.100')['status']}",
    )


enter_network_namespace()
run_scenario(check_cluster, "--gateways 2")
