# Hundreds of tiny slices took a worker past `--memory`

## Who found it

An independent test of earlier fixes.

## How it showed

With slices of 2^10 rows, a worker went up to three quarters past its budget. With 512 of them and `--memory 200`, it held 250 MiB.

## Cause

Columns of under 2^12 rows are not pooled, and each was asked of the allocator as an aligned block. For that glibc looks for a larger hole than such a block leaves, so freed columns were seldom reused. One arena for all threads changed little.

## Fix

A small buffer takes a plain block of 63 bytes more, and aligns itself, as a mapped one already did. The same worker now holds 180 MiB.

## Cost

63 bytes for each small buffer. The time was not measured.

## Test

`hundreds_of_tiny_slices_keep_a_worker_within_its_memory`, in `tests/known_issues/cases/fleet.py`.
