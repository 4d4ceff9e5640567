# `guard-kills-snakemake-before-its-retry`

**Found by** a model that tested the clients and wrote none of them.

**Showed.** In a batch job, `snakemake --retries 1` has a rule with a directory() output, whose run reads a file in there. The run stops. The guard kills Snakemake as it removes the directory, so there is no retry.

**Cause.** As for guard-kills-snakemake-as-it-removes-half-an-output: crates/hosts/src/guard/steps.rs:36. The guard's message confirms it.

**Fix.** An input may be removed if the very command that has ended with the run had made it, since its retry makes it again.

**Cost.** A file server whose clock is behind can still make such a file seem older.

**Since 0.4.0** [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The scripts of this case that act on the status give it.

**Test.** `tests/bugs/cases/guard-kills-snakemake-before-its-retry`.
