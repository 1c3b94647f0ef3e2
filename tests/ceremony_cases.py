#!/usr/bin/env python3
"""Prints what docs/protocol/ceremony.py computes, as JSON: a ceremony with its secrets, keys, and each of its cheats.

usage: ceremony_cases.py bn254|bls12-381
The Rust must give the same bytes, and reject each cheat for the model's reason.
"""

import json
import random
import sys
from pathlib import Path

import remembered_products  # noqa: F401

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "docs/protocol"))

import ceremony  # noqa: E402
from ceremony import Case, Chain, PublicSetup, R, certify, combine, derive_key, group  # noqa: E402
from model import hexed, pack, word  # noqa: E402

rng, drawn = random.Random(1), []


def fresh():
    drawn.append(rng.randrange(2, R))
    return drawn[-1]


class Circuit(ceremony.Circuit):
    """The model's circuit, which also keeps what it was made from."""

    def __init__(self, case):
        super().__init__(case)
        selectors = [[pack(value % R for value in column) for column in one] for one in case.selectors]
        self.source = {"rows": self.rows, "inputs": self.inputs, "selectors": selectors, "copies": case.copies}
        self.source["digest"] = self.digest


ceremony.fresh, ceremony.Circuit = fresh, Circuit


def main():
    history, contributions, tau_x, tau_y = [ceremony.start("A model", rows=8, slices=4, area=16)], [], 1, 1
    for name in ("Ada", "Ben", "Cleo"):
        secrets = fresh(), fresh()
        history.append(ceremony.multiplied(history[-1], name, secrets))
        nonces = drawn[-2:]
        contributions.append({"name": name, "scalars": list(map(word, [*secrets, *nonces])), **vars(history[-1])})
        tau_x, tau_y = tau_x * secrets[0] % R, tau_y * secrets[1] % R
    last, trusted = history[-1], Chain(history[2].chain).state

    def audit(chain, trusted, circuit, key, certificate):
        return {"chain": chain, "trusted": trusted, "circuit": circuit.source, "key": key, "certificate": certificate}

    keys = []
    for rows, slices, inputs in ((4, 1, 1), (8, 2, 0), (4, 4, 3)):
        setup, circuit = PublicSetup(last, rows, slices), Circuit(Case(rows, slices, inputs))
        key = derive_key(setup, circuit)
        keys.append(audit(last.chain, trusted, circuit, key, certify(setup, circuit, key)))

    chains = []
    for name, secrets, nonces in (("one secret for both", (5, 5), (7, 8)), ("one nonce for both", (5, 6), (7, 7))):
        header, points = history[0].chain, [combine((s, group.G1)) for s in secrets]
        record = Chain(header).record("Ada", bytes(32), points, secrets, nonces)
        chains.append({"name": name, "reason": "twice", "chain": header + record})

    def cheats(cases, fields):
        return [{"name": name, "reason": reason, **fields(case)} for name, reason, case in cases]

    json.dump(hexed({
        "header": history[0].chain, "contributions": contributions, "keys": keys, "chain_cheats": chains,
        "upload_cheats": cheats(ceremony.contribution_cheats(history, tau_x, tau_y), vars),
        "audit_cheats": cheats(ceremony.audit_cheats(history, setup), lambda arguments: audit(*arguments)),
    }), sys.stdout)  # fmt: skip


if __name__ == "__main__":
    main()
