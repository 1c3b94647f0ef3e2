#!/usr/bin/env python3
"""Runs the clients against a new cluster elsewhere, while somebody else breaks it. check.py judges the record later.

Nobody else may send batches to that cluster. Mend it before the time is up, or before sending SIGINT or SIGTERM:
the clients then demand that it finishes, and read its whole history.
"""

import argparse
import signal
import sys
import tempfile
import threading
from pathlib import Path

import batches
from api import Api
from clients import Clients
from record import Record


def main():
    options = parse()
    record, stop = Record(options.out), threading.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: stop.set())
    api = Api(options.url.split(","), options.token_file.read_text().strip(), record, options.ca)
    if (api.ask_any("/v1/status") or {}).get("last_accepted") != 0:
        sys.exit("the cluster must answer, and must not have taken a batch yet")
    key = options.key.read_text().strip() if options.key else api.ask_any("/v1/verifying-keys")
    record.write(
        "run", seed=options.seed, urls=options.url.split(","), key=key, local=False, backlog_max=options.backlog_max
    )
    record.write("pace", every_s=options.every)

    with tempfile.TemporaryDirectory() as state:
        bodies = (
            batches.stored(options.folder)
            if options.folder
            else batches.generated(options.tutti, state, options.keys, options.seed)
        )
        clients = Clients(api, batches.Supply(bodies, record), record, options.seed)
        record.enter("calm")
        clients.start(options.every)
        clients.sending.set()
        while not stop.wait(0.2) and record.now() < options.seconds and not clients.exhausted:
            label = options.phase_file.read_text().strip() if options.phase_file and options.phase_file.exists() else ""
            if label and label != record.phase:
                record.enter(label)
                record.say(f"{clients.sent} batches sent, outcomes up to {clients.last_finished}")
        record.enter("healed")
        clients.finish(options.patience)
    record.say(
        f"done: {clients.sent} batches sent, outcomes up to {clients.last_finished}. Now run check.py {options.out}"
    )


def parse():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", required=True, help="the coordinators' URLs, separated by commas")
    parser.add_argument("--token-file", type=Path, required=True)
    parser.add_argument("--ca", help="the authority to trust for https URLs")
    parser.add_argument("--key", type=Path, help="verifying-keys.txt [default: trust the cluster's first answer]")
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--keys", metavar="STORE", help="make batches with `tutti generate`, for this key store")
    source.add_argument("--folder", help="or send these files: batches of payments that follow on, named 1, 2, 3…")
    parser.add_argument("--tutti", default="tutti")
    parser.add_argument("--out", required=True, help="the record")
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--every", type=float, default=2, metavar="SECONDS", help="between batches")
    parser.add_argument("--patience", type=float, default=180, metavar="SECONDS", help="for the last outcomes")
    parser.add_argument(
        "--phase-file", type=Path, help="waits are reported under the label that this file holds at the time"
    )
    parser.add_argument("--backlog-max", type=int, help="the coordinators' setting, to check it")
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


if __name__ == "__main__":
    main()
