# An answer rests on checks that follow its last step

**An append looks at the archive again after the mirrors, and a mirror takes no entry that was sent before it last forgot anything. A body is listed once most mirrors have its entry.**
No clock is involved. A write may now stay paused while one group forgets and is refilled, and the other group may then forget.

## The problem

The rules let the second group forget only once "no earlier write is still under way". Nobody can know that of a paused process, and an upload is open for minutes by design.
[A paused leader](../bugs/paused-leader-gave-an-id-twice.md) and [an open upload](../bugs/open-upload-outlived-a-refill.md) each lost a batch on the real programs. The model hid both: a refill ended every write, and copied every body.

## The options

| Option | Verdict |
|---|---|
| Read the archive again only if the append was slow | Safety would rest on a clock, which a suspended machine does not advance |
| Each mirror reads the archive before it writes | A standby that cannot reach the archive would stop counting, and a far one would slow every save |
| Mark each confirmed entry in the archive | One more synced write for each entry, and a new format |
| Only read the archive again | The paused entry still reaches most mirrors, and a repair then prefers it to the confirmed one |
| **Read it again, and give each mirror a life** | **Chosen** |
| List a body only at its seal | A refill between the seal and the entry still passes over the body |

## What the model found

With a write that may stay paused across a refill, the first two rules were not enough. Each row is a mutant, and the model catches each.

| Without | What goes wrong |
|---|---|
| The second look (`NoSecondLook`, `SecondLookSkipsBoundary`) | An entry is confirmed that only the mirrors have |
| Lives (`MirrorsIgnoreLives`) | A mirror that has forgotten an entry takes its paused rival |
| Looking at unattested ancestors (`LooksSkipAncestors`) | A `Term` stands on entries that the archive has forgotten, and that no refill knew of |
| The shortest branch (`RepairTakesLongestBranch`) | A late `Term` lands beyond a confirmed entry, on a forgotten rival of it, and a repair follows that `Term` |
| Waiting for a silent mirror (`RepairGuessesAgainstArchive`) | A paused entry on one mirror, with a silent mirror, overrules a confirmed entry in the archive |
| Reading the marker again (`RepairTrustsItsMarker`) | A paused repair goes on, though the archive has forgotten that the era is closed |
| Listing after the entry (`NoCheckAfterAccept`, `ListsBeforeItsEntry`) | An acknowledged body is lost |

The wait for a silent mirror costs availability. It takes a fork, a last entry that nothing attests, and a mirror that is down, and it ends when that mirror answers. The same bytes arise whichever entry was confirmed, so no repair can choose.

## The cost

Calls beyond those that were made before, counted from the code. Calls in one cell run at once.

| | The archive | Each mirror | More round trips in the wait |
|---|---|---|---|
| Each entry | 4 reads: the slot, the label, a marker and an index | 1 call for its life and era | 1 |
| Each object of a body | 1 read of the label, beside the write | None | 0 |
| Each saved body | 1 listing, and 1 read | 1 listing | 0, beside the second look |
| A body of over 1 MiB, at its seal | 1 listing | None | 0, beside the last writes |
| A takeover | Its entry's 4 reads, and 2 for each unattested ancestor | 1 call for its life, beside the survey | 1 |
| A mirror's restart | 4 reads, once | 1 more append call | 0, if most others answer |
| A read, fresh or not | None | None | 0 |

So a save waits for one more round trip to the archive, which makes four: the body, the slot, and two looks. Nothing more is written or synced.

### Winning round trips back

The first form of these rules took five round trips, or six for a large body, and [ordering the second look's reads](../bugs/second-look-read-the-boundary-first.md) would have added one. Three changes leave four, and the model's part `overlapping` passes with the first two.

- **The body is listed beside the second look.** Most mirrors have the entry by then, so any refill knows of the body. The listing counts only for the writer that confirms the entry: the model lost a body when it counted for a later bidder.
- **The mirrors end the second look.** It reads the slot and the boundary at once, and then asks the mirrors that took the entry. If most have the same life and no later era, no repair has chosen yet, and a later one will see the entry. If they have not said so in 10 ms, the writer also reads the archive in order.
  The model found the flaw of an unordered look in only one seed of 200,000, so this rule rests more on that argument than on the search.
- **A `Note` waits longer after a slow append,** so that the next save seldom queues behind one.

With 50 ms for each call to a mock bucket, these were a tiny save's medians, in three runs on a crowded machine:

| Saves | `f2d7d8c3` | Now |
|---|---|---|
| 1.6 s apart | 0.164, 0.170, 0.200 s | 0.216, 0.222, 0.279 s |
| Back to back, behind the last one's outcome | 0.214, 0.230, 0.277 s | 0.357, 0.340, 0.397 s |

So the second look remains, once for each entry that a save waits for. These runs came before [the voucher](../vouching.md), for which the client's answer waits one more round trip. The scheduler hears of an entry as soon as it is confirmed, whatever the listing does.

The first look cannot overlap the write or the mirrors: the model loses an entry with either (`CheckBeforePut`, `CheckBesideMirrors`).

## What is left

The model's `boundary` part has these three. In each, a group is put back to a version that was taken *during* the pause or is resumed with its memory, so that the writer's calls get [the answers of a sound run](../limits.md#a-write-that-stays-paused-while-copies-go-back-again-and-again).

- The write stays paused across two refills, and the archive then regains the entry that it had lost, and loses it again.
- A mirror is resumed from a snapshot of its memory, and so keeps its life. An unattested rival is then at risk.
- A mirror is put back to a disk that has the loser in the paused write's slot.

A repeat of a request, or a read, may show a batch in the moment between its entry and its body's listing. The body then has only the checks of its seal.
