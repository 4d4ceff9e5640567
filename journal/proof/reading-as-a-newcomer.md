# Reading the tree as a newcomer

Sockets, forked children, adoption, the release, `top`, direct input, strides and remote additions were built side by side, in about 25,000 lines.
Each had passed its own tests. We then ran all of the tests together, searched for what was dead or repeated, and held the design documents to the code.

## What the tests found

Four tests failed, for two reasons. Neither was a wrong answer or a race. Each was a change in one crate that broke a test in another.

- The harness had come to require a new field of `--stats`. So the benchmark could not read the statistics of any older binary, and comparing with one is its purpose.
- Small nodes had been made to leave 512 MiB to the runtime, and a test of the launcher gave its nodes 2,000 bytes. It now gives them real sizes, and the new rule has a test too.

With those mended, at 311b31d, `scripts/test` passed 2,025 tests and skipped 14, in 9 min 35 s. That was on 24 cores of a shared host, and only a minute of it
was building, since the build was warm. We did not time a cold `.ci/run`.

## Finding what is dead

The compiler does not warn of an unused item that a crate exports. Counting names in the source is quick, but a dead function called `mark` hides behind a live one.
So in a copy of the tree we marked every public function, constant and field as deprecated, each with a number, and listed the numbers that drew no warning. The allocator was left out.

We had expected dozens. Both ways found the same one function, which read a timer that every poll for work kept up. The second also found three methods of the store's client that
only tests call, and those stay. No dependency was unused. Two tables in `results` and a script had nothing that led to them, and now do.

## Finding what is repeated

A search for runs of six like lines gave 111 pairs, of which 101 were alike only in shape. Most of the other ten were a trait's signatures beside their implementations.
Listing the functions and constants that share a name found more. The order of registers in a signal frame, the red zone, the longest instruction and our exit status 125
were each written two to four times, and are now in `types`.

## What the documents had wrong

The architecture said that a large heap is gathered on the fewest nodes that hold it, which had stopped being so, and left out that a checkpoint joins split pages.
The glossary lacked most of the words for checkpoints, and all of the newest. The walk through [one miss](../../docs/a-miss.md) was still true.

## What we left

- `runahead` and `translate` each have the same seven lines to classify an operand's access. Sharing them would make one depend on the other, or `types` on the decoder.
- The worker has two kinds of lock, [for a reason](../several-nodes/fault-path.md), and only habit keeps the wrong one off the path of a fault.
- The launcher's `roster` and `scribe`, the `crew` and `venue` of `hosts`, and the network's `hatch` and `switchboard` are still words of our own.
- The heads of `crates/policy/src/placement/mod.rs` and `room.rs` still say "the fewest" nodes.
- `policy` had 90 constants at 5cac5a9. Since 8046d12, it and `worker` had grown from 10,551 lines to 15,195 while their off switches fell from 26 to 6.
