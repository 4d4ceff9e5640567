# The journal

One page for each design decision: the problem, the options with their figures, the choice, and the wrong guesses.
A page describes the system as it was when the decision was made. [The architecture](../docs/architecture.md) describes it now. Some pages use [older terms](older-terms.md).

To begin, read [coherence-protocol](memory/coherence-protocol.md), [scheduling](several-nodes/scheduling.md), [split-pages](several-nodes/split-pages.md) and
[new-pager-on-machines](scale/new-pager-on-machines.md).

Each folder is a section below. Each bug has a short page in `bugs/`, named after [its case](../tests/bugs/README.md).

## Memory

- [coherence-protocol](memory/coherence-protocol.md): one writer or many readers, in runs of pages, whatever order messages come in
- [futex-queues](memory/futex-queues.md): why a queue of waiters travels with its page
- [mappings](memory/mappings.md): `mmap` and `mprotect` that seldom need a message
- [eviction](memory/eviction.md): which pages to give up, when their use cannot be seen
- [the shared part](memory/the-shared-part.md): placing a heap that fits no node, even shares, and pages that are still being written
- [a-full-cluster](memory/a-full-cluster.md): knowing who has room, and when to give up
- [footprint](memory/footprint.md): what a program is told of its memory, now and at its peak
- [a-millisecond-for-each-miss](memory/a-millisecond-for-each-miss.md): where a miss's CPU time goes in two real programs
- [why-misses-are-slow](memory/why-misses-are-slow.md): an event trace, and what it showed about a millisecond on loopback
- [the-pager](memory/the-pager.md): one pager for the worker and the simulator, and recalls that wait for their shootdowns
- [unchanged-since-a-moment](memory/unchanged-since-a-moment.md): which pages have not changed, for any number of moments, at no cost to a miss
- [guesses](memory/guesses.md): why no prefetch, turn or rehearsal can give the program a signal

## Linux

- [traps-as-returns](linux/traps-as-returns.md): serving faults and calls outside the signal handler
- [loading-and-mapping](linux/loading-and-mapping.md): doing the work of the kernel's loader
- [cpu-features](linux/cpu-features.md): one CPU for a cluster of different ones
- [counters-and-core-numbers](linux/counters-and-core-numbers.md): `rdtsc`, `rdtscp` and `rdpid`, and what it costs to trap them
- [process-state](linux/process-state.md): where signals, timers and the list of threads live
- [descriptor-table](linux/descriptor-table.md): one table of descriptors, on the launching machine
- [sockets](linux/sockets.md): licence servers, and what a rollback can do about what was already sent
- [fork-without-forking](linux/fork-without-forking.md): `popen` and `system` in a process that cannot be copied
- [a-child-beside-its-parent](linux/a-child-beside-its-parent.md): a forked child that stays, and goes back to a checkpoint with its parent
- [commands-that-run-ahead](linux/commands-that-run-ahead.md): when and how a command ends that a checkpoint has let finish early
- [unlike-linux-in-silence](linux/unlike-linux-in-silence.md): children's ids and time-outs, late timers, wrappers, and the host's own limits
- [old-c-libraries](linux/old-c-libraries.md): calls whose refusal a C library hides
- [refusals](linux/refusals.md): which refused calls may return, and why the rest halt
- [stores-that-alter-no-time](linux/stores-that-alter-no-time.md): comparing a mapping unless there is proof, and halting in place of a crawl
- [sharing-mapped-files](linux/sharing-mapped-files.md): halting on a changed page, saving before telling, and one queue for writes

## Connections and processes

