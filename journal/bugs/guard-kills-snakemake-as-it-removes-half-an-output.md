# `guard-kills-snakemake-as-it-removes-half-an-output`

**Found by** a model that tested the clients and wrote none of them.

**Showed.** In a batch job, a rule of Snakemake 9 has a directory() output, and its run reads a file in there. The run stops, and Snakemake begins to remove the directory. The guard kills it half way. The next submission says "Nothing to be done" and gives 0, with no contigs. With real `--binary 'megahit_core*' -- megahit -o {output}` it also gave 0 without final.contigs.fa, in 2 of 2 runs.

**Cause.** crates/hosts/src/guard/steps.rs:36 takes the clean-up for the removal of an input, and watch.rs kills the engine: its message confirms that. That Snakemake 9 has by then dropped its "incomplete" mark is inferred. Debian's Snakemake 7 runs the rule again.

**Fix.** An input may be removed if the very command that has ended with the run had made it, since its retry makes it again.

**Cost.** A file server whose clock is behind can still make such a file seem older.

**Test.** `tests/bugs/cases/guard-kills-snakemake-as-it-removes-half-an-output`.
