# Fuzzing what comes from outside

## The problem

Two kinds of bytes reach the runtime unchecked: whatever is sent to a node's port, and the program file. Seeded mutators
covered the handshake and the decoder, but nothing searched by coverage, and nothing ran the whole loader.

## Choices

- **Damage a real exchange.** Random bytes never pass a GCM tag, so a plain byte fuzzer would test only the first
  refusal. The `handshake` input is a mask of bits to flip in a real offer and answer. The `frames` input is a script
  that seals messages and then cuts, flips, repeats or invents bytes, and feeds the real inbox in reads of any size.
  Compiling the cryptography out was considered, but then the code that is fuzzed is not the code that ships.
- **Say what is right, not only "no crash".** A greeting is accepted exactly if only its padding changed. An inbox
  delivers exactly the frames before the first wrong byte. The loader runs on a machine that insists on whole pages
  inside the window and the file, no store to unwritable memory and no leaked descriptor.
- **Each target's body lives beside its crate's tests**, which run a short seeded share of it on stable Rust. `fuzz/`
  needs nightly and is outside the workspace, so otherwise it would rot unseen.

## The first run

`scripts/campaign-fuzz 120`: libFuzzer with AddressSanitizer, two processes, on a heavily shared machine.

| Target | Inputs tried | Edges covered | Failures |
|---|--:|--:|--:|
| `decoder` | 4.2 million | 9,417 | 0 |
| `frames` | 0.38 million | 402 | 0 |
| `handshake` | 0.58 million | 1,118 | 0 |
| `loader` | 2.1 million | 1,050 | 0 |

It found nothing. The decoder's coverage was still growing at the end, so two minutes is not enough for it.

`strangers.rs`, among the command-line tests, attacks a node that is running a job: 2,000 connections that stop in
mid-handshake, then garbage, huge lengths and replays of that very job's calls. The job must finish in its first epoch,
and a second job must get in through the crowd.

## What the fuzzer missed

A file call's second attempt held another call, so nesting enough of them overflowed the decoder's stack. That was seen by
reading, and then shown by a test. A limit on depth would have done, but a second attempt is now another kind of message,
which cannot nest at all.

## The store

`store` plays any series of requests to a real store. Each must be answered, the fence and the mark may only rise, and a
request from behind the fence must change nothing. Real files and connections make it slow: 96,000 inputs and 3,084 edges in
160 s, with no failure. Copies between stores are kept off the network, so they are not covered.

Its first runs reported a leak of 32 bytes. That was glibc's list of destructors for a thread that was still exiting, since a
scope does not wait for those. The target now joins the thread.