- [transport](network/transport.md): encrypted lanes that add no wake-up to a fault
- [reconnection](network/reconnection.md): a broken connection as a delay, and not a rollback
- [launcher-and-daemon](network/launcher-and-daemon.md): one port, no strays, and one line that names the cause
- [the-bulk-path](network/the-bulk-path.md): one way to pace bulk bytes, and saving apart from the worker
- [queues-and-gaps](network/queues-and-gaps.md): why a miss took 18 ms on links of 2 ms, and a rule for links that have queues
- [who-goes-first](network/who-goes-first.md): one rule for misses, files, copies and checkpoints on a link
- [shuffles](network/shuffles.md): cohorts, packed pages and paced messages, and why not lists
- [copying tables](network/copying-tables.md): finding a read-only table from its misses, chains, and more connections
- [many peers](network/many-peers.md): why an index came at one pair's rate, and a chain of its own for each extent

## Surviving failures

- [checkpoint-cost](failures/checkpoint-cost.md): a short stop, and a save that runs beside the program
- [checkpoint-store](failures/checkpoint-store.md): two copies, written without stalling a fault
- [job-record](failures/job-record.md): compare-and-swap in a directory, and in etcd
- [commit-and-salvage](failures/commit-and-salvage.md): what the stores alone can say if the record is lost
- [recovery](failures/recovery.md): one path for recovery, takeover, `drain` and `join`
- [where-a-recoverys-time-goes](failures/where-a-recoverys-time-goes.md): survivors keep their pages by their sums; freeing and the exit
- [recovery-on-128-nodes](failures/recovery-on-128-nodes.md): what grew with the nodes, restored copies in the simulator, and what a cut does not cost
- [stops-and-old-directories](failures/stops-and-old-directories.md): a hang-up, the same command again, and a job directory from a backup
- [latent-damage](failures/latent-damage.md): checking what a commit builds on, scrubbing, and getting over a panic
- [file-rollback](failures/file-rollback.md): returning files to the checkpoint along with memory
- [standard-error](failures/standard-error.md): written at once, with no repeats and no sync for each line
- [file-identity](failures/file-identity.md): new inodes that look like the old ones, and a million files without a descriptor each
- [restorable-checkpoints](failures/restorable-checkpoints.md): failing the checkpoint and not the recovery, and a guest that holds every kind of state
- [without-the-undo-log](failures/without-the-undo-log.md): why a job then halts, and why a salvage needs every store
- [doubtful-bytes-and-links](failures/doubtful-bytes-and-links.md): a rollback that destroys no doubtful byte, and imitates no link
- [files-beside-others](failures/files-beside-others.md): knowing who wrote a file, and a rollback that undoes only what the job did
- [sums-of-ends](failures/sums-of-ends.md): a running sum proves that what a rollback cuts is the job's own
- [readers-of-open-files](failures/readers-of-open-files.md): why no rollback serves every reader, and which ones ours does
- [files-on-servers](failures/files-on-servers.md): nothing is the job's alone without proof, and what the copies cost
- [same-command](failures/same-command.md): what a repeated command is held to
- [all-as-it-was](failures/all-as-it-was.md): one rule and a list of words, in place of guesses about waits, fronts, collectors and names
- [reruns](failures/reruns.md): the differences that it missed, and an oracle for them
- [failed-disks](failures/failed-disks.md): leaving out a dead, stuck or slow store
- [renewing-the-rolls](failures/renewing-the-rolls.md): which stores a successor needs, after a dead disk, a drain or a loss
- [sound-stores](failures/sound-stores.md): finding a drive that hangs or spoils, between checkpoints
- [upgrades](failures/upgrades.md): reading old formats by their recorded schemas
- [nobody there](failures/nobody-there.md): waiting, taking machines back, warnings, the default standby and slow nodes
- [what a standby may use](failures/standby-world.md): proving that a path is shared, and giving a job back
- [checkpoint pipeline](failures/checkpoint-pipeline.md): stripes, partners, and who inherits a lost node
- [proofs-that-go-stale](failures/proofs-that-go-stale.md): How a rollback keeps what others write between its proof and its cut
- [whole-writes](failures/whole-writes.md): Keeping the borders of writes in held output, beside standard error and in replayed input
- [sounding-the-links](failures/sounding-the-links.md): After a network fault all nodes test all links at once, by what their kernels send again
- [saving-what-changed](failures/saving-what-changed.md): sums of pages as the base of a checkpoint, and how dead data and small segments are cleared away

