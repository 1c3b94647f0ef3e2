# Members keep old names in a tree of pages, and bodies in their journal

**With ten million objects, all nodes start and save in 0.5 s, and an idle member takes 27 MiB and under 2% of a core. A batch's body and two entries cost a member three syncs, whatever its size.**
The price is a new format, to which all members move together. [The members' page](members.md) has the rules that stay.

## The problem

[Old members never started](../bugs/old-members-never-started.md), since their catalogue had every name. And [a batch cost each 11 to 48 syncs](../bugs/members-passed-the-lead-around.md), of a modest disk's 30 a second.

## Age

| Option | Verdict |
|---|---|
| A table in redb on each member | Not built. It checks no checksum on a read, so a bad page could make a name absent. Snapshots would need a second way to travel, and the simulation a second disk |
| A flat list of pages in the catalogue | Not built. Each snapshot would still grow, by 300 kB a year |
| Each member makes its pages as it applies entries | Not built. A page that all had lost would stop the log |
| **A copy-on-write B-tree whose pages are blobs, which the leader makes** | Chosen. Pages are pushed, fetched, checked and swept as any blob is, and a snapshot holds only the root |

Once 256 lasting names are recent, the leader writes about four pages, and one entry names the new root of this *shelf*. Applying an entry reads no page: the leader looks the name up, and the entry is refused if the shelf has changed since.
A disk follows its snapshot's root by the difference between two trees. An empty member fills before it votes, while the others serve. A stale one that is running fills beside its work.

Three members and a coordinator, with their files in memory, on 24 cores under a load of 60 to 210. The old objects are filler, and in the new program's runs the three members shared one shelf's files. Each cell is the worst of three starts, takeovers or members.

| Objects | f2d7d8c3: 100,000 | 1,000,000 | Now: 100,000 | 1,000,000 | 10,000,000 |
|---|---|---|---|---|---|
| From the start of all nodes to a save, s | 3.1 | 11.2 | 0.35 | 0.36 | 0.54 |
| A member reads by then, MiB | 4,105 | 4,192 | under 1 | under 1 | under 1 |
| A restart of one, once, s | 2.6 | 6.9 | 0.08 | 0.04 | 0.04 |
| From the leader's death to a save, s | | | 0.28 | 0.32 | 0.32 |
| Idle, % of a core | 3.0 | 18.4 | 1.6 | 1.7 | 1.6 |
| Peak memory, MiB | 124 | 927 | 27 | 27 | 27 |
| A snapshot, MB | 10 | | 0.6 | 0.6 | 0.6 |

## Syncs

| Change | What it saves a member, by count |
|---|---|
| A body is appended to the journal, and its entry's sync covers it | Two of three syncs for each object |
| A body's last parts share an entry, and staged chunks ride with any entry | One for each chunk |
| Deletions wait up to 500 ms for an entry to ride with | One for each object, and for each freed slot |
| The disk is probed only while nothing is synced | One a second |

On real processes a tiny batch went from 11 syncs to 4.3, since a calm ledger writes a third entry. On slow disks it costs 2.8. One of 12 MB went from 48 to 8, with its cancel and a probe, and its bytes are written once.
A deleted body is erased in place. When a journal is replaced, it keeps a second name for as long as it has bodies.

A power cut may keep an entry and tear its body, on every disk at once. So each sync is followed by a record that says so, and a journal ends at a bad body that no such record follows.

With syncs of 30 ms and 20 MiB/s for a mirror and a member, 49 MB in 12 s and two tiny batches a second, none of 90 batches is refused, against 74 and 14 before, and the lead stays. The tiny saves' median is 0.27 s, against 11 and 27 s, and the worst is 1.0 s.
Those are two runs. A third had a stall of 20 s, 8 terms and 33 refusals, at the same moment as three other clusters on the overloaded machine. Its logs were not kept, and the cause is unknown.
Under that load a killed leader cost one term and no refusal. A pause of all members for 2.5 s cost one term and two refusals.

**What stands in the way.** With 3.3 batches a second, and each chunk charged as soon as it is written, that disk is full: the bytes take 39% of its time, and 6.3 syncs a batch take 62%. A tiny batch's outcome then came 1.3 s later than when calm, at the median.
With the chunks charged at the next sync it came 0.5 s later. Both runs are from before [the voucher](../vouching.md), which is one more entry on members. A push also waits for the journal's running sync.

## What was tried, and what failed

| First idea | What was wrong | Now |
|---|---|---|
| Acknowledge deletions and vouchers with no sync | By reasoning: a power cut could then take back an entry that a member has applied | They are entries like any other |
| A conversion gives each old file its name on the shelf before the member votes | Three million took over 120 s | That is done while it runs. They start in 9 s |
| Erase nothing from the journal that a boot has found | A disk that its bodies had filled could not free them | It does so if it is short of room |
| Trust a body that reads back sound at a start | [Its sync may have failed](../bugs/a-member-trusted-a-body-whose-sync-had-failed.md) | The bodies after the last sync are written again |
| Convert the folder before anything else | One full disk kept every member from its cold start | That member reports no log |
| Keep a second name that a crash left on the journal | In a copied folder that is another file, and one storm of 300 damaged it | It is made afresh |

Twelve rules were switched off in turn, and tests caught ten. The other two got tests of their own: the wait before a body is erased, and the refusal of a change that a new shelf has overtaken.

## What it costs

- The first start converts the folder, with about 250 bytes of memory for each object. Members of two releases refuse each other, and say so. An earlier release refuses a converted folder.
- The disk needs hard links. Without holes, a deleted body is overwritten with zeros.
- No start sees that an old file is missing. Scrubbing looks for 25 files a second, and reads one in 16 of them: for ten million, at least 5 days and 10 weeks.
- A page that every member has lost makes its names read as damaged, and never as absent. The cure is a new archive, from the mirrors.
- A crash while a disk follows the shelf may leave a few replaced pages there for good.
- The crate's source grew by 70%.
