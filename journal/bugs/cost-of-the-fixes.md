# What the fixes cost

## For 0.5.0

Each bug's page has its own cost, and `crates/formats/src/steps/from_5.rs` each change of format.

4890b782 against 1f8f25ec. Three runs of each in turn, on a host with 32 cores and nothing else, as four nodes, by `scripts/bench` with `--size quick --threads 32 -- --checkpoint-every 3s`. Seconds, with the range.
Every answer was right. The ranges overlap, and are wide, since the host's own cores were contended in one run of each. So a cost of under a fifth would not show.

| Job | Before | After |
|---|--:|--:|
| The stand-in | 5.03 (3.70–5.27) | 4.95 (4.39–5.63) |
| SKESA | 16.35 (14.37–17.30) | 15.11 (13.38–17.23) |
| minimap2 | 14.91 (14.56–16.83) | 15.98 (11.83–16.77) |
| racon | 7.51 (6.28–8.72) | 7.30 (7.10–9.23) |

At 8b4eb68b, `scripts/campaign-main-job` gave the native output in one run each, through a killed node, a pause beyond the job's patience and a stop. The host was busy, so the times say nothing.

| Program | Where | Genome |
|---|---|--:|
| The stand-in, with 1,024 threads and a heap of about four nodes | 32 local nodes | 1m |
| MEGAHIT's `assemble` | Four local nodes | 3m |
| SKESA, with its contigs and messages in Slurm's own log, stopped by a requeue | Four nodes of a real Slurm | 200k |

`full_nodes_and_split_pages_give_the_same_answer` once failed the gate for no known cause, and its code was lost. It is written again: kept pages, split pages and nodes of a third of the heap, through three kills.
On that commit it passed 200 runs of 200, with more copies at once than cores. That finds no cause for the old failure. At 4890b782 such full nodes kept no page at all.

## For 0.3.0

[The changelog](../../CHANGELOG.md) has each new halt and refusal, and `crates/formats/src/steps/from_3.rs` each change of format.

10ef0cda against 5679c5b5. Three runs of each in turn, on a quiet host with 32 cores, as four nodes, by `scripts/bench` with `--size quick --threads 32`. Seconds, with the range. Every answer was right, and the ranges overlap.

| Job | Before | After |
|---|--:|--:|
| The stand-in | 4.24 (3.75–4.68) | 4.52 (3.58–4.62) |
| SKESA | 13.35 (12.94–14.97) | 13.50 (12.76–13.76) |
| racon | 5.56 (5.35–5.94) | 5.90 (5.38–7.26) |

A [later fix](own-write-hides-anothers-store-to-a-copied-mapping.md) slows jobs that write large mapped files, which these do not.

At 2c4542fe, the stand-in with 1,024 threads on 32 local nodes, and SKESA on four, gave their native outputs with default options. Each had a node killed, another paused until it was given up, and a stop and a resume.

## For earlier releases

13fc655 against 468fe12, which has the first 190 or so fixes. Three runs of each in turn, on a quiet host with 32 cores, as four nodes. Seconds, with the range.

| Job | Before | After |
|---|--:|--:|
| The stand-in (`standin-lean`, `--size quick`, 32 threads) | 4.46 (4.26–4.64) | 4.66 (4.32–4.72) |
| racon, the same | 6.93 (6.00–7.05) | 6.85 (6.78–7.22) |
| Writing 512 MiB, and stopping on `SIGTERM` | 1.30 (1.18–1.32) | 2.35 (2.11–2.35) |
| That, then `resume` and 512 MiB more | 3.85 (3.54–4.18) | 3.10 (2.86–3.18) |

The first two are within their ranges, and are short runs. A stop now waits until the output is on disk. A resume no longer makes a second copy of the file.

The same again, for 13fc655 against f305136, which has about 70 more fixes. All but the stop are within their ranges or nearly so.

| Job | Before | After |
|---|--:|--:|
| The stand-in | 4.36 (4.22–4.43) | 4.49 (4.20–4.73) |
| racon | 7.02 (6.79–7.09) | 7.22 (6.74–8.18) |
| Writing 512 MiB, and stopping | 1.60 (1.29–2.47) | 2.32 (2.06–2.48) |
| That, then `resume` and 512 MiB more | 4.03 (3.50–5.62) | 3.75 (3.30–4.46) |

And for 13fc655 against b80cbc8 (the first two rows) and 3577603, which have about 100 more. Again only the stop is slower.

| Job | Before | After |
|---|--:|--:|
| The stand-in | 4.58 (4.41–4.79) | 4.46 (4.42–4.87) |
| racon | 7.80 (6.62–7.92) | 6.69 (6.35–7.12) |
| Writing 512 MiB, and stopping | 1.27 (1.27–1.36) | 2.39 (2.35–2.63) |
| That, then `resume` and 512 MiB more | 3.79 (3.61–3.83) | 3.54 (3.50–3.82) |

And for 13fc655 against dd36da0, with the last 20 or so, which change the scheduler too.

| Job | Before | After |
|---|--:|--:|
| The stand-in | 4.66 (4.52–4.85) | 4.67 (4.47–5.43) |
| racon | 7.46 (6.81–7.71) | 6.96 (6.82–7.34) |
| Writing 512 MiB, and stopping | 1.28 (1.15–1.29) | 2.20 (2.18–2.22) |
| That, then `resume` and 512 MiB more | 3.52 (3.42–3.77) | 3.42 (3.37–3.47) |

Other costs, measured on a loaded host:

- When a standing daemon on another machine is killed, recovery takes 7.4 to 8.0 s, and took 0.8 s: [its lease is waited out](refused-connection-is-taken-for-death.md).
- Redirected output is copied at the exit: a job that only writes 1.5 GB to its standard output took 6 to 9 s, against 2 to 3 s.
- 500 MB of piped input took 3.1 s, against 2.2 s (one run each).
- Python's `subprocess.run` took about 24 ms, against 19.
- A child that is followed pays about 25 µs for each system call, so `dd bs=1` took 80 times as long.
- Each access to a small shared mapping takes some 20 µs while another process may want the file. SQLite in WAL mode took 2.5 to 60 times as long, and a hot loop over such a mapping takes thousands of times as long.

Each `bug-NAME.md` has what its fix changed in formats and behaviour, and [the changelog](../../CHANGELOG.md) sums that up.