## Speed on one node

- [baseline](one-node/baseline.md): the figures that later work is measured against
- [one-node-costs](one-node/one-node-costs.md): clocks, polling and huge frames
- [near-calls-and-fresh-frames](one-node/near-calls-and-fresh-frames.md): calls through shared memory, spare threads, and huge frames at the first touch
- [clocks-pace-and-exit](one-node/clocks-pace-and-exit.md): a cheap CPU clock that never goes back, how often to take a checkpoint, and why an exit takes seconds
- [tables-in-huge-pages](one-node/tables-in-huge-pages.md): taking `MADV_HUGEPAGE` at its word, and keeping frames whole through a checkpoint
- [direct-calls-and-open-heaps](one-node/direct-calls-and-open-heaps.md): system calls without a signal, and heaps that grow without a host call
- [brief threads](one-node/brief-threads.md): what a team of 1,024 for each batch costs, natively and here
- [code-as-linked](one-node/code-as-linked.md): why the loader no longer rewrites any code, and what split pages needed to make up for it
- [lending-files](one-node/lending-files.md): reading ahead and writing behind, without losing the shared offset
- [gathered](one-node/gathered.md): reads in place and loose threads, and what each change to a gathered job gains
- [dealt-thread-ids](one-node/dealt-thread-ids.md): making and ending threads without waiting for the origin
- [reading-input-directly](one-node/reading-input-directly.md): knowing that a node sees the same file as the launcher

## Speed on several

- [scheduling](several-nodes/scheduling.md): running no more threads than cores, and handling messages in interrupts
- [loop-for-each-core](several-nodes/loop-for-each-core.md): the other way to schedule threads, as coroutines, and why it was not kept
- [residence](several-nodes/residence.md): one rule for how long a contended page stays
- [fault-path](several-nodes/fault-path.md): where a fault's milliseconds went on busy nodes
- [reading-ahead](several-nodes/reading-ahead.md): what to fetch with a fault
- [prefetching](several-nodes/prefetching.md): one prefetcher with feedback, and running ahead of a miss
- [hot-pages](several-nodes/hot-pages.md): the few pages that stopped a whole job, and holds
- [keeping-blocks-apart](several-nodes/keeping-blocks-apart.md): a table that all read must share no page with a writer
- [allocator](several-nodes/allocator.md): a `malloc` that keeps threads apart, and how it gets into a program
- [lock-convoys](several-nodes/lock-convoys.md): one mutex among 32 machines
- [delegation](several-nodes/delegation.md): bringing the access to the page, and owning a page in parts
- [split-pages](several-nodes/split-pages.md): owning a falsely shared page in parts, and when that pays
- [arrays-of-results](several-nodes/arrays-of-results.md): splitting an array ahead of the threads that stride through it, and adding to a counter at its owner
- [subtraction](several-nodes/subtraction.md): every off switch timed on real programs, and what was kept
- [translated-code](several-nodes/translated-code.md): checking the parts of a split page inline, in a code cache rather than by patches
- [deleted-mechanisms](several-nodes/deleted-mechanisms.md): what was taken out because it did not pay
- [placement](several-nodes/placement.md): finding out by trial whether a phase gains from being spread
- [gathered-jobs](several-nodes/gathered-jobs.md): custody of the directory, and scouts
- [one-rule-for-placement](several-nodes/one-rule-for-placement.md): what replaced scouts and credit, judged by replaying real programs
- [quiet pages](several-nodes/quiet-pages.md): copying a load ahead of its team, and a collector's lag that was taken out
- [one-trial-and-one-judge](several-nodes/one-trial-and-one-judge.md): the trial, rest and measure of progress that mechanisms share, and what still goes round them
- [scorecard](several-nodes/scorecard.md): the figures against the targets, most of which were missed
- [earlier speeds](several-nodes/earlier-speeds.md): runs of a minute on four nodes and on one, before 0.3.0
- [the whole table](several-nodes/the-whole-table.md): all 24 programs on four nodes, most of which lose, and the directory's rate
- [programs-that-gain](several-nodes/programs-that-gain.md): what stops real programs from gaining
- [flye-is-slow-not-stuck](several-nodes/flye-is-slow-not-stuck.md): telling slowness from a livelock, in a program full of spin locks
- [hand-overs](several-nodes/hand-overs.md): a core at once for a mutex's next thread, and its pages and file with it
- [interpreter](several-nodes/interpreter.md): letting the CPU do the arithmetic, and a loss that was not its own
- [lent lines](several-nodes/lent-lines.md): the prototype, kept pages, hot lines, why parts stay, and arrays of locks
- [readers](several-nodes/readers.md): lines for an index that lies in many heaps, and the program that they slowed
- [scout](several-nodes/scout.md): running ahead in compiled code, and five wrong guesses about what a table is
- [teams](several-nodes/teams.md): making and joining them, lulls for a thread that hands out tasks, and the allocator's inbox
- [in-person](several-nodes/in-person.md): a thread migrates to its lock for a section that cannot visit
- [pools](several-nodes/pools.md): an idle worker's sweep of a thousand queues, by visits and replay
- [producers](several-nodes/producers.md): a producer that stays ahead, a task's blocks in one page, lists of pointers, and packed DNA
- [queues at a lock](several-nodes/queues-at-a-lock.md): why a queue made a lock slower, and the door and rehearsal of a stay
- [visits](several-nodes/visits.md): running a critical section where its lock is
- [ways-and-meeting-places](several-nodes/ways-and-meeting-places.md): one list of the ways to serve a fault, hosts on any node, and where spinners are told

