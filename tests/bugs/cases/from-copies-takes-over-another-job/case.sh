# Class: lost job
# Promise: docs/failures.md, "If the directory is gone too".
# Shows: `resume --from-copies` is run for a job of which the nodes have nothing. Their mirrors hold another job of the user's, which is running. That one must be left alone.
# Limit: 120
here=$here/../from-copies-trusts-a-rolled-back-disk build draw
printf '#!/bin/sh\nwhile [ "${1#*@}" = "$1" ]; do shift; done\nshift; exec sh -c "$*"\n' >"$dir/ssh"
chmod +x "$dir/ssh"; mkdir "$dir/steps"
me=${dir##*.}
trap 'rm -rf {/var,}/tmp/tessellate-$UID-$me@*' EXIT
printf "$me@%s address=127.0.0.1\n" a b >"$dir/hosts"
nodes=(--ssh "$dir/ssh" --hostfile "$dir/hosts")
"$ts" run "${nodes[@]}" --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/draw" "$dir/steps" >/dev/null & job=$!
touch "$dir/steps/1"
within 40 grep -q "step 1" out && within 30 checkpoint || unsure "no checkpoint"
"$ts" resume "$dir/lost" --from-copies "${nodes[@]}" >/dev/null & resume=$!
within 40 eval 'gone $resume || [ -e "$dir/lost/record" ]'
[ ! -e "$dir/lost/record" ] && ends 1 $resume && [ $status = 125 ] || bug "it took the running job over"
checkpoint || bug "the running job was fenced"
touch "$dir"/steps/{2,3}
ends 30 $job && [ $status = 0 ] || bug "the running job did not finish"
holds "it was refused, and the other job finished"
