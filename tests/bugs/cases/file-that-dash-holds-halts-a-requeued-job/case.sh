# Class: lost-job
# Needs: plain use
# Promise: `requeued`: if the script's node is lost, the others requeue the job, and it goes on.
# Happens: In a real Slurm, a recipe of `make` has `RUN >draft`, which dash opens itself. The script's node is lost. The requeued run halts.
# Cause: restore/given.rs: a file that the parent has open must keep its inode, and the earlier launcher may still write to that.
# Control: The recipe has `exec`, as in engines-outlast-a-night.
# Limit: 600
. "$lib/common/ordeal.sh"; needs dash
printf 'SHELL = dash\nout:\n\t%s tessellate run -- skesa >draft\n\tmv draft out\n' "${CONTROL:+exec}" >Makefile
ordeal_of 'exec make'
holds "it went on every time, and gave the whole output"
