# Class: lost job
# Promise: docs/promises.md, promise 5: "Committed means stored on two machines."
# Shows: the site's cleaner of /var/tmp deletes each mirror's oldest file under a running job. A later checkpoint is committed, and then the job's directory is lost. The job must go on from that checkpoint.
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
rm -rf {/var,}/tmp/tessellate-$UID-$me@*/identity
! declare -F meanwhile >/dev/null || meanwhile
checkpoint || unsure "no second checkpoint"
kill -TERM $job; ends 30 $job && [ $status = 143 ] || unsure "it did not stop"
confirmed=$(cat out)
rm -r "$dir/job"
touch "$dir"/steps/{2,3}
"$ts" resume "$dir/job" --from-copies --keep-new-files "${nodes[@]}" >/dev/null || bug "it did not go on from the mirrors"
[ "$(head -n 1 out)" = "$confirmed" ] && [ "$(wc -l <out)" = 3 ] || bug "the output is wrong"
holds "it went on from the mirrors"
