# Class: lost-job
# Promise: `from-copies`, `one-launcher`. A command checks whose state it is before it changes any.
# Happens: A colleague's job runs on shared standing nodes. A user whose own job left nothing there runs `resume --from-copies`.
#   That takes the colleague's job, since it is the only one, and fences it. The job halts, and its own directory is refused for good.
# Control: The command is not given.
# Found by: a model that read the code while it mended related bugs
needs python3
here=$lib/common build halves
start_daemons 2
nodes=(--hosts "$hosts" --key "$dir/key")
XDG_STATE_HOME=$dir/colleague "$ts" run "${nodes[@]}" --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/halves" out "$dir/gate" >/dev/null & job=$!
within 20 grep -q first out && checkpoint || unsure "no checkpoint"
[ -n "${CONTROL:-}" ] || timeout 40 "$ts" resume "$dir/new" --from-copies "${nodes[@]}" >/dev/null
checkpoint || bug "the colleague's job was fenced"
touch "$dir/gate"; ends 30 $job && [ $status = 0 ] || bug "the colleague's job did not finish"
holds "the colleague's job finished"
