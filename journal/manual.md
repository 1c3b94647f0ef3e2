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
