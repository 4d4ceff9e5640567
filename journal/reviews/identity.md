# Review of the fixes to a job's identity

**Tried, and held.** An input that is opened for update, renamed by the job, linked, given another mode, or moved behind a link. A program behind a link that is pointed
elsewhere. A correction just after a child has ended. A child that unpacks its input in place. `--stats` and `--report` in a listed directory. `remove` of a running job
through a link, a copy and a tree of hard links, and of a folder that only looks like a job's. A refused `run` and two refused `resume`s on a job that had been moved.
The fixes that involve etcd, sssd, a full disk or a store from a backup were read, and their cases run, but no variants were tried.

**Broke, and fixed.** Three refusals that the fixes had brought to ordinary jobs: `childs-old-output-stops-rerun`, `log-among-inputs-stops-rerun` and
`staged-file-is-taken-for-a-forgotten-run`. Three wrong answers that they had missed: `piped-loop-over-a-variable-shares-one-job`, `rerun-ignores-change-while-child-reads` and
`rerun-ignores-other-files-for-a-pattern`. One old hang: `binary-run-waits-for-the-shells-tee`.

**Broke, and open.** `rerun-ignores-file-that-was-not-there`, `rerun-ignores-edit-that-keeps-size-and-time` and `childs-edit-of-an-input-stops-resume`.

**Refusals that stay.** An input that is only touched before the first checkpoint has no hash yet, so it counts as changed. Another job's results in a listed directory count as
new inputs. `tessellate resume` goes on after both.

**Changed tests.** `only_the_owner_can_read_anything` counts one more file, the store's seal, and checks its mode too. `another_builds_job_is_resumed_unless_its_format_differs`
and `run-forgets-job-whose-record-is-in-etcd` have only gained checks.

## The fixes that came of this review

**Broke, and fixed.** Four more wrong answers: `piped-loop-over-an-unset-variable-shares-one-job`, `rerun-ignores-other-files-for-a-range`, and two that the excuses for
logs and for children's outputs had let in, `rerun-takes-new-input-for-a-log` and `rerun-takes-childs-input-for-its-output`.

**Held.** `tessellate resume` goes on after the refusals for a variable and for a file that has gone. `--binary` waits, and has the right status, if the script becomes the program,
is the program, or leaves it in the background. The fix for staged files was read, and its case run.

## The last fixes

**Broke, and open.** Each of those four fixes has a sibling that still gives the old answer, as 13fc655 does: `piped-loop-over-a-librarys-variable-shares-one-job`, `rerun-ignores-files-below-a-wildcard`,
`rerun-takes-input-beside-another-for-a-log` and `rerun-takes-quoted-sign-for-a-redirection`. No fix has been tried.

## Following children

**Held**, against native runs: pipelines, `make -j`, Python's `subprocess` and `multiprocessing`, job control, deaths by ten signals, `execve` from a thread, `su`, `strace`, `gdb`, ASan, and hundreds of short children.
Resubmissions and requeues went on after `make`, `git`, temporary files and inputs that were staged again.

**Broke, and fixed.** `child-that-is-let-go-keeps-signals-blocked`.

**Broke, and open.** `pythons-second-listing-stops-rerun`.

**Differences that stay.** `/proc` shows a stopped child as `t`, and shows its ignored signals as blocked while it reads. A child that makes only tiny calls, as `dd bs=1` does, took 80 times as long on a loaded machine.
A file of which a child only took the size, or that it renamed before it read it, is no input, as before.

**Tests that failed now and then.** `large-piped-input-has-no-checkpoint` asked for its second checkpoint before the killed node was missed. On one core it did so in most runs, and in none since it waits for the recovery.
Three tests of an old directory slept 5 s so that the witnesses would hear of a newer one. They now wait for three reports to begin, and expect the same messages.

**Changed cases.** `rerun-ignores-edit-that-keeps-size-and-time` has only gained a check. `rolled-back-file-system-leaves-new-names` has gained only a private `/var/tmp`, and its variant for another machine is open.
`rolled-back-file-system-repeats-lines` deletes the new witness, so it still tests the old defence.

## Variants, and Slurm as it is used

**Broke, and fixed.** Wrong answers: `submissions-with-other-variables-share-one-job`, `unnamed-inputs-share-one-job`, `rerun-mistakes-pythons-files`, `rerun-ignores-what-was-only-looked-at`,
`rerun-ignores-new-version-of-a-used-up-input`, `rerun-ignores-a-named-pipe` and `requeue-empties-the-output-in-slurms-log`. Lost data: `restore-deletes-the-new-version-of-a-linked-input`.
Refusals: `walk-into-the-jobs-directory-stops-rerun` and `finished-job-with-many-outputs-loses-its-status`.

