# Runs of a `--binary` with the same arguments shared one job

**Showed.** A script ran a binary with `K=21` and with `K=31`. After a stop in the second run, the first went on from that checkpoint, and got the wrong result. Two such runs at once failed.

**Cause.** A job's identity left out the environment, and where the output goes.

**Fix.** `tessellate/src/places.rs` knows a run by the variables that the script set for it and the files that it opened for it, and counts the runs that are alike in those too. Counting all runs would not do, since a script that is given again may skip finished steps.

**Test.** `tests/bugs/cases/binary-runs-share-one-job`.

**Cost.** A run for which the script makes up a new variable or output name each time starts afresh, with the usual warning, as one with a new argument does.
