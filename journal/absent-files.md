# Only "not found" means absent

**A program asks whether a file is there through `tutti-files`, which answers yes, no or unknown. After "unknown" it reads again or stops. A lint keeps the
standard library's two-valued questions out, and one test fails each file call of each command in turn.**

## The problem

`Path::exists` is false after any error. One failed `stat` [emptied a packer's state](bugs/one-failed-stat-emptied-a-state.md) and
[dropped an authority](bugs/one-failed-stat-dropped-an-authority.md). The programs had about 90 such calls. The ledger's folders had the same flaw
in another form: one EIO made an object "damaged", and some callers took that for "absent".

## The rule

| Where | What |
|---|---|
| `tutti-files` | `exists`, `is_file`, `is_dir`, `look` and `entries` fail with `Unknown`, which names the path. `found` does the same around any other call |
| `tutti-store` | A file is damaged only after four failed reads, over 22 ms. A bucket's object is damaged only if it breaks off at one byte four times |
| A cache | It may take "unknown" for a miss, since it then only fetches again. Each such place says so |
| `clippy.toml` | Bans the three methods outside tests. Tests have hundreds of harmless uses, so the ban is a step of its own |

Making `Output::new` and `UndoLog::of` fallible was rejected, since programs call them. They may stop at a link that cannot be read. So whoever
writes, or takes a state's lock, refuses a name that is still a link.

## The test

`harness/file_faults.py` first lists a command's calls on its own files. It then runs the command again for each, on a fresh copy of the folder.

| Way to fail a call | Verdict |
|---|---|
| `LD_PRELOAD` | It misses rustix, which makes its system calls itself |
| strace's injection | It counts calls for each thread, and takes only exact paths, so it cannot aim at a temporary file |
| A trait for the file system | It would test only the calls that somebody had remembered to route through it |
| **A seccomp filter with a listener** | Chosen. It runs the shipped program, and names a fault by its kind, its file and its number, whichever thread makes it |

Of the calls of one kind on one file, the first three and the last fail, and reads also fail for good. That is about 8,000 runs.
It does not cover a call that fails after it has taken effect, two faults at once, or a cut of power.
