# W10: one size of stack

The review of 1c83617 found the first cases.

## How it showed

A rule with an array of 5 MB ran on one thread. On several, most runs crashed, and some ended with wrong bits.

## The cause

TBB's threads had 4 MiB, and the others what `ulimit -s` said. A large frame skipped the guard page below the stack, and wrote in the heap.

## The fix

Every thread of halo has 16 MiB: TBB's, those of the standard library, and the first, which moves to a stack of its own, since a hard limit cannot be raised.
Models are compiled with `-fstack-clash-protection`, so a frame touches each of its pages, and an overflow is a crash that names the agent and the line.

`test_stacks.py` uses 15 MiB on each thread, under small limits, and aims a frame at writable memory beyond the stack.

## What it costs

Address space only. A larger `ulimit -s` no longer gives a rule more. A plug-in of an earlier version, or one built by hand without the flag, can still skip the guard with a frame of over 16 MiB.
Under a sanitizer the first thread keeps its own stack.

An independent attack, with large frames in rules, `setup`, `populate` and a grid's function, found no way past it.
