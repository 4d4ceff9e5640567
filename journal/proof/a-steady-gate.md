# A steady gate, in less time

One failure of `.ci/run` refuses a change, and some 30 tests asserted a time or a policy's outcome. The gate also took 17 minutes on 32 cores,
where 15 are allowed. All figures here are from four cores of a shared host.

## Mechanisms in the gate, and outcomes in a campaign

| Option | Why, or why not |
|---|---|
| Loosen each bound | It only moves the load at which a test fails, and the old demand is lost |
| A second, ignored copy of each test | Each guest and command is then written twice |
| **One test, whose demands on the policy are made only by `scripts/campaign-policy`** | Chosen. The gate still runs the job and checks its answer |

The gate forces the state instead. `--split-at-random` was there already. The hidden `tessellate place JOB N` is new, and stands in for the controller's
choice of width. A new value of `--placement` would have changed what a checkpoint holds, and passed over the code that deals threads for `auto`.
The placement tests still wait for the controller's first trial, so its samples must arrive.

The price is that a policy can get worse without failing the gate. Run the campaign after any change of tuning. It passed, in 159 s.

Beside 12 busy loops, and three at a time, all 33 tests in the changed files that we ran passed. The placement tests took 7 s each, against 6 s without the loops.

Five cases waited for a policy to act. To see that forcing had not blunted them:

| Case | On the broken code |
|---|---|
| `torn-word-beside-split-page` | Fails 3 of 3 at 13fc655. On this CPU only its vector load tears, as before the change |
| `unaligned-string-store-is-torn`, `zero-gs-base-crashes-translated-code` | Each fails 2 of 2 at 13fc655 |
| `gathering-makes-input-undroppable` | Fails 2 of 2 with its fix taken out |
| `gathering-a-wide-heap-panics` | Not tried. 13fc655 lacks `place` |

## What still keeps time

A virtual clock for a whole job would have to span the launcher, the daemons, the workers and the kernel's timers. So 2f969008 moved eight limits to the campaign, and gave the gate other checks where it could.
A model that had not written that change found each replacement looser, and **put seven tests back as they were**. None of those is known to have failed by chance, and a limit is what each of them tests.

| Test | Limit | What the gate checked instead | What that let through |
|---|--:|---|---|
| `threads_run_on_while_a_checkpoint_waits_for_a_store` | 6 s | The program answers while the checkpoint still waits | A pause of up to 10 s, where 4 are promised |
| `a_killed_worker_is_replaced_on_its_own_node` | 10 s | The loss was not found by silence | Any other delay of the recovery |
| `a_silent_node_is_replaced_by_a_spare...` | 20 s | The launcher allowed 8 s of its own ticks | Any delay after that |
| `a_killed_launchers_workers_are_gone...` | 20 s | The two timers add up to no more | A timer that starts late |
| `resume-over-ssh-waits-out-a-dead-lease` | 10 s | A unit test of when a lease is waited for | Its own bug, by a wrong input to that rule |
| `left-out-store-delays-later-takeovers` | 10 s | The same | The same |
| `evictions-hold-up-checkpoint-pause` | 5 s | Nothing | Its own bug |

The unit test and the sum of the timers stay too.

**`displaced-threads-starve` stays looser in the gate**, since it has failed on busy cores and then held on quiet ones. The gate allows under 29 s of the run's 30, and the campaign under 12 as before.
So the gate sees its first bug, a wait of the whole run, but not the later waits of 12 to 22 s. The scheduler's tests cover those on a virtual clock, but for the kick that ends a turn which began late.

`new-threads-starve-old-ones` and `spinning-thread-never-gets-its-word` show hangs, and keep their deadlines of 40 and 45 s. The store's test of a silent peer keeps 10 s for one wait of 2 s, and counts connections.

The longest fixed sleeps, of 50, 17, 8 and 7 s, are the length of a fault or of one of the product's timers. No event could end them sooner, so they stay, and the longest cases start first.

## Three failures

- **143 for 125** was a bug in the launcher, and older than the change of its signals that we first suspected: [a replaced launcher said that the job had stopped](../bugs/replaced-launcher-says-that-the-job-has-stopped.md).
- **MEGAHIT timed out.** Its twelve runs shared one minute, and need 18 s on quiet cores, against 0.9 s natively. Each run now has its own minute, and beside the busy loops all took 80 s.
  The slowness is ours, and is not mended here. In `assemble`, 5.8 of the 6.4 s of misses are spent at the holder. The threads meet at OpenMP barriers. The node that loses a page
  misses it at once, so its residence doubles up to 30 ms, while the winner only waits for the loser. With `OMP_WAIT_POLICY=passive` the step takes 4.1 s for 5.7.
- **`forked-child-addition-starves` timed out on three or four cores.** With as many busy threads as cores, 300 of the child's rounds take over 15 s. With one thread fewer they take 0.4 s.
  We did not find out why. The case now leaves a core free, and 13fc655 still times out with two or three threads.

## Where the time went

We ran all 559 fixed cases, ten at a time on the four cores, and added up each one's processor time.

| Cases | Number | Seconds | Processor seconds |
|---|--:|--:|--:|
| Of the groups `memory`, `capacity` and `progress`, or that ask for cores | 62 | 1,295 | 626 |
| The others | 497 | 3,484 | 1,035 |

So eight at a time kept about three of 32 cores busy. The first kind still get four cores each. The others now run three for every four cores, which is under a third of that run's density.
By arithmetic, on 32 cores, that turns 600 s into 310.

