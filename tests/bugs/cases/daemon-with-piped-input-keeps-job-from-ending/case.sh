# Class: hang
# Promise: as on Linux, where a program's end does not wait for its children
# Shows: the job's standard input is a pipe that stays open, as under `ssh`, and a program that it leaves behind has inherited that. The job waited for
#   as long as that program lived. What the program reads after its parent's end must still arrive, and what it does not read must stay in the pipe.
# Seen: at bf8a7ac.
# Limit: 90
build job
{ seq 100000; within 60 test -e "$dir/status"; } | {
  timeout 40 "$ts" run -n 2 -- "$dir/job" "sleep 1; head -c 300000 >$dir/middle; exec sleep 100" >"$dir/start"; echo $? >"$dir/status"
  cat >"$dir/end"
}
[ "$(cat "$dir/status")" = 3 ] || bug "status $(cat "$dir/status")"
[ "$(stat -c %s "$dir/middle")" = 300000 ] || bug "the daemon's input was cut short"
cat "$dir/start" "$dir/middle" "$dir/end" | cmp - <(seq 100000) || bug "input was lost or repeated"
holds "the job ended, and each byte was read once"
