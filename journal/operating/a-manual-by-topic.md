# A manual by topic

## The problem

`docs/` had 372 KB in 40 pages. The short pages by task were new, but their rules had been moved unchanged, and nobody new to the project had followed them.
The page on failures was 20 KB, of which a user needs a third. Troubleshooting lacked most of the halts, which were listed only in a changelog of 36 KB.

## Following it as a newcomer

A model that had read none of the project typed what the pages say, as the user `nobody` on three cores, with a Slurm of two nodes on the same host.
The first run, its stop and its requeue gave the native bytes. The nightly example finished with the real hifiasm, minimap2, racon and samtools, on 200 kb. Crashes, cores, stacks, `drain` and `join` did as the pages say.
It did not try ssh, the wheel or an upgrade.

| What it tripped over | What was done |
|---|---|
| Shown Debian 12's 6.1.153, `doctor` warned that "jobs refuse it", and ended with "A job can run here" and status 0. The page says to go by that last line | It is a fault until the user sets the job's variable. So are CPUs of two vendors, for which it had not looked |
| `status` and `stacks` could not find a run with `--nodes`, and said to wait for `squeue`. Only the page on monitoring said why | The message and two pages say to give `--job-dir` |
| Without a directory, `--stop-if-stuck` gave 125 where the page says 124 | The page says so |
| The lines under "Read what it says" did not come, since standard error was no terminal | The same |
| Without Rust, `scripts/demo` died with "cargo: command not found" | It says what it needs |
| A night that asked for more nodes than Slurm had waited for good, with no alert, and held up the next | The page says to submit it once by hand |
| *Store*, *node*, *mirror*, *lease* and *epoch* came before any page had explained them | Each is explained where a user first meets it. `status` still begins with the epoch |

`scripts/demo` said at its start and its end that a real job would be refused on 6.1.153, and said nothing on 6.1.180.

## The options

| Option | Why, or why not |
|---|---|
| Delete the rules, and leave each message to explain itself | Most halts do say what to do. But the cases and [the frozen list](../../tools/promises/README.md) hold the product to those rules, so a cut would weaken promises |
| One page for each group of cases | The groups are by cause, and a user knows only the symptom |
| **One topic to a page, and each message under its words** | Chosen. Pipes were in two pages, mapped files were under children, and scripts were under stopping |

Paragraphs of rules became tables whose first column is the user's situation. Past runs came here: [other people's tests](../proof/third-party-runs.md), [the kernels](kernels-tried.md) and [0.3.0's refusals](../proof/refusals-of-0.3.0.md).

| KB | Before | After |
|---|--:|--:|
| When machines fail | 20 | 8, and a reference of 10 |
| Rules for stopping and going on | 22 | 12, and 6 on scripts |
| Rules for children | 17 | 12, and 5 on mapped files |
| Rules for files | 38 | 34, and 7 on pipes |
| Promises | 22 | 18 |
| Troubleshooting | 9 | 15 |
| The changelog | 36 | 23 |

**A wrong guess:** that much of the reference was repetition. Little was. Nearly every clause is a case's rule, and plain words are longer than "so it is if". The manual as a whole lost only 3%.

A script looked for each option, variable, path and quoted message of the manual in the source and the help. The limits and times of the launcher, the stores and mapped files were read against their constants. The design pages' figures were not.

## Next steps

- The rules for files will be short only when `rollback` has fewer of them.
- Nothing fails when a message changes and its entry in Troubleshooting does not. Messages are put together from pieces, so a test would need them in one table.
- A run without a directory takes checkpoints, yet halts under `--stop-if-stuck` with "it has no checkpoints to stop at".
- The nightly example cannot tell that a night has never started.
