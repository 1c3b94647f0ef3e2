"""The checks of workers that leave, and of the signal to scale on. They are like those in promises.py."""

import json
import re

from promises import check

# The default `--drain-timeout`, and the time that the harness may take to see an exit.
NOTICE_S_PROMISED, NOTICING_S_MAX = 10, 1


@check
def a_notice_is_enough(history):
    """The short run allows twice the time, since it must pass on any machine, however crowded."""
    limit_s = NOTICE_S_PROMISED * (2 if history.run.get("short") else 1) + NOTICING_S_MAX
    for notice in history.events["notice"]:
        took_s = notice["at"] - notice["began"]
        if took_s > limit_s or notice["code"]:
            yield "leaving", notice, f"{notice['node']} exited with {notice['code']}, {took_s:.1f} s after SIGTERM"


@check
def a_forgotten_worker_leaves_no_trace(history):
    forgotten = {name: event for event in history.events["forgotten"] for name in event["nodes"]}
    for call in history.statuses + history.answers("/v1/cluster") if forgotten else []:
        for name in sorted(forgotten.keys() & re.findall(r"[\w-]+", json.dumps(call["body"]))):
            if call["began"] > forgotten[name]["at"]:
                yield "leaving", call, f"{call['path']} names {name}, forgotten on line {forgotten[name]['line']}"


@check
def the_signal_asks_for_enough_workers_to_admit(history):
    """At every moment: from a new leader too, and with no worker alive."""
    floor = history.run.get("workers_needed")
    for call in history.statuses if floor else []:
        if (wanted := call["body"]["workers"]["wanted"]) < floor:
            yield "signal", call, f"{wanted} workers are wanted, and batches are refused with fewer than {floor}"
