"""The commands and the starts whose file calls are made to fail, the folders that they begin with, and how each is judged."""

import json
import shutil
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from failing_calls import Fault
from file_folder import Ended, Folder, Wrong, until

FIXTURES = Path(__file__).resolve().parent.parent / "crates/payments/tests/fixtures/bls12-381"
CONTRACT = f"--chain-id 1 --contract 0x{'11' * 20}"
KEY = "0x11dafe5d23e1218086a365b99fbf3d3be72f6afd7d1f72623e6b071492d1122b"
SETUP = "setup --dir . --circuit random --slices 2 --rows-log2 6 --insecure-test-keys"
COPIES = "--archive archive --data-dir mirror"
NODE = "--keys keys --credentials credentials"
COORDINATOR = f"coordinator {NODE} {COPIES} --mark-file marks/mark --workers 1 --workers-needed 0"
COORDINATOR += " --api {host}:7610 --listen {host}:7611"
WORKER = f"worker {NODE} --name worker --data-dir worker --threads 1 --coordinators {{host}}:7611"
MEMBERS = "--members {host}:7620,{host}:7621,{host}:7622 --credentials credentials"
# A daemon whose disk goes on failing may rightly wait for ever. It is watched for so long after it has met its fault.
WATCH_S = 1.5


def states(folder: Folder) -> None:
    """A state of each circuit. That of `rollup` lies behind a link, and has two batches."""
    for name in ["accounts.json", "payments.json"]:
        shutil.copy(FIXTURES / name, folder.path)
    (folder.path / "none.json").write_text("[]")
    folder.run("payments pack --state payments --genesis accounts.json payments.json --out batch")
    (folder.path / "disk").mkdir(), (folder.path / "blobs").mkdir()
    (folder.path / "rollup").symlink_to("disk/rollup")
    for number in range(3):
        sign_up = {"kind": "sign-up", "number": number, "from": number + 1, "amount": "5", "key": KEY}
        (folder.path / f"{number}.json").write_text(json.dumps(sign_up))
    for number in range(2):
        packed = folder.run(f"rollup pack --state rollup {CONTRACT} {number}.json --out blobs/{number + 1}")
    (folder.path / "end").write_text(",".join(json.loads(packed)["public_inputs"][2:4]))


def rotated(*steps: str) -> Callable[[Folder], None]:
    def make(folder: Folder) -> None:
        folder.run(SETUP)
        for words in ["add-worker one", "add-token old --role read", "add-join-token"]:
            folder.run(f"credentials {words}")
        for step in steps:
            folder.run(f"credentials rotate {step}")
        shutil.copytree(folder.path / "credentials", folder.path.with_name(f"{folder.path.name}-before"))
        (folder.path / "before").symlink_to(f"../{folder.path.name}-before")

    return make


def served(*lost: str, goes_back: bool = False) -> Callable[[Folder], None]:
    """A lone coordinator's ledger, in which batch 1 is proven and batch 2 waits, with an early backup and a late one."""

    def make(folder: Folder) -> None:
        folder.run(SETUP), folder.run(f"ledger init {COPIES}")
        for seed in [1, 2, 3]:
            folder.run(f"generate --seed {seed} --out {seed}")
        folder.start(COORDINATOR), folder.start(WORKER)
        need(until(lambda: saves(folder, "1") == 1) and until(lambda: is_proven(folder, 1)), "batch 1 is not proven")
        folder.stop()
        folder.run(f"ledger backup {COPIES} --out early")
        for copy in ["archive", "mirror"] * goes_back:
            shutil.copytree(folder.path / copy, folder.path / f"old-{copy}")
        folder.start(COORDINATOR)
        need(until(lambda: saves(folder, "2") == 2), "batch 2 is not saved")
        need(until(lambda: folder.attempt("ledger backup --archive archive --out late").code == 0), "no backup")
        folder.stop()
        for copy in [*lost, *["archive", "mirror"] * goes_back]:
            shutil.rmtree(folder.path / copy)
        for copy in ["archive", "mirror"] * goes_back:
            (folder.path / f"old-{copy}").rename(folder.path / copy)

    return make


