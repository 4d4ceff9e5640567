# Stops, reruns, and a directory from the past

Tests from outside found three ways in which a job lost its work or gave a wrong file, though no machine had failed in a way that
we had thought about. All three were at the edge where one launcher ends and a person starts the next. The fault campaign had only
ever killed a launcher and typed `resume`.

## Running the same command before there is a checkpoint

A program appends 100 lines to a file. Its launcher is killed after 35, and the same command is given again. It exited 0 with 135
lines. The second launcher saw a record with no checkpoint, deleted the undo log, and began a new job. The documents even said so,
but an unattended Slurm requeue reads no documents.

| Option | |
|---|---|
| Refuse, and have the user clean up | Safe, but a job that is pre-empted in its first minute would never run again by itself |
| Undo the old job's files, and then begin a new job | The undoing needs the launcher's own standard output, because the shell has opened that file again. It would also skip the check for an old directory, below |
| **Take the old job over, undo its files, and start its program afresh** | It is the path that `resume` already takes |

The takeover differs from `resume` in three ways. It uses the new command's environment and options. It does not need half of the
former nodes, since nothing on them is wanted. And it forgets that pipes were read, since their writers have started again too.

A stop that gets no checkpoint undoes the files at once, and then empties the undo log. If it only left the log for the next run, a
user who changed one argument would find the old lines, and one who repaired a file by hand would see that undone later.

Our first version also forgot at the stop that a pipe had been read. A `resume` would then have taken the rest of that pipe for the
whole input. No test failed; we found it by reading the change again. What a job did to streams is now kept apart from what it did
to files, and only a rerun discards it.

A job that had started another program is refused, as it is after a checkpoint, unless `--rerun-children` is given. Nobody knows
what the child wrote. That is less convenient than before, when such a job simply started again.

## A hang-up, and Ctrl-C

Both were passed to the program. It died of them, that counted as its end, and the stores were emptied. So a dropped ssh session
threw days of work away. These options were reasoned about, and the last two were built together.

| Option | |
|---|---|
| Stop the job only if the program has no handler for the signal | The most like Linux. But many programs catch the signal, delete their temporary files and exit, and we cannot see inside the one that matters |
| Pass the signal on, and keep the last checkpoint if the program then fails | It loses the work since that checkpoint. Worse, a checkpoint can be committed while the program is tidying up, and then holds a dying program |
| **Treat both as SIGTERM is treated** | No work is lost, and the program never knows. Ctrl-C takes as long as a checkpoint, so a second Ctrl-C goes without |

The second option is kept as a net for every other signal, and for users who choose other signals with `--stop-on`. It also covers
SIGPIPE, which is how a dropped session looks when there is no terminal. A signal that was ignored when the launcher started, as under
`nohup`, stops nothing. The exit status is 129 or 130, not 143, so that a workflow engine does not retry what a person interrupted.

One more thing stood in the way. The stop's checkpoint releases held output, and a terminal that has hung up answers with `EIO`. That
left a note saying that the launcher might have died inside a write, and `resume` would have asked how many bytes the lost terminal
had shown. It now counts as a reader that has gone.

Since checkpoints now outlive more endings, `tessellate remove` discards them. Deleting the directory was not enough, because it
left the copies on the nodes' own disks for ever.

## A job directory that comes back old

The directory was restored as it had been before any checkpoint. `resume` believed the record, ran the program from its start with an
undo log that knew nothing of its files, and exited 0 with repeated lines. With an old checkpoint in the record it usually halted, but
only by luck: that checkpoint's manifest had been collected.

Our first idea was to compare the record with the stores' commit marks. That fails twice. A mark that is ahead of the record is also
what an ordinary crash leaves, between marking and swapping. And a directory can be old although it names the last checkpoint: its
undo log then lacks the files that the job first touched later. Catching up from the marks has the same flaw, as it brings back the
record and not the log.

| Option | |
|---|---|
| Compare with the marks, or catch up from them | See above |
| Look for files that the log does not explain | It is what we do when the log is known to be lost. On every `resume` it would halt at each new Slurm log |
| Tell a store before each entry in the undo log | Exact, but it adds a round trip and a sync to the first touch of every file |
| **Have the stores witness a counter** | One more round at each commit, and two small writes every 2 s |