## Scale

- [stand-in](scale/stand-in.md): an assembler of the right shape, and how answers are checked
- [main-job](scale/main-job.md): 1,024 threads on 32 machines
- [scale-before-the-new-pager](scale/scale-before-the-new-pager.md): the figures at `49ee6da`, from one machine to 1,000 nodes
- [new-pager-on-machines](scale/new-pager-on-machines.md): two failures that one host had hidden, and why real programs gain little on a slow link
- [checkpoints-of-a-large-heap](scale/checkpoints-of-a-large-heap.md): where a pause of seconds went, and pacing checkpoints by what they cost
- [capacity](scale/capacity.md): a 240 GB heap
- [bins](scale/bins.md): its floor, leaving a node early, a part that lost its residence, and batches of frees
- [turns-and-excerpts](scale/turns-and-excerpts.md): filling and draining bins many chunks to a trip, and a relay of frees for each node
- [large-heaps](scale/large-heaps.md): why `bins` stood still, gathering on a few nodes, half a heap in each node, and a 240 GB run that did not finish
- [wide-invalidation](scale/wide-invalidation.md): pages that hundreds of nodes read
- [directory-rate](scale/directory-rate.md): how many faults the directory can serve, and passing a page straight down a queue
- [directory-rate-again](scale/directory-rate-again.md): coalescing interrupts and sends on a saturated node, and a miss without allocations
- [stray-ticks](scale/stray-ticks.md): finding the last waits for the kernel's scheduler, and what is left of a miss in a real program
- [pager-targets-missed](scale/pager-targets-missed.md): the bottleneck of each, and the designs that were tried against it
- [working-set](scale/working-set.md): why a thread that kept moving got nowhere, and sending its pages after it
- [many-nodes](scale/many-nodes.md): the launcher's tree, connections and back-pressure
- [a-thousand-nodes-on-machines](scale/a-thousand-nodes-on-machines.md): 1,000 nodes on 32 machines, and why a store to 500 sharers took three times too long
- [main-job-in-miniature](scale/main-job-in-miniature.md): 1,024 threads on slow links and disks, through the loss of a node
- [rehearsal](scale/rehearsal.md): four programs by phase, and what holds each back on 32 nodes
- [rehearsal on machines](scale/rehearsal-on-machines.md): what limits each program on 32 of them
- [where the time goes](scale/where-the-time-goes.md): each phase of the main job beside its limit, and what its machines wait for
- [the runs on machines](scale/main-job-runs.md): the rehearsal on 32 and 128 machines, phase by phase
- [figures before 0.4.0](scale/figures-before-0.4.0.md): what older builds did on machines
- [service cores](scale/service-cores.md): polling against signals, and shared shootdowns
- [short phases](scale/short-phases.md): when a crowd follows its scouts, when a slow node is worth a restart, and each mechanism timed by itself
- [teams of a thousand](scale/teams-of-a-thousand.md): scouts, the thread that collects results, held starts, and work stealing
- [one-thread-after-a-team](scale/one-thread-after-a-team.md): a lone thread's misses buy the areas around them
- [placement on many nodes](scale/placement-on-many-nodes.md): first copies as an investment, teams placed at birth, and lone threads
- [a-nodes-account](scale/a-nodes-account.md): Who counts each part of a node's memory, and why a budget may shrink for page tables

