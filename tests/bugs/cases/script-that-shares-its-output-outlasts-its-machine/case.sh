# Class: lost-job
# Needs: an ordinary fault
# Promise: `requeued`: if the script's node is lost, the others requeue the job, and it goes on. `output-file`: it ends up whole.
# Happens: In a real Slurm, a dash script has `{ echo 0; RUN; echo 61; } >draft`. The script's node is lost. The requeued run halts.
# Cause: As in file-that-dash-holds-halts-a-requeued-job. Here the script does write there again, so the job cannot just take a new file.
# Control: No script's node is lost.
# Limit: 600
. "$lib/common/ordeal.sh"; needs dash
keeps_first_node=${CONTROL:-}
ordeal_of "exec dash -c '{ echo 0; tessellate run -- skesa; echo 61; } >draft; [ \"\$(cat draft)\" = \"\$(seq 0 61)\" ] && seq 60 >out'"
holds "it went on every time, and the script's lines are in their places"
