# Additions and strides under review

Two mechanisms were read by someone who had not written them: sending an atomic addition to its word's owner, and splitting
pages ahead of threads that stride through an array. The question was what a checkpoint, a migration, a change of mapping or
a fork could do between any two lines. All times here are from a busy shared host, and say only which of two is far slower.

## A split could spread through a whole array

A store that lies partly in a split page and partly in a whole one splits the second, rather than join the first. But a loop of
unaligned stores straddles *every* boundary. A vector loop does that in any large block from `malloc`, which starts 16 bytes into a page.
So one falsely shared page at the start of an array made the loop split all the rest, and these splits did not count against the limit on split pages.

| A sweep of 4 MB, after a second of false sharing in its first page | Splits | Whole run |
|---|--:|--:|
| Before | 999 and 1,002 | 4.4 and 6.6 s |
| With `--no-split-pages` | 0 | 1.3 s |
| After | 2, in three runs | 1.1 s |

A page that was split only as a neighbour, and whose parts are all still on this node, is now joined when a store straddles its other end.
Two simpler rules were considered and not built. Joining any page whose parts are all here would undo a split that was made ahead of threads which have yet to
arrive. Remembering each thread's last such page would miss a loop that fills two arrays.

## The checks had not reached the new paths

The simulator's host refused every addition. It now makes them, on pages and on parts, after a right guess at the owner, a wrong one or none. The oracle
matches each answer with exactly one addition, and sees the word as it sees any other store. The simulator also prefetches several needed parts at once,
and fills an untouched page in order to split it. Ten scenarios search the same races in full. None of this found a fault in the protocol.

The memory tester made 70 remote additions in five seconds with `--split-at-random`, and none from a node with a copy, because policy never sends those.
That mode now sends additions and invents strides at random, and the same run made 459 additions, and 2,330 splits in place of 691.

## Suspicions that were wrong

- *An addition in flight could land after `mprotect`, or in a forked child's undo log.* The owner adds with its own rights, which are revoked first, and a
  thread cannot be stopped for a fork or a cut until it has its answer. A program that mixed additions with forks, `mprotect`, `MADV_DONTNEED`, `msync`
  and signals got every total right in six modes, with 3,000 to 10,000 remote additions in each.
- *A revocation that skips its barrier could miss an access.* It skips only if no permission was lowered, and whatever lowered them earlier had its own barrier under the same lock.

One thing rests on timing. A transfer interrupts the owner's cores, which empties their store buffers, and an addition does not. To see the difference, a store
would have to stay in its buffer for a whole round trip between nodes. A futex wait's comparison already relies on the same.
