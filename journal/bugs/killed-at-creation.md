# An embedded ledger whose making was cut short could never be opened

## How it showed

A restore or a coordinator that was killed in its first milliseconds left a `ledger.redb` with no header. Every later one refused it as damaged.

## Cause

redb gives a new file its length first, and its header last. The file was made under its final name.

## Fix

It is made as `ledger.redb.partial`, under a lock, and renamed once it is whole. A partial file holds nothing, and is made again.

## Test

`the_file_has_its_name_only_once_it_is_whole`, in `crates/ledger/tests/embedded.rs`.

## Cost

None.