## Operating it

- [launching](operating/launching.md): Slurm, ssh, time limits, and scripts around a binary
- [installing](operating/installing.md): one binary for old systems, and the doctor
- [clusters-as-they-are](operating/clusters-as-they-are.md): what NFS and Slurm's cgroups broke, programs in containers, and a second network
- [sites](operating/sites.md): old kernels, other schedulers, piped input and housekeeping, and what mocks missed
- [reports](operating/reports.md): finding out what threads wait for, and estimating a speed-up
- [following-jobs](operating/following-jobs.md): a list of jobs, `top` from the login node, a short help and a site
- [crashes-and-hangs](operating/crashes-and-hangs.md): a line and a core for a crash, stacks for a hang, and what counts as progress
- [night-after-night](operating/night-after-night.md): starting afresh, taking turns, the job's log, and a manual by task
- [a-new-user](operating/a-new-user.md): from the wheel to a requeued Slurm job without root, and what we tripped over
- [a-manual-by-topic](operating/a-manual-by-topic.md): what a newcomer tripped over, and why the rules are no shorter
- [kernels-tried](operating/kernels-tried.md): what was run on each old kernel
- [adopting-a-process](operating/adopting-a-process.md): a first checkpoint from a native process, at addresses that we did not choose
- [checkpoint-format](operating/checkpoint-format.md): which releases may share a checkpoint, the test that guards that, and the packages
- [stops-in-scripts-and-pipelines](operating/stops-in-scripts-and-pipelines.md): keeping a stop from passing for success
- [overseeing-a-script](operating/overseeing-a-script.md): a run is unfinished unless it says otherwise
- [rehearsing-a-script](operating/rehearsing-a-script.md): copies of a script show what it would do about a status
- [ending-a-script](operating/ending-a-script.md): an unfinished run never returns to its script, and a warning holds for the allocation

## Proof