In that run `displaced-threads-starve` failed, though it holds on quiet cores. So did `slow-disk-holds-up-all-checkpoints`, which holds alone on a newer build; we do not know whether the load or the build was the cause.
The binary was some minutes older than the cases, and 14 of the newest failed too; they hold on the newer build.

Lint, the packages, glibc's tests, the two old releases, the release build and the tests' build were made in turn. On 32 cores the last two took 58 and 94 s, and the first of them left half of the cores idle.
They now run side by side. We did not overlap one stage of tests with another, since that is what starves them.

## Two lanes

On 32 cores the gate later took 855 s, of which cargo's test binaries took 465, one after another.

| Binaries | Seconds | Tests at once |
|---|--:|---|
| `conformance` and `cli` | 226 | Eight, which mostly wait |
| The memory and litmus tests | 109 | One, of eight threads at most |
| All small ones | 90 | Often one, the longest of its binary |
| The share of the fault campaign | 31 | Twenty jobs |

From 32 cores on, the second and third rows now run on ten cores, beside the first on the rest. They share no core, so neither starves the other. The fourth still has the machine, with only the documents' examples beside it.
No test is shorter, and no more of one binary's run at once. By arithmetic that saves about 200 s. `long.txt` had also missed cases of 20 to 44 s, which began last, and is made again from that run.

## Review of the changed tests

A second engineer, who wrote none of them, read each change.

| Test | Verdict |
|---|---|
| The store's silent peer | Fell short. The count of connections let one wait be of any length. The 10 s are back beside it |
| `unaligned_stores_do_not_spread...` | Fell short. It passed with no split at all, and no other test in the gate still demanded a split on evidence. It now waits for one in the trace |
| `forked-child-addition-starves` | Unchanged from five cores on. On fewer, the change hid a bug, so the old run is now the open case `forked-child-starves-on-full-cores` |
| `own-lease-fails-an-open`, moved off tmpfs | A trace shows that opens still meet the lease. On tmpfs it would have held without one, so it now demands a lease, or is skipped |
| The other tests with cuts, migrations or kills, and the placement tests | As strict for answers. Only counts and ratios went to the campaign |
| `ranked_eviction_keeps_the_popular_pages` | In the gate it checks two answers, and nothing of its name |
| The crowd's model, and MEGAHIT's limit | Looser, and neither is a fault test |
| `gathering-a-wide-heap-panics` | As strict by reading. Still not shown to fail on broken code |
| The other four forced cases | As strict, on the runs above, which were not repeated |
| The judges of `--trust-copy`, and the cases for a lock during hashing, a new login, a device and a stuck disk | By reading, each keeps its old demand and adds one |

`.ci/run` was run on two cores with stand-ins for its commands, failing each of eleven in turn. It gave 1 every time. When `scripts/build-released` says that there is no history,
that is listed as skipped. `scripts/test-bugs` was only read, and no run was made without root.

## Beside a load, for 0.3.0

Three runs of the gate were begun on a host whose load was 100 to 150. None was completed.

| Run | What failed | What is known |
|---|---|---|
| At 03a3a16b, ended by hand in the conformance suite | `more_files_than_descriptors_keep_their_content_and_identity` waited its minute. Eight guests failed, under `churn` and `translated`; their messages were lost | The first takes 29 s on four cores. A quarter of that is ext4 passing over recently deleted inodes. Seven of the guests were run alone, and passed in 2 to 9 s. That they met their minute is a guess |
| At b668e0ee, until another process filled the disk | Three tests of upgrades. `wtdbg2_gives_its_native_answer` waited its minute | The three were a regression, which was mended. The last is unexplained |
| At 660ccda9, ended by hand | Ten tests of stops, with `wtdbg2`. Their messages were lost | That commit had a deadlock at a stop, which b9dcd47e mends. All 224 of the command's tests passed at 8595aa54 |

`sqlite_keeps_its_databases`, which had once failed for no known reason, passed 581 times at 03a3a16b, six at a time on four busy cores.

On a quiet host, the gate at db234475 passed 4,429 tests and failed one. That showed [an older bug to be only partly fixed](../bugs/timer-stops-a-thread-among-stays.md), and it is open again.

## A status that the shell forgets

Where `pid_max` is 32,768, pids come round in about 20 s of the gate. Bash drops an ended child's status when it forks another with that pid, and `wait` then gives 127.
`rollback-misses-unusual-names` once failed with that status. Forcing the pid, through `ns_last_pid` in a namespace of its own, gave it every time.

So each fork between an old job's end and the `wait` is one chance in 32,768. `ends` made two, and now fetches the status first. Three other cases polled on for 5 to 20 s after their jobs
had ended, and now stop. A pid namespace for every case would close the rest, but changes what each of them sees, and was not tried.

Two other suspicions were tested with a copy of Bash, on about 960 cases: a forked shell that is late to empty a log, and a signal to a pid that has ended. Neither made a case fail.

At 874a1f7a the gate failed once in `full-disk-keeps-a-node-from-joining`, through [a real race](../bugs/disk-that-fills-during-a-checkpoint-fails-it.md). The 118 newest cases were then run 2,508 times, and no other failed. Three more causes of chance failures were mended in the tests, and a model that had not written the changes found each as strict as before.

| Cause | How it was known | Cure |
|---|---|---|
| A shell forgets a child's status once it forks another with that pid, and `wait` gives 127 | Seen once, and then forced | `ends` fetches the status first. A case that polls for long after its job has ended keeps a small risk |
| Three set-ups raced for their state | By reading | They hold it |
| In `rollback-misses-unusual-names`, a job that is halting can still print "ready". The case then found no worker to kill | Once in eight runs; 5 of 300 under load | It takes that halt as it takes an earlier one |
