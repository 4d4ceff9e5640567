# Class: wrong-answer
# Needs: plain use
# Promise: `script-ends`: a run that is refused never returns to its batch script, or to its recipe.
# Happens: A run is refused for a bad value of one of our options or variables (`--checkpoint-every 5minuts`). It gives 125, but has no guard yet.
#   The script goes on with the empty `>` file, and the job is COMPLETED 0:0. It is as likely when a stopped job's script is edited and submitted again. 0.3.0 does the same.
# Cause: crates/tessellate/src/main.rs parses before script::guard is called (run.rs:30). Only read.
# Fix: If the words begin with `run` or `resume`, start the guard for a usage error too, unless --script-checks-status is among them.
# Control: the refusal is for a host file that is missing, which comes after parsing.
# Repeats: 3 of 3 runs; the control 0 of 1
. "$lib/common/batch.sh"
options='--checkpoint-every 5minuts'; [ -z "${CONTROL:-}" ] || options='--hostfile missing'
qsub bash -c "tessellate run $options -- /usr/bin/seq 60 >out; wc -l <out >count"; finish
[ ! -e count ] || bug "the script went on with $(cat count) of 60 lines, and gave $status"
holds "the script was ended"
