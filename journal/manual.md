# The manual has a budget

*2027-01-10.*

**`cargo xtask tidy` holds the README to 700 words, the changelog to 2,000 and `docs/` to 52,000, and fails on a broken link.** The pages are in folders by what the reader is doing.
The price is that the finer rules are no longer in the manual.

## The problem

At `2e430442` the docs had 86,000 words in one flat folder, beside the protocol's 6,700, and the changelog had 8,800. Nearly every fixed bug had added a sentence, and nothing ever took one out.
A stranger had to read 19,000 words to reach a production cluster.

## The options

| Option | Verdict |
|---|---|
| Shorten each sentence | That takes the nouns out, and leaves as many cases to read |
| A budget for each page | Moving a section between two pages would then fail the test, though the reader gains |
| **One budget for all of `docs/`, met by deleting and moving** | Chosen |

## Where the words went

| What | Went to |
|---|---|
| 268 detailed promises, 9,000 words | [The harness](../harness/promises.md), with their numbers. The manual states 25 |
| The scheduler's finer rules, 7,100 words | [The journal](scheduler-rules.md). The manual keeps 2,000 |
| What the deployments' tests cover, the benchmark's faults, and the tests of constant time | [Beside](../tests/deploy/README.md) [each](../bench/README.md) [of them](../crates/ceremony/README.md) |
| Lists of flags, and the fields of resumed uploads | Deleted, since `--help` and the API's description have them |
| Steps that stood on two or three pages, and edge cases whose error names the cure | Deleted |
| The changelog's list of fixes between unreleased builds | Deleted, since [the bugs' pages](bugs) have them |

So about 18,000 of the words were moved and not saved. The link checker's first run found two links that had been dead since the ledger changed.

## A first reader's trial

A model that had not seen the project made this trial, and no person has. It read only the README, the pages that those lead to, and the program's help and messages.
It ran three coordinators, three members and four workers, each machine in a network namespace of one host, with real keys for `rollup` at 64 payments. It used neither the package nor systemd.

**The trial reached a verified proof, lost every disk, restored from the backup, and proved again.** It also recovered from the loss of all mirrors, and then of all members.

| Read | Words |
|---|---|
| The README, `first-cluster.md`, `production.md`, `ledger.md`, `rollup-operations.md`, and one section on circuits | 4,100, against the aim of 5,000 |
| The `--help` of seven commands | 2,900, which makes 7,000 in all. Those of `ledger` and `worker` stood in for a missing sentence, and the others were read by choice |

| Stumble | Cure |
|---|---|
| The setup's command fails with `--circuit rollup`, since the page demands a chain id | The page says which circuit takes one |
| No page said what the four services run | One sentence does |
| `restore --from BACKUP` with no `--last-id` answered "run `tutti ledger restore`" | The error names the flag |
| The first batch after the restore used up an id and failed. `--rewind` was the fourth point of a later list, and the example left it out | The example, the step and the restore's last line have the flag |
| The page said to send every lost batch again, though the client held a valid receipt for one | The page says where to go on from |
| `verify` said of an empty file that it "gives a field twice" | The error says that the file is empty |
| `submit --wait` prints more than the page's three fields | The page says so |
| Step 8's variables overrode the operator's token, so `tutti status` withheld the cause, and advised `tutti status` | The page warns of that, and the message names the token |

During a sound restore, each coordinator logged an error about an unfinished one. That error now says that a restore may be under way.
One stumble remains: `up` names `verifying-key.hex` where the page has `verifying-keys.txt`, and both work.

### The upgrade

The model then upgraded two such clusters of `7d0ced82`, with its members on etcd: one with a folder for the archive, and one with no archive. Each had two proofs and a waiting batch.
Both kept their proofs and idempotency keys, and proved the waiting batch and the next.

With `members` left in the settings, `init` waited in silence for members that had been stopped for good. It now says so after 5 s. The page names each setting to take out, the user to import as, and the old members' `tls` folder, which holds a key.

### Files as people type them

A script wrote 115 variants of a `tutti.toml`, a scenario, a genesis, payments and operations, with other line ends, encodings and spellings of numbers. None was misread, and each of the 31 refusals named a place or a cause.
For the scenario, only its parsing was checked. Further mistakes, which the model typed, found three faults:

| Typed | Got | Now |
|---|---|---|
| `coordinators = "a:7701, b:7701, c:7701"` | Names that begin with a space, which did not resolve | Each item of a list in the settings is trimmed |
| A `url` with no scheme | "builder error … URL scheme is not allowed" | The error shows the form |
| A scenario in UTF-16 | A refusal, though the settings may be in it | Both have one reader |

### The deployments' tests

All eight stories of the chart passed, before new credentials moved to P-256. With the program of `fd0119f6`, which makes those, `install`, both upgrades and `rollout` passed again.
A limit on the run's time then stopped `scaling` part of the way, with no failure, so `disks`, `backup` and `dead-node` were not repeated.

With that program the playbooks' three stories and `templates.py` passed too. They shared eight cores of a crowded machine: `life` took 21 minutes, and the two imports from `7d0ced82` took 9 together. Of the 922 batches that `life` sent during its changes, the slowest waited 1.3 s.
The imports keep the earlier release's credentials. The packages were made by hand, with the steps of `cargo xtask dist`.

The runs found no fault in the product, and two in the tests:

- **The last step of `life` did not expect a refusal that is right.** The step removes the queue `inkwell`, and has `site.yml` add it again. An earlier step has restored the ledger, so the cluster answers 409 and demands `--new`.
  A restore asks for the last ids only of the queues in service. A removed queue may have come back after the backup, and given out ids that the ledger would give out again. The rule also holds for a queue that was removed after the restore, as here, which costs only the flag.
  The step now expects the refusal, its advice and no queue. Then it sets `new: true` in the inventory, takes that out again, and expects a run that changes nothing.
  The playbooks needed no new setting, since they pass on any flag of a queue. They never add `--new` by themselves, and the manual says to give it for one run only: left in the inventory, it would skip the check after the next restore.
- **Two tests that ran at once reached each other's machines,** and both failed: one was given the other's package. Ansible shares SSH connections by the host's name, in a folder that `ANSIBLE_HOME` does not move. Each fleet now has a folder of its own.
