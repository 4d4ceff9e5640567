# Keeping the job record

## The problem

The record is a register that only compare-and-swap changes. Its writers are launchers, and the case that matters is one
that stops between any two instructions and wakes after a successor has done any amount of work. The choices were
reasoned, and then checked by the tests in `crates/record`.

## In a directory

`link` fails if its name exists, so numbered files give compare-and-swap with no lock for a paused process to keep. But
the record changes at every lease and checkpoint, so old numbers must go, and a sleeper can then take one again.

| Option | Trouble |
|---|---|
| Never prune | A file for every swap of a four-day job, and every read lists them all |
| Keep the last N | Only moves the problem to a longer sleep |
| Link, then look for a higher number | A real winner that was overtaken at once looks the same, and a false record exists for a moment |
| **Prune the sleeper's draft before its number** | The order of steps matters; it is written at the head of `directory.rs` |

A writer makes its draft, then checks that it is up to date, then links. A sleeper either fails the check or has lost
its draft, so the kernel refuses the link. Removing either half makes a test fail. Eight writers racing through 3,000
versions leave exactly the history that they were told.

A read syncs the directory before it answers, since the writer may have died between its link and its sync. If the
newest version is damaged, that is an error: the one before it may name a checkpoint that has been collected.

It has not been tested on NFS, where it also needs directory listings to be fresh.

## In etcd

`etcd-client` brings tokio, tonic and `protoc` for what is two requests. The JSON gateway needs only `ureq`. The price
is that there is no TLS or etcd authentication yet.

The plan for a swap that times out was to read the key back. That is not enough: the request may still be on its way,
and succeed after the read said that it had not. So the same transaction is sent again until one attempt is answered.
Only one can match the version, and after an answer none can. If the answer is no, the writer looks for its own 16
random bytes in that version, walking back through etcd's history if rivals have written since. The test swallows
the answer in a proxy, with and without a rival who wrote the very same contents.