def on_members(folder: Folder) -> None:
    folder.run(SETUP)
    start_members(folder)
    folder.run(f"ledger init {MEMBERS} --last-id 7")


SCENES = {
    "states": states,
    "set up": rotated(),
    "begun": rotated("begin"),
    "switched": rotated("begin", "switch"),
    "served": served(),
    "no archive": served("archive"),
    "no mirror": served("mirror"),
    "nothing": served("archive", "mirror"),
    "gone back": served(goes_back=True),
    "members": on_members,
}


def need(holds: object, otherwise: str) -> None:
    if not holds:
        raise Wrong(otherwise)


def saves(folder: Folder, batch: str) -> int | None:
    status, answer = folder.ask("batches", batch)
    return answer["batch_id"] if status == 202 else None


def is_proven(folder: Folder, batch_id: int) -> bool:
    status, answer = folder.ask(f"batches/{batch_id}")
    return status == 200 and answer["state"] == "published"


def start_members(folder: Folder, *faults: Fault | None) -> None:
    for number in range(3):
        folder.start(f"ledger {MEMBERS} --member {number} --data-dir member-{number}", *faults, root=f"member-{number}")


def state(name: str) -> Callable[[Folder], object]:
    """What a state holds, and where it can go back to."""

    def view(folder: Folder) -> object:
        copy = folder.path / "copy"
        shutil.rmtree(copy, ignore_errors=True), copy.mkdir()
        real = (folder.path / name).resolve()
        if not real.exists():
            return None
        shutil.copy(real, copy / "state")
        if real.with_suffix(".undo").exists():
            shutil.copytree(real.with_suffix(".undo"), copy / "state.undo")
        words = ["check --state copy/state", "rewind --state copy/state --back 1"]
        return (folder.path / name).is_symlink(), [folder.attempt(f"rollup {it}")[:2] for it in words]

    return view


def credentials(folder: Folder) -> object:
    """Each file's certificates, keys or tokens: those that the scene had, and how many others."""

    def parts(file: Path) -> list[str]:
        text = file.read_text()
        return text.split("-----END")[:-1] if "-----END" in text else text.splitlines()

    def files(top: Path) -> list[Path]:
        return sorted(file for file in top.rglob("*") if file.is_file() and not file.name.startswith(".tmp"))

    def core(part: str) -> str:
        return part.rpartition("-----BEGIN")[2]

    known = {core(part) for file in files(folder.path / "before") for part in parts(file)}
    top = folder.path / "credentials"
    return {str(it.relative_to(top)): [hash_of(core(part), known) for part in parts(it)] for it in files(top)}


def hash_of(part: str, known: set[str]) -> str:
    return part[-40:] if part in known else "new"


def ledger(place: str) -> Callable[[Folder], object]:
    """Each queue's ids in a place that is whole."""

    def view(folder: Folder) -> object:
        ended = folder.attempt(f"ledger status {place} --json")
        return json.loads(ended.out).get("queues", "whole, with no log") if ended.code == 0 else None

    return view


def files(*names: str) -> Callable[[Folder], object]:
    def view(folder: Folder) -> object:
        found = [file for name in names for file in sorted(folder.path.glob(name)) if file.is_file()]
        # A library's temporary name stays if it cannot be deleted.
        found = [file for file in found if "#" not in file.name]
        return {str(file.relative_to(folder.path)): file.read_bytes() for file in found}

    return view


