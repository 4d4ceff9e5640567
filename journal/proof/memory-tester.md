# How the memory tester knows what a load should return

## The problem

A tester inside a simulator can see the true memory. Ours is an ordinary program, and anything that
it uses to remember the truth lives in the memory under test. It must also be right on plain
x86-TSO, or its alarms mean nothing.

## Options (reasoned about, not measured)

- **Lock everything, and compare with a shadow copy.** Exact, but no load ever races a store, and
  the lock's own page traffic gives late invalidations time to land.
- **Log every access, and search for a legal order afterwards.** The most general, but the search
  is expensive, and bytes moved by string instructions or syscalls have no single moment.
- **Give each kind of object a rule that one thread can check on the spot.** Chosen: a failure is
  reported at the access that saw it, with the address and the instruction.

| Object | Rule | Catches |
|---|---|---|
| Cell: one writer, no lock | Each byte is from a version between the writer's "done" before the read and its "begun" after; the writer checks before each write | Stale reads; lost stores; a repeated `xor` |
| Baton: any writer, under a mutex | Exactly the last holder's version, in memory and in a file | Broken locks; a plain store replayed late |
| Counter: locked instructions | Equal halves; equal to the sum of all threads' changes | Torn, lost and repeated updates |
| Plot: mapping changes | Contents and faults are as the last holder left them | Copies or permissions that outlive a change |
| Swept run | Every page has the run's version | Read-ahead and eviction |

## Limits

- A reader that is stale on both a cell and its writer's ledger sees a consistent past. That shows
  only after it next synchronises: at a lock, or at the audit every 100 operations.
- A read that overlaps 32 or more versions is not checked, since almost any byte would pass. The
  report counts these: 1 in a 10 s native run on two cores, with 752,515 cell reads.
- A seed fixes the layout and the mix of each round, not the schedule.

## Evidence

`--sabotage` makes one thread misbehave in one of eleven ways, and the tests require each to be
caught. Natively, 200 seeds of 10,000 operations raised no false alarm.