**Held.** Requeues and resubmissions in a real Slurm, with one log or two. Reruns after `make`, `tar`, `gunzip`, `sed -i`, SQLite and Perl. Inputs by way of `/dev/stdin`, `/dev/fd`, `O_PATH` and a directory's descriptor.

**Seen, and not changed.** A here-document that the shell puts in a pipe is refused as any pipe is.

**No bug.** A takeover kills a paused launcher on its own machine if another process has the output open. That launcher could only have woken to halt, and otherwise the other's lines would be lost.

## A second look at those

**Broke, and fixed.** `new-login-stops-resubmission`, `rerun-ignores-a-directory-that-has-gone`, `resume-undoes-edit-to-standard-input` and `rerun-ignores-what-a-child-read-by-way-of-proc`.

**Broke, and open.** `rerun-ignores-a-new-hidden-name` and `resume-undoes-edit-to-input-given-for-update`.

**Held.** A requeue and a resubmission in a real Slurm, with another `TMPDIR`, date and job number. Outputs that the job looks at as they grow, temporary files, `du`, `find` and `ls -lR`.
The attribute on the working directory, with seven jobs there, on a read-only directory, with no room for attributes, and after `cp -a`, `mv` and `remove`.

**Refusals that stay.** A file that was only asked about, even by `access`, has grown and is not named like a log. A link that was only read, even by `ls -l`, leads elsewhere or has gone.
A variable with a name of two letters differs, since most binaries have those bytes somewhere. `tessellate resume` goes on after each.

**Weak spots.** A variable on the lists in `parameters.rs`, such as `LINES` or `JOB_ID`, is never taken for a parameter. Two stopped jobs in one directory share the attribute's name one time in 16, and then one has no such witness.
The program can see the attribute after a resume, and it stays if the job's directory is deleted by hand.

**Changed tests.** The three cases that remove the attribute check what they did before, and would otherwise no longer reach the older defences. The two that were open check the same, and what is left of each has its own open case.

## A third look

**Broke, and fixed.** `sweep-over-temp-shares-one-job` and `rerun-takes-a-checked-directory-for-pythons`.

**Open.** `growth-of-a-file-that-was-only-tested-stops-rerun`. It takes a program that asks about that very file. Python, Java, Perl, `id` and `ls -l` did not, in a home directory whose logs and caches grew.
A requeue is not held to it, and neither is a file outside the working directory that the command does not name.

**Held.** Listed directories that the job or a child moves or removes, before the checkpoint or after it, that are staged again, or that are behind a link. A named pipe behind a link, and the job's own.

## A fourth look

**Broke, and fixed.** [An import after a listing](../bugs/import-hides-a-scripts-listing.md), [`HOST` at a requeue](../bugs/requeue-is-refused-for-its-host.md), and [a preamble in Slurm's log](../bugs/preamble-hides-a-gap-in-slurms-log.md).

**Open.** `import-hides-a-listing-under-pythonpath` and `early-standby-gives-the-last-jobs-status`.

**Held.** A requeue whose `HOST` is the login's, the node's or a parameter, and whose `TEMP` is another directory. Slurm was imitated.

**By reading.** Under `--binary`, a script that itself exports a `HOST` by which Slurm does not know the node has its runs start afresh on another. The spare log's fix was only read, and its test run.

## Python's start

**Broke, and fixed.** [Python seemed to start twice](../bugs/python-seems-to-start-twice.md).

**Held,** as a child and as the program itself: with 3.6, 3.8, 3.10, 3.11 and 3.13, a script's own listing counted. With 3.8, 3.11 and 3.13, a new file beside the script did not.

**Broke, and fixed,** in that fix: after bash's `exec python3`, a new file beside the script had the same command refused. Virtual environments and Snakemake went on.

**Weak.** A Python that another starts by `os.execv` is not seen to start, so a new file on its path may have the same command refused. With 3.8, a new file beside the script and one on `PYTHONPATH` together have the same command refused. By reading, a thread or fork that itself asks for `pyvenv.cfg` passes for a Python that is starting.

## Files given with `<>`, and late standbys

Tried: descriptor 3 given by `>`, `>>` and `<>`, locked or not, written by the script, the job or a child, over two stops and a lost worker. Each ended as it did before the change.

Left as it is: a standby that starts in the instant after its job has ended halts with 125. The long fault campaign could meet that with an assembler, and would report it.

## Hidden names, `access` and listings under `PYTHONPATH`

**Held.** The same command goes on after a commit in git, after names like those of Nextflow, Snakemake and NFS have been made by hand, and after the job or a child has made or removed hidden names.
It is refused if a file has grown whose length was taken before or after an `access`, also through a link or by a child. A new file beside a Python script does not count with `-c`, `-m`, `#!` or a shell's `exec`.

**Open.** `rerun-ignores-a-hidden-name-like-a-tools`.
