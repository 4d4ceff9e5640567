# One list of ways to serve a fault, and one place that names a host

Neither is meant to gain speed, and neither was timed. Each gives later mechanisms one place to go.

## The ways

A fault was offered to lines, a lull, a cohort, stripes and visits in five nested closures, across three files. `Faults::serve` then called on six
more. To add or remove one meant reading all of them, and `docs/a-miss.md` named none.

| Design, by reasoning | Verdict |
|---|---|
| A flat list of offers, each of which says yes or no | Seven of the twelve also act after the later ones, with what they saw before. That would need a second list, in reverse, and a place for each one's state |
| A trait, and a tuple of ways that is unrolled at compile time | A type for each way and a macro, to save a dozen indirect calls in a miss of 75 us |
| **A constant slice of functions, each of which is handed the rest** | Built, in `crates/worker/src/guest/ways.rs`. A way keeps its state in local variables, and nothing is allocated |

What happens after a wait for a whole page needs that page's plan, so it has a short list of its own beside the first.
The order of effects is as it was. The bar on unsaved stores is now raised just before a producer's clock starts, and was just after; neither reads the other.

The runtime's own accesses, for a system call's buffer, do not go down the list (`Faults::pin_for_access`). A way that takes a page out of the
page tables must let that path get it back.

## The meeting place

Four files used a constant, node 0, in eleven places. Now all ask `meeting_place(link, address)`, in `crates/worker/src/meeting.rs`. It is still node 0
by default: [a hash of the extent](visits.md) made nested locks pull each other between hosts.

**The answer bears only on speed,** so a policy may change it at any time, and nodes need not agree.

- A visit commits whole or not at all, on pages that its host owns. A wrong host answers `Elsewhere`, or fetches the page by the ordinary protocol. After 40 attempts the thread fetches it itself.
- A visit holds no lock while it waits, so nested locks with different hosts cannot deadlock. The outer lock's host fetches the inner one's page.
- A stay is two migrations. Its host is chosen once, as the thread sets out, and is never the thread's own node. A staying thread makes no visit, and goes to no second lock.
- No visit is under way at a cut, and a staying thread is saved with its home's threads. So nothing about hosts is stored, and a recovery onto fewer nodes just asks again.
- If the job gathers, a stay ends where it is, and placement moves the thread as it does any stray.

| For testing | Verdict |
|---|---|
| A fixed hash of the page | A test with one lock would always use the same node, perhaps node 0 |
| A new option beside `--visits random` | The tests that there are would not use it |
| **Under `--visits random`, each page's place moves to the next node every 100 ms** | Built. Neighbouring pages have different hosts, every node has its turn, and nodes disagree around each change |

So the litmus tests, the memory tester, the conformance guests and the campaigns all cover it. `cli/hot_pages.rs` adds nested locks in different pages, with
cuts, migrations and a killed host. Its first version gave wrong sums in 3 runs of 15, here and in 0.3.0 alike. The fault was the guest's: it
began to settle the accounts before it had joined all threads.

### What is still to do

No code needs the host to be node 0. These only suit it, or limit what another choice would gain:

- A node serves one visit at a time (`Visits::host`).
- A visit that finds its file busy goes to the meeting place, as if that were near the files. Elsewhere it waits for the file's loan. A stay's other calls go to the launcher, as any thread's do.
- A summons, and the news of a sweep, go to all nodes. At most six locks have summonses, in the whole job and not for each host.
- What stays have learnt (`Places`), and a lock's crowd and effort (`Crowds`), are the host's. They start afresh if it changes. A node's `Habits` remember the last host of a page until it answers `Elsewhere`.
- A sweep fetches all its pages to the meeting place of the word where it began. Give a pool's queues one place.
- Placement does not know of hosts. It may leave out a node that is one, or count a host's stays as that node's load.
- A thread goes in person only to a lock (`Traveller::set_out`), and `Stay::is_over` looks at that lock. To follow a shard, it needs another test of when to go home.

## The test for spinners

It is unchanged. `crates/policy/src/spin.rs` has the rules: `has_pause`, `stood_still`, and `Spinning` for when to look again. `SpinDetector::on_kick`, in
`crates/worker/src/guest/spin.rs`, applies them at each kick and returns a `Verdict`. Only `Guest::on_kick` acts on that, by yielding the core.
A miss has its own test, in `faults::steps::look_at`, which shares `has_pause`.

Code about locks should read that `Verdict`, and make no test of its own. It excuses a thread that has not run by `SpinDetector::on_wait`, as stays do.
It says who holds a lock by `Sections::is_any_held_by`, which `Admission::pause` already asks and `Guest::on_kick` does not. So a holder can be taken for a spinner.
That is to be mended there, together with which threads are admitted.
