#!/usr/bin/env python3
"""Makes statements that are wrong in their encoding alone, and checks that the frozen verifier rejects each.

usage: bad_encodings.py bn254|bls12-381
A bad encoding changes the transcript, so a proof that is merely edited fails the pairing whether or not the verifier
checks ranges. Here the secrets are known, so each statement gets openings that are valid for it. Only the range check
can then reject it. A verifier may hash the bytes as they were sent or as it would encode them, so there is one
statement for each of the two. The statements are printed as JSON, for the other verifiers.
"""

import json
import random
import sys
from pathlib import Path
from types import SimpleNamespace

import remembered_products  # noqa: F401

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "docs/protocol"))

from model import CURVE, R, encode, group, hexed  # noqa: E402
from verify import Challenges, Rejected, Transcript, batched_claim, keccak256, verify_receipt, word  # noqa: E402

COMMITMENTS = ["A", "B", "C", "Z", "W", "H0", "H1", "H2", "H3", "H4", "Hy"]
EVALUATIONS = ["a", "b", "c", "sa", "sb", "z'", "w", "w'"]
OPENINGS = ["PiX", "PiY", "PiW"]
FIXED = [f"fixed commitment {k}" for k in range(10)]
POWERS = ["[tau_x]", "[tau_x^2]", "[tau_y]"]
MESSAGES = [COMMITMENTS[:3], [], COMMITMENTS[3:5], COMMITMENTS[5:10], COMMITMENTS[10:], EVALUATIONS]
SIZE, P = CURVE.coordinate_bytes, group.field_modulus

# Each scalar, and the discrete logarithm of each point.
rng = random.Random(1)
NUMBERS = {name: rng.randrange(R) for name in [*COMMITMENTS, *EVALUATIONS, *FIXED, "PiX", "tau_x", "tau_y"]}
NUMBERS |= {f"input {k}": rng.randrange(R) for k in range(5)}
NUMBERS |= {"log T": 2, "log M": 2, "inputs in the key": 2, "inputs sent": 2, "id": 7}


def multiple(log, in_g2=False):
    return group.multiply(group.G2 if in_g2 else group.G1, log % R)


def statement(changes={}, spoilt=None, spoil=None, hash_as_sent=True):
    """A statement with these numbers changed, the part named `spoilt` encoded by `spoil`, and valid openings."""
    n = NUMBERS | changes
    x, y = n["tau_x"], n["tau_y"]
    shape, inputs = ["log T", "log M", "inputs in the key"], [f"input {k}" for k in range(n["inputs sent"])]
    items = {name: n[name] for name in shape + inputs + EVALUATIONS}
    items |= {name: multiple(n[name]) for name in FIXED + COMMITMENTS + ["PiX"]}
    items |= {name: multiple(log, in_g2=True) for name, log in zip(POWERS, (x, x * x, y))}

    def pack(names, as_sent=True):
        def one(name):
            if name == spoilt and as_sent:
                return spoil(items[name])
            return encode(items[name]) * (2 if name in POWERS and group.is_inf(items[name]) else 1)

        return b"".join(map(one, names))

    digest = keccak256(b"tutti/v1/key" + pack(shape + FIXED + POWERS, hash_as_sent))
    key = SimpleNamespace(curve=CURVE, rows=1 << n["log T"], slices=1 << n["log M"], digest=digest)
    transcript = Transcript(key, n["id"], [int.from_bytes(pack([name], hash_as_sent), "big") for name in inputs])
    ch = Challenges(*(transcript.challenge(pack(message, hash_as_sent)) for message in MESSAGES))
    weights, value = batched_claim(key, [n[name] for name in inputs], ch, [n[name] for name in EVALUATIONS])

    # SPEC.md (7) and (8) at the secrets, solved for the last two openings.
    f = sum(weight * n[name] for weight, name in zip(weights, FIXED + COMMITMENTS)) - value
    here, below = x - ch.alpha, x - ch.alpha * CURVE.root_of_unity(key.rows)
    items["PiY"] = multiple((below * f + here * (n["Z"] - n["z'"]) - here * below * n["PiX"]) * pow(y - ch.beta, -1, R))
    items["PiW"] = multiple((n["W"] - n["w'"]) * pow(y - ch.beta * CURVE.root_of_unity(key.slices), -1, R))
    return hexed({
        "key": pack(shape + FIXED + POWERS), "batch_id": n["id"], "public_inputs": [pack([name]) for name in inputs],
        "proof": pack(COMMITMENTS + EVALUATIONS + OPENINGS),
    })  # fmt: skip


