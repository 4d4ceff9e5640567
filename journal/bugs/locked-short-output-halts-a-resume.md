# `locked-short-output-halts-a-resume`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The job lists its working directory, and holds `flock` on its own output, which is still a short text. It is stopped cleanly. An unrelated file appears in the directory. `resume` should go on, and did before 8f31c0c5. It halts: "the job had out locked at its checkpoint". With SCRIPT=1 nobody else makes a file. The job's script writes the first line of another of its outputs again, and the same command halts.

**Cause.** crates/origin/src/files/saved/locks.rs:98 now lists every lost lock, also those of files that the job writes, and a new launcher has lost them all. crates/rollback/src/restore/turns.rs:81 (`is_guard`) takes any text of up to 64 KiB for a guard. Read; the message confirms it.

**Fix.** Where it is doubtful that something is a lock (a name that the job removed, or a text that it wrote), only a name that has gone from a listed directory counts, and no new one. The same command also passes over outputs that its script may have written anew.

**Test.** `tests/bugs/cases/locked-short-output-halts-a-resume`.
