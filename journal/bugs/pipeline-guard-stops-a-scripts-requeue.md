# A pipeline's guard kept a script from requeueing its job

The guard cancelled the job before the script could see 143. A shell that names `pipefail` or `PIPESTATUS` now goes on. The guard holds the batch script at its exit,
and cancels the job only if that is with 0 (`hosts/src/slurm/script.rs`). See [the journal](../reviews/same-command-and-outside.md).

**Since 0.4.0** [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The scripts of this case that act on the status give it.
