# Class: lost-job
# Promise: `default-standby`: a node takes over if it shares the job's directory, the working directory and the output.
# Happens: the working directory is on a shared file system that names no server, and has no extended attributes. The launching machine loses power, and every node declines.
#   The first node has a file system of its own in that place, so it must still decline.
# Cause: only an extended attribute could show that such a file system is shared.
# Limit: 300
needs_root; needs unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
mkdir "$dir/work" && mount -t ramfs shared "$dir/work" || unsure "cannot mount"
. "$lib/common/machines.sh"; here=$lib/common build script; standing 3
cd "$dir/work"
on 0 sh -c 'mount -t ramfs own "$0" && touch "$0/out" "$0/go" && echo c >"$0/list"' "$dir/work" || unsure "cannot mount"
on 9 sh -c 'exec "$@" >out' sh "$ts" run "${where[@]}" --job-dir "$job_dir" -- "$dir/script" "append list b" "await go" "append list a" "sh sort list" 2>"$dir/err" & disown
within 60 grep -q tick "$dir/err" && checkpoint || unsure "no checkpoint: $(cat "$dir/err")"
! grep "no node will be able" "$dir/err" || bug "the job has no standby"
power_off 9
touch go
within 200 is_in_state finished || bug "no node finished the job: $(tail -n 1 "$job_dir/standby.log")"
cat "$job_dir/standby.log"
[ "$(note "s['exit_status']") $(xargs <out)" = "0 a b" ] || bug "the output is '$(xargs <out)'"
grep -q "cannot take the job over: nothing shows" "$job_dir/standby.log" || bug "the first node did not decline"
holds "a node that shares the files finished the job"
