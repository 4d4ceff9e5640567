# Class: lost job
# Promise: docs/promises.md, promise 5: "Committed means stored on two machines."
# Shows: A job over ssh with default options loses its whole directory, then the stores in it, then every node with its disk. Each time it must go on from its last checkpoint.
#   The nodes that it has left must not pass their older checkpoint off as the last, and nothing may stay on the disks at the end.
# Limit: 150
here=$here/../from-copies-trusts-a-rolled-back-disk build draw
printf '#!/bin/sh\nwhile [ "${1#*@}" = "$1" ]; do shift; done\nshift; exec sh -c "$*"\n' >"$dir/ssh"
chmod +x "$dir/ssh"; mkdir "$dir/steps"
me=${dir##*.}
trap 'rm -rf {/var,}/tmp/tessellate-$UID-$me@*' EXIT
for set in a b; do printf "$me@$set%s address=127.0.0.1\n" 1 2 3 >"$dir/$set"; done
echo "$me@b4 address=127.0.0.1" >>"$dir/b"
on() { "$ts" "${@:2:1}" --ssh "$dir/ssh" --hostfile "$dir/$1" "${@:3}" >/dev/null & job=$!; }
runs() { [ "$(status "s['state'], s['launcher_pid']")" = "running $job" ]; }
goes_on() { within 40 eval 'runs || gone $job'; runs || bug "it did not go on after $1"; }
stop() { kill -TERM $job; ends 30 $job && [ $status = 143 ] || unsure "it did not stop"; }
step() { touch "$dir/steps/$1"; within 20 grep -q "step $1" out || unsure "no step $1"; stop; confirmed=$(cat out); }
refused() { ends 40 $job && [ $status = 125 ] || bug "$1"; rm -rf "$dir/new"; }

on a run --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/draw" "$dir/steps"
within 40 runs || unsure "it did not start"
step 1
rm -r "$dir/job"
XDG_STATE_HOME=$dir/none on a resume "$dir/new" --from-copies
refused "it went on with nothing to show that the job has not moved"
on a resume "$dir/job" --from-copies 2> >(cat >"$dir/said"); refused "it went on without its undo log"
within 10 grep -q 'undo log is gone.*--keep-new-files' "$dir/said" && [ "$(cat out)" = "$confirmed" ] || bug "it did not ask for the user's word"
on a resume "$dir/job" --keep-new-files; goes_on "the loss of its directory"; stop
rm -r "$dir"/job/node-*
on a resume "$dir/job"; goes_on "the loss of the stores in its directory"; stop
on b resume "$dir/job"; goes_on "a move to other nodes"
step 2
on a resume "$dir/new" --from-copies --job "$(status "s['job']")"
refused "its former nodes went back past a confirmed checkpoint"
rm -rf {/var,}/tmp/tessellate-$UID-$me@b*
on b resume "$dir/job"; goes_on "the loss of the nodes' disks"
touch "$dir/steps/3"
ends 30 $job && [ $status = 0 ] || bug "it did not finish"
[ "$(head -n 2 out)" = "$confirmed" ] && [ "$(wc -l <out)" = 3 ] || bug "the output is wrong"
left=$(find /tmp /var/tmp -maxdepth 3 -path "*/tessellate-$UID-$me@*/*/*-node*" 2>/dev/null)
[ -z "$left" ] || bug "the nodes still have $left"
holds "it went on from either copy"
