# `hosts NAME...` names those that ${run[@]} uses, over a stand-in for ssh. `mirror NAME` is where one keeps its copies.
here=$here/../both-copies-in-one-directory build waiter
printf '#!/bin/sh\nwhile [ "${1#*@}" = "$1" ]; do shift; done\nshift; exec sh -c "$*"\n' >"$dir/ssh"
chmod +x "$dir/ssh"
me=${dir##*.}
trap 'rm -rf {/var,}/tmp/tessellate-$UID-$me@*' EXIT
hosts() { printf "$me@%s address=127.0.0.1 slots=1\n" "$@" >"$dir/hosts"; }
mirror() { ls -d {/var,}/tmp/"tessellate-$UID-$me@$1" 2>/dev/null; }
run=("$ts" run --ssh "$dir/ssh" --hostfile "$dir/hosts" --job-dir "$dir/job" --checkpoint-every 1000h)