The record counts its own rewritings. The launcher reports that *revision* to every store before it confirms a checkpoint, and to two
of them every 2 s. It is always written before it is reported, so a crash never leaves a store ahead of a sound directory. A launcher that
finds a store ahead halts, and names `--from-copies`, which already knows how to go on without an undo log. The counter stands still
until that check has passed. Otherwise each failed `resume` would have made the old record a little newer, until one got through.

A record in etcd is fresh whatever has become of the directory, so there the revision is noted beside the undo log too. That showed
one more case: a standby with a directory of its own, and no checkpoint yet, ran the program again on top of its files. It now halts.

We timed `tessellate checkpoint` on an idle job of 512 MiB on two local nodes, on half of a shared host. The medians of 20 were 75, 68 and
67 ms before, and 75, 103 and 61 ms with the witnesses and [the check for damage](latent-damage.md), run in turn. The cost is lost in the noise.

## When the stores are in the directory too

That is the default under Slurm and ssh, so the witnesses were missing just where most jobs run. A test that puts such a directory
back found that `resume` went on from it without a word. We reasoned about these options, and built the last.

| Option | |
|---|---|
| Compare the files in the checkpoint with the time of the record | The files that go wrong are those that the checkpoint does not know |
| Halt when the job first changes a file that was last changed while no known launcher ran | It needs no witness. But it misses a file that is only read, looked for or deleted, it trusts a file server's clock, and it halts a sound job days later because somebody touched a log |
| Keep a mark beside the job's files | It would share their fate, which is what we want. But programs list and remove their own directories, and extended attributes are missing on most NFS mounts |
| **Keep the revision in the user's state directory** | The same counter and the same rule as for a store, so it cannot halt a sound job |

The revision is kept after the job ends, because a directory that comes back then would run the last part of the program again. At first
that meant a file for every job, for good. Now the file is folded into one line of a shared list when its job ends, is removed or loses its
directory, and two lists of 256 KiB take turns. Since the same file says where the job's directory is, `tessellate jobs` is built on it.

## Three cases that no witness saw

A directory that lacked only its last 2 s went unnoticed. So did one that came back together with the state directory, and one that another
user resumed. We reasoned about these options, and built the last.

| Option | |
|---|---|
| Tell the witness before each entry in the undo log | It closes only the first case |
| Halt at a file whose time falls between two launchers | A batch script that writes a header before each attempt would halt a sound job, with nobody watching. That is likelier than the case that it guards against |
| Mark each written file with an extended attribute | Exact, but the marks stay on the user's results, an archiver would copy them into its output, and many NFS mounts have none |
| **Notice that the directory is a copy** | A file in it holds its own inode number and time of birth. It needs no witness and no clock, and an original is never refused |

We had been asking whether the directory was old, which nothing inside it can tell. Whether it is a *copy* can be told from inside, and
every backup is one. The price is that a copy which is up to date needs `--trust-copy`, but somebody has just made it by hand, and can say so.
The seal is made anew every 2 s, because `rsync` would leave an unchanged one in place while it made everything else old.

A file system that is rolled back to a snapshot keeps its inodes, so for that the witnesses and their three gaps remain. It does harm only if the
job's files are on another file system. The simulator does not model old directories.

## Could any of the checks go?

A design review counted six mechanisms, and we hoped that the stricter rule for a job's inputs had made some needless. It had not: that
rule looks at what the job read, and these at what a forgotten run wrote. We switched each check off in turn at `26008864`, and ran four tests
of `cli/resume.rs` and three cases, once each. With none switched off, all seven pass.

| Switched off | What failed |
|---|---|
| The stores' revision | `a_directory_from_an_old_disk_is_not_gone_on_from` |
| The user's state directory | `nor_is_one_that_holds_the_stores_too` |
| The one in `/var/tmp` | `rolled-back-file-system-leaves-new-names`: status 0, with 200 lines for 100 |
| The extended attribute | `rollback-is-unnoticed-on-another-machine`: the same |
| The undo log's stamp | `nor_is_an_old_or_missing_undo_log_beside_a_record_in_etcd` |
| The seal | `a_copy_of_the_directory_is_gone_on_from_only_on_the_users_word` |
| The halt at a file from between two launchers | `rolled-back-file-system-repeats-lines`: status 0, with 200 lines for 100 |

Each has a test that no other check satisfies, so all stay. We did not look into whether the four tests of `resume.rs` then give a wrong
answer or only another refusal. The checks are three rules, which the head of `crates/launcher/src/witness/mod.rs` states.
