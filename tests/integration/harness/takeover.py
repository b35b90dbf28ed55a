"""Observes which proxy serves an agent, and what a takeover must not change."""

import re

from harness.cluster import Cluster
from harness.node import Node
from harness.waiting import wait_until


def find_serving_proxy(cluster: Cluster, agent: Node) -> Node:
    """Wait until `agent` has a running serving proxy and a standby, and return the former."""

    def read_serving_proxy() -> Node | None:
        statuses = re.findall(r'proxy="?([^ "]+).* answering_routes=(\d+)', agent.read_log())
        address, route_count = statuses[-1] if statuses else ("", 0)
        for proxy in cluster.proxies:
            if str(proxy.address) == address and proxy.is_running() and int(route_count) >= 2:
                return proxy
        return None

    return wait_until(read_serving_proxy, f"{agent} has a serving proxy and a standby")


def count_handshakes(cluster: Cluster) -> int:
    """Return the agents' handshakes with any result, except refusals before an agent was ready.

    On a busy machine, admission may refuse an agent before it has its first flow.
    """
    return sum(
        int(agent.get_metric("sigedge_agent_handshakes_total")) - (agent.initial_retry_count or 0)
        for agent in cluster.get_nodes("agent")
        if agent.is_running()
    )


def count_store_writes(cluster: Cluster) -> int:
    """Return the highest number of records that any replica has written."""
    return int(max(store.get_metric("sigedge_store_writes_total") for store in cluster.stores))