- [checking-the-protocols](proof/checking-the-protocols.md): the simulator, the model checker and seeded bugs
- [litmus-racing](proof/litmus-racing.md): making litmus threads really overlap
- [memory-tester](proof/memory-tester.md): knowing what a load should return, from inside the memory under test
- [long-memory-run](proof/long-memory-run.md): those two at length, on separate machines
- [linux-as-specification](proof/linux-as-specification.md): comparing each guest with its native run
- [third-party-findings](proof/third-party-findings.md): what tests that we did not write found
- [third-party-runs](proof/third-party-runs.md): their results, with every failure
- [refusals-of-0.3.0](proof/refusals-of-0.3.0.md): each halt and refusal that that release added
- [fuzzing](proof/fuzzing.md): bytes from the network, and program files
- [fault-campaign](proof/fault-campaign.md): judging a job from outside while its machines fail
- [faults-on-separate-machines](proof/faults-on-separate-machines.md): the same on eight machines
- [ninety-minutes](proof/ninety-minutes.md): one long job with a fault every five minutes, and the halt that it found
- [splitting-the-origin](proof/splitting-the-origin.md): five crates out of one, and a test of layers that reads the map
- [checking-the-new-pager](proof/checking-the-new-pager.md): an outside check of the new pager, split pages and changed tests
- [races-found-by-review](proof/races-found-by-review.md): the code between the model-checked steps
- [additions-under-review](proof/additions-under-review.md): a split that spread through an array, and checks for additions at an owner
- [a-stop-on-a-stalled-disk](proof/a-stop-on-a-stalled-disk.md): a failed trial, and syncs that nothing needed
- [checking-children-sockets-and-adoption](proof/checking-children-sockets-and-adoption.md): four more forms of the ledger, and the whole check again
- [restores-under-review](proof/restores-under-review.md): state that a restore forgot
- [tests-on-a-starved-host](proof/tests-on-a-starved-host.md): telling a busy host from a bug
- [reading-as-a-newcomer](proof/reading-as-a-newcomer.md): what was dead, repeated or untrue after much had been built side by side
- [promise-check](proof/promise-check.md): each run of the check from outside, with its seeds
- [promise-check-of-the-core](proof/promise-check-of-the-core.md): 319 faults at 10ef0cda, and which of 138 promises they tried
- [promise-check-for-0.3.0](proof/promise-check-for-0.3.0.md): all 138 promises, three times
- [promise-check-for-0.4.0](proof/promise-check-for-0.4.0.md): one run for all 154 promises, with every mechanism at work
- [promise-check-of-the-operators-tools](proof/promise-check-of-the-operators-tools.md): 1,613 faults and moves at 9886dfa4
- [a-steady-gate](proof/a-steady-gate.md): forcing states in place of waiting for a policy, three flaky tests, and where the time went
- [three-minutes](proof/three-minutes.md): choosing the tests that a change needs, and what status 0 then means
- [changed-tests-for-0.4.0](proof/changed-tests-for-0.4.0.md): cases that a refusal had emptied, and what is looser than at 0.3.0
- [without-root-on-two-cores](proof/without-root-on-two-cores.md): the tests on a small machine
- [logins-of-the-tests](proof/logins-of-the-tests.md): why no test's login reads a start-up file

## Reviews and bugs

- What was tried against each group of fixes: [adoption](reviews/adoption.md), [capacity](reviews/capacity.md), [children](reviews/children.md), [commit](reviews/commit.md), [durability](reviews/durability.md), [files-and-stores](reviews/files-and-stores.md), [identity](reviews/identity.md), [mapped](reviews/mapped.md), [memory](reviews/memory.md), [outside](reviews/outside.md), [progress](reviews/progress.md), [restore](reviews/restore.md), [same-command-and-outside](reviews/same-command-and-outside.md), [strangers](reviews/strangers.md), [streams](reviews/streams.md), [tests](reviews/tests.md)
- [changed-tests](reviews/changed-tests.md): whether each test that changed for 0.3.0 is as strict
- [outside-assumptions](reviews/outside-assumptions.md): what kernels, file systems and Slurm really promise, and why some files are synced one by one
- [suspicions](reviews/suspicions.md): what came of the doubts that reading the code had raised
- [suspected-losses](reviews/suspected-losses.md): the same for each loss or wrong answer that was suspected at 10ef0cda
- [weakened-promises](reviews/weakened-promises.md): which of the promises that 0.2.0 had weakened are restored
- [security-and-vendors](reviews/security-and-vendors.md): plain etcd, metrics, and vendors' kernels
- [cost-of-the-fixes](bugs/cost-of-the-fixes.md): their times. Each other page in `bugs/` is of one bug
