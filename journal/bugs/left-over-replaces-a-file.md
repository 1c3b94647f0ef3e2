# `circom pack --left-over` replaced whatever file it was given

## How it showed

From reading: given the inputs' file or a key by mistake, it replaced that with the steps that did not fit, or with nothing.

## Cause

The file was replaced unread.

## Fix

Before it reads a step, `pack` refuses a file that holds anything but steps, one on each line.

## Test

`left_over_steps_replace_only_steps_that_have_come_again`, in `crates/circom/tests/circom/steps.rs`.

## Cost

None.