@dataclass
class Command:
    scene: str
    words: str
    view: Callable[[Folder], object]
    # What else it must have written, if it succeeds.
    outputs: Callable[[Folder], object] | None = None
    # Whether it has several steps. After an error, the same command must then finish it.
    has_steps: bool = False
    is_refused: bool = False
    # Whether it prints the same each time.
    prints_alike: bool = False

    def attempt(self, folder: Folder, *faults: Fault | None) -> Ended:
        end = folder.path / "end"
        ended = folder.attempt(self.words.replace("END", end.read_text() if end.exists() else ""), *faults)
        need(ended.code in (0, 1), f"it crashes, with {ended.code}: {ended.said}")
        return ended

    def result(self, folder: Folder, ended: Ended) -> object:
        return ended.code, self.view(folder), self.outputs and self.outputs(folder), ended.out * self.prints_alike

    def run_calmly(self, folder: Folder) -> object:
        old, ended = self.view(folder), self.attempt(folder, None)
        need(ended.code == self.is_refused, f"with no fault, `{self.words}` exits with {ended.code}: {ended.said}")
        return old, self.result(folder, ended)

    def run(self, folder: Folder, fault: Fault, expected: tuple) -> None:
        (old, new), ended = expected, self.attempt(folder, fault)
        result = self.result(folder, ended)
        if ended.code == 0:
            need(result == new, f"it succeeds with another result: {str(result)[:300]}")
        elif result[1] != new[1]:
            need(result[1] == old or self.has_steps, f"it fails, and leaves a third state: {ended.said}")
            again = self.attempt(folder)
            need(self.result(folder, again)[1:] == new[1:], f"a second run gives another result: {again.said}")


@dataclass
class Start:
    """`start` starts the daemons, and `look` says whether they serve. It raises `Wrong` at a wrong answer."""

    scene: str
    start: Callable[..., None]
    look: Callable[[Folder], bool]

    def run_calmly(self, folder: Folder) -> None:
        self.start(folder, None)
        need(until(lambda: self.look(folder)), "with no fault, it does not start")

    def run(self, folder: Folder, fault: Fault, _: object) -> None:
        self.start(folder, fault)

        def is_over() -> bool:
            return self.look(folder) or any(traced.process.poll() is not None for traced in folder.traced)

        if until(lambda: any(traced.has_failed for traced in folder.traced) or is_over()):
            until(is_over, WATCH_S)
        folder.stop()
        self.start(folder)
        need(until(lambda: self.look(folder)), "it does not start again")


def keeps_its_ids(folder: Folder) -> bool:
    for batch in ["1", "2", "3"]:
        if (batch_id := saves(folder, batch)) is None:
            return False
        need(batch_id == int(batch), f"batch {batch} gets the id {batch_id}")
    status, answer = folder.ask("batches/1")
    need(status in (0, 503) or answer["state"] == "published", f"the proof is gone: {answer}")
    return status == 200


def halts(folder: Folder) -> bool:
    status, answer = folder.ask("batches", "3")
    need(status != 202, f"a ledger that has gone back gives out an id: {answer}")
    return status == 503 and "halted" in answer


def proves(folder: Folder) -> bool:
    status, answer = folder.ask("batches/2")
    need(status != 200 or answer["state"] != "failed", f"the batch fails: {answer}")
    return status == 200 and answer["state"] == "published"


def holds_the_ledger(folder: Folder) -> bool:
    ended = folder.attempt(f"ledger status {MEMBERS} --quick --json")
    queues = json.loads(ended.out or "{}").get("queues")
    need(not queues or queues["default"]["last_id"] == 7, f"the ledger has changed: {queues}")
    return bool(queues)


def start_worker(folder: Folder, *faults: Fault | None) -> None:
    folder.start(COORDINATOR), folder.start(WORKER, *faults)


def start_coordinator(folder: Folder, *faults: Fault | None) -> None:
    folder.start(COORDINATOR, *faults)


