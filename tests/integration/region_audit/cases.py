"""The fault schedules. Each ends once the phones have had time to return home."""

import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import partial

from region_audit.operations import Operator
from region_audit.record import Condition
from region_audit.recorder import RegionCase, format_uri

OUTAGE_S = 30
RETURN_INTERVAL_COUNT = 16
BUSY_PHONE = format_uri("busy", 0)

Fault = Callable[[Operator], AbstractContextManager[None]]


def sleep_until(end_time: float) -> None:
    time.sleep(max(0, end_time - time.monotonic()))


def wait_for_return(operator: Operator) -> None:
    time.sleep(RETURN_INTERVAL_COUNT * operator.record.keepalive_interval_s + 5)


def lose_region(fault: Fault, operator: Operator, outage_s: float = OUTAGE_S) -> None:
    """Phones start, and one is revoked, both before and during the outage."""
    operator.revoke_phone(format_uri("victim", 1))
    operator.diagnose_phone(BUSY_PHONE)
    operator.sample_lag(0)
    with fault(operator):
        end_time = time.monotonic() + outage_s
        time.sleep(2)
        operator.start_phones("late")
        time.sleep(operator.record.keepalive_interval_s + 3)
        operator.revoke_phone(format_uri("victim", 0))
        operator.diagnose_phone(BUSY_PHONE)
        sleep_until(end_time)
    wait_for_return(operator)


def kill_region(operator: Operator) -> AbstractContextManager[None]:
    return operator.kill_region(0)


def pause_region(operator: Operator) -> AbstractContextManager[None]:
    return operator.pause_region(0)


def cut_region(operator: Operator) -> AbstractContextManager[None]:
    return operator.alter_links(0, Condition.LOST, "region_without_phones", "isolated_region")


def cut_phones(operator: Operator) -> AbstractContextManager[None]:
    return operator.alter_links(0, Condition.NO_PHONES, "region_without_phones")


def cut_other_regions(operator: Operator) -> AbstractContextManager[None]:
    return operator.alter_links(0, Condition.NO_REGIONS, "isolated_region")


def slow_region(operator: Operator) -> AbstractContextManager[None]:
    return operator.alter_links(0, Condition.SLOW, "slow_region")


def split_flows(operator: Operator) -> AbstractContextManager[None]:
    """The home forwards its phones' messages, whose repetitions the partner forwards too."""
    operator.start_replays()
    return operator.alter_links(0, Condition.LOST, "region_without_replies", "isolated_region")


def fail_nodes(operator: Operator) -> None:
    """Single nodes fail in the home, and then in the partner while it has the guests."""
    injector = operator.injector
    for names in (["gateway:0", "store:0"], ["proxy:1", "control:0"]):
        with injector.kill_nodes(names):
            time.sleep(5)
        time.sleep(5)
    with injector.kill_nodes(["store:1", "store:3"]):
        operator.start_phones("young")
        time.sleep(8)
        operator.sample_lag(0)
        with cut_region(operator):
            time.sleep(15)
            with injector.kill_nodes(["proxy:3"]):
                time.sleep(5)
            time.sleep(5)
            with injector.kill_nodes(["gateway:2"]):
                time.sleep(5)
            time.sleep(5)
    wait_for_return(operator)


def lose_role(role: str, condition: Condition, operator: Operator) -> None:
    """The rest of the region keeps running."""
    names = [node.name for node in operator.deployment.list_nodes(0, role)] or [f"{role}:0"]
    with operator.record_outage(0, condition), operator.injector.kill_nodes(names):
        time.sleep(OUTAGE_S)
    wait_for_return(operator)


def lose_partner_first(operator: Operator) -> None:
    """The flows that are created while the partner is down must reach it afterwards."""
    with operator.kill_region(1):
        operator.start_phones("young")
        time.sleep(15)
    wait_for_return(operator)
    operator.sample_lag(0)
    with kill_region(operator):
        time.sleep(15)
    wait_for_return(operator)


def rotate_keys(operator: Operator) -> None:
    """One rotation precedes the outage. The second renews the guests' flows in the partner."""
    deployment = operator.deployment
    with operator.expect_renewals():
        for command in (["add"], ["activate", "2"], ["deprecate", "1"]):
            deployment.change_plan("key", *command)
        time.sleep(10)
        deployment.change_plan("key", "retire", 1)
    operator.sample_lag(0)
    with kill_region(operator):
        time.sleep(15)
        with operator.expect_renewals():
            for command in (["add"], ["activate", "3"], ["deprecate", "2"]):
                deployment.change_plan("key", *command, regions=[1, 2])
            time.sleep(15)
    time.sleep(20)


def drain_region(operator: Operator) -> None:
    deployment = operator.deployment
    with operator.record_outage(0, Condition.DRAINED), operator.expect_renewals():
        deployment.change_plan("cell", "drain", "cell-0", "--no-wait")
        time.sleep(OUTAGE_S)
        operator.diagnose_phone(BUSY_PHONE)
        deployment.change_plan("cell", "set", "cell-0", "--weight", 100)
    time.sleep(10)


def lose_young_flows(operator: Operator) -> None:
    """The partner is unreachable while some flows are created, so it has no copy of them."""
    with cut_other_regions(operator):
        time.sleep(2)
        operator.start_phones("young")
        time.sleep(4)
        operator.sample_lag(0)
        with operator.alter_links(0, Condition.LOST, "region_without_phones"):
            time.sleep(95)
    wait_for_return(operator)


CASES = {
    "kill": RegionCase(partial(lose_region, kill_region)),
    "pause": RegionCase(partial(lose_region, pause_region)),
    "cut-from-all": RegionCase(partial(lose_region, cut_region)),
    "cut-from-phones": RegionCase(partial(lose_region, cut_phones)),
    "cut-from-regions": RegionCase(partial(lose_region, cut_other_regions)),
    "slow": RegionCase(partial(lose_region, slow_region)),
    "both-serve": RegionCase(partial(lose_region, split_flows), clock_offsets_s={1: 3}),
    "home-ahead": RegionCase(partial(lose_region, split_flows), clock_offsets_s={0: 90}),
    "partner-ahead": RegionCase(partial(lose_region, pause_region), clock_offsets_s={1: 90}),
    "tcp": RegionCase(partial(lose_region, cut_region), blocks_udp=True),
    "default-interval": RegionCase(partial(lose_region, kill_region, outage_s=60), 30),
    "nodes": RegionCase(fail_nodes),
    "proxies": RegionCase(partial(lose_role, "proxy", Condition.NO_PHONES)),
    "gateways": RegionCase(partial(lose_role, "gateway", Condition.LOST)),
    "core": RegionCase(partial(lose_role, "core", Condition.LOST)),
    "partner-first": RegionCase(lose_partner_first),
    "keys": RegionCase(rotate_keys),
    "drain": RegionCase(drain_region),
    "young-flows": RegionCase(lose_young_flows),
}