def plus(amount, coordinate):
    def spoil(point):
        data = encode(point)
        start, end = coordinate * SIZE, (coordinate + 1) * SIZE
        return data[:start] + (int.from_bytes(data[start:end], "big") + amount).to_bytes(SIZE, "big") + data[end:]

    return spoil


def plus_order_3(point):
    """Adding (0, 2) changes no pairing on BLS12-381."""
    return encode(group.add(point, tuple(map(group.FQ, (0, 2, 1)))))


def spoilt_parts():
    """Each case's name, the numbers that it changes, the part that it spoils, and how."""
    for name in ["input 0", "input 1", *EVALUATIONS]:
        # r itself is the boundary, and the only such number that the contract's `R - x` negates without wrapping.
        yield f"scalar: {name} is r", {name: 0}, name, lambda _: word(R)
        yield f"large scalar: {name} plus r", {}, name, lambda scalar: word(scalar + R)
    for name in COMMITMENTS + OPENINGS + FIXED[:1] + POWERS:
        where = "point" if name in COMMITMENTS + OPENINGS else "key"
        for k in range(4 if name in POWERS else 2):
            yield f"{where}: coordinate {k} of {name} plus p", {}, name, plus(P, k)
            if SIZE == 64:
                yield f"{where}: coordinate {k} of {name} has a bit in its padding", {}, name, plus(1 << 384, k)
        if SIZE == 64 and name not in POWERS:
            yield f"{where}: {name} is outside the subgroup", {}, name, plus_order_3
    for k in range(2):
        yield f"point: infinity with p for coordinate {k}", {"H4": 0}, "H4", plus(P, k)


def invalid():
    for name, changes, part, spoil in spoilt_parts():
        yield f"{name}, hashed as sent", statement(changes, part, spoil)
        yield f"{name}, hashed as if canonical", statement(changes, part, spoil, hash_as_sent=False)
    yield "count: an input too many", statement({"inputs sent": 3})
    yield "count: an input too few", statement({"inputs sent": 1})
    yield "length: a byte too many", statement() | {"proof": statement()["proof"] + "00"}
    yield "id: 2^64", statement({"id": 2**64})
    yield "key: 2 rows", statement({"log T": 1})
    yield "key: 2^29 rows", statement({"log T": 29})
    yield "key: 2^21 slices", statement({"log M": 21})
    yield "key: more inputs than rows", statement({"inputs in the key": 5, "inputs sent": 5})
    for secret in ("tau_x", "tau_y"):
        yield f"key: {secret} is zero", statement({secret: 0})


def valid():
    yield "ordinary", statement()
    yield "the largest of everything", statement(dict.fromkeys(["input 0", *EVALUATIONS], R - 1) | {"id": 2**64 - 1})
    yield "zeros and infinity", statement(dict.fromkeys(["input 0", "H4", *EVALUATIONS], 0))


def main():
    cases = {kind.__name__: [{"name": name, **case} for name, case in kind()] for kind in (valid, invalid)}
    for case in cases["valid"]:
        verify_receipt(case["key"], case)
    for case in cases["invalid"]:
        try:
            verify_receipt(case["key"], case)
        except Rejected as reason:
            assert "pairing" not in str(reason), f"only the pairing rejects: {case['name']}"
        else:
            sys.exit(f"accepted, and must not be: {case['name']}")
    for case in cases["valid"] + cases["invalid"]:
        case["batch_id"] = hex(case["batch_id"])
    json.dump(cases, sys.stdout)


if __name__ == "__main__":
    main()