BATCH = files("batch", "batch.blobs", "batch.bridge", "batch.blobs.json")
KEYS = files("keys/**/*", "credentials/**/*")
RESTORE = f"ledger restore {COPIES} --last-id 3 --waiting prove --yes"
CASES = {
    "rollup pack": Command(
        "states", "rollup pack --state rollup 2.json --out batch", state("rollup"), BATCH, prints_alike=True
    ),
    "rollup pack, empty": Command(
        "states", f"rollup pack --state rollup {CONTRACT} none.json --out batch", state("rollup")
    ),
    "rollup rebuild": Command(
        "states", "rollup rebuild --state new --ends-at END blobs", state("new"), prints_alike=True
    ),
    "rollup rewind": Command("states", "rollup rewind --state rollup --back 1", state("rollup"), prints_alike=True),
    "rollup check": Command("states", "rollup check --state rollup", state("rollup"), prints_alike=True),
    "rollup path": Command("states", "rollup path --state rollup 1", state("rollup"), prints_alike=True),
    "payments pack": Command(
        "states", "payments pack --state new --genesis accounts.json payments.json --out batch", state("new"), BATCH
    ),
    "payments pack, over a state": Command(
        "states",
        "payments pack --state payments --genesis accounts.json none.json --out batch",
        state("payments"),
        is_refused=True,
    ),
    "payments pack, into its state": Command(
        "states", "payments pack --state payments none.json --out payments", state("payments"), is_refused=True
    ),
    "setup, again": Command("set up", SETUP, KEYS, is_refused=True),
    "setup, of more keys": Command(
        "set up", f"{SETUP} --keys keys/more", files("keys/manifest.json", "credentials/**/*"), files("keys/more/**/*")
    ),
    "generate": Command("set up", "generate --seed 1 --out batch", files("batch")),
    "export-verifier": Command("set up", "export-verifier --force --out Verifier.sol", files("Verifier.sol")),
    "credentials add-worker": Command("set up", "credentials add-worker one two", credentials),
    "credentials add-token": Command("set up", "credentials add-token new --role read", credentials),
    "credentials remove-token": Command("set up", "credentials remove-token old", credentials),
    "credentials add-join-token": Command("set up", "credentials add-join-token", credentials),
    "credentials rotate begin": Command("set up", "credentials rotate begin", credentials, has_steps=True),
    "credentials rotate begin, again": Command("begun", "credentials rotate begin", credentials, is_refused=True),
    "credentials rotate begin, too late": Command("switched", "credentials rotate begin", credentials, is_refused=True),
    "credentials rotate switch": Command("begun", "credentials rotate switch", credentials, has_steps=True),
    "credentials rotate finish": Command("switched", "credentials rotate finish", credentials, has_steps=True),
    "credentials rotate finish, too early": Command("begun", "credentials rotate finish", credentials, is_refused=True),
    "ledger init": Command("set up", f"ledger init {COPIES} --last-id 7", ledger("--archive archive")),
    "ledger init, again": Command("served", f"ledger init {COPIES}", ledger(COPIES)),
    "ledger init, beside a mirror": Command(
        "no archive", f"ledger init {COPIES}", files("archive/chain/label"), is_refused=True
    ),
    "ledger init --new-archive": Command(
        "no archive", f"ledger init --new-archive {COPIES}", ledger(COPIES), has_steps=True
    ),
    "ledger mend": Command("no mirror", f"ledger mend {COPIES}", ledger(COPIES), has_steps=True),
    "ledger backup": Command("served", f"ledger backup {COPIES} --out early", ledger("--from early"), has_steps=True),
    "ledger restore": Command("nothing", f"{RESTORE} --from early --from late", ledger(COPIES), has_steps=True),
    "ledger restore, from a mirror": Command("no archive", f"{RESTORE} --from early", ledger(COPIES), has_steps=True),
    "ledger fork": Command(
        "served", "ledger fork --from late --archive trial", ledger("--archive trial"), has_steps=True
    ),
    "coordinator": Start("served", start_coordinator, keeps_its_ids),
    "coordinator, gone back": Start("gone back", start_coordinator, halts),
    "worker": Start("served", start_worker, proves),
    "members": Start("members", start_members, holds_the_ledger),
}
