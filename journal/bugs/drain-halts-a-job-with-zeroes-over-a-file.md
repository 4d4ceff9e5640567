# `drain-halts-a-job-with-zeroes-over-a-file`

**Found by** a model that tested these fixes and wrote none of them.

**Showed.** A regression. A program clears a private mapping of a file of 300 MiB, on three nodes of 128 MiB. 0.2.0 refuses to drain one, and the job finishes. Now the drain is accepted, and halts the healthy job: "out of memory".

**Cause.** crates/checkpoint/src/index.rs:61 counts only stored pages, but crates/worker/src/checkpoint/load.rs (`to_install`) also loads zeroes over a file or in a child's snapshot. crates/launcher/src/epoch/rounds/take.rs:218 believes the count. Confirmed by the control.

**Fix.** Each part says how many of its pages are zeroes, and the launcher counts as many of those as the writable mappings of files and the children's snapshots could hold. Zeroes over a file that has since been made read-only are still not counted.

**Test.** `tests/bugs/cases/drain-halts-a-job-with-zeroes-over-a-file`.

**Cost.** A field in format 4. A job with both a sparse table and a large writable mapping may be asked for more memory than it needs.
