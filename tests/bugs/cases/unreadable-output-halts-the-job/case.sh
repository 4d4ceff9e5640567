# Class: lost job
# Promise: docs/promises.md, Finishes; a halt says what to do
# Shows: standard output is a file that the job's user cannot read, as after `sudo -u USER tessellate run ... > FILE` with a strict umask.
#   The job halted at its first write, with only "Permission denied". It must go on through a recovery and a resume, and never into an emptied file.
#   So it halted if the file was in a directory that is closed to the user, such as root's home.
# Limit: 90
needs_root; needs setpriv
build job -o "$dir/program"
chmod 755 "$dir"; cp "$ts" "$dir/"; ts=$dir/$(basename "$ts")
as() { setpriv --reuid 61001 --regid 61001 --clear-groups env XDG_STATE_HOME="$dir/home/state" "$@"; }
install -d -m 700 -o 61001 "$dir/home"; cd "$dir/home"; umask 077
ask() { as "$ts" status job --json | python3 -c "import json,sys; s=json.load(sys.stdin); print($1)"; }
reach() { within 30 eval "gone \$job || test -e $1" && ! gone $job || bug "the job ended before step $1"; }
as "$ts" run --nodes 2 --checkpoint-every 1000h --job-dir job -- "$dir/program" >out & job=$!
reach wrote-1; as "$ts" checkpoint job || bug "there was no checkpoint"
touch go-1; reach wrote-2
kill -9 "$(ask "s['nodes'][0]['pids'][-1]")"
within 30 eval '[ "$(ask "s[\"recoveries\"]")" = 1 ]' || bug "there was no recovery"
within 20 as "$ts" checkpoint job
kill "$(pgrep -P $job)"; ends 30 $job && [ $status = 143 ] || unsure "it did not stop"
touch go-2 go-3
as timeout 30 "$ts" resume job >emptied; [ $? = 125 ] || bug "it went on into a file that lacks its first lines"
as timeout 30 "$ts" resume job >>out || bug "it was not resumed"
[ "$(xargs <out)" = "1 2 3" ] || bug "the output is:" $(cat out)

install -d -m 700 "$dir/closed"; install -m 644 /dev/null "$dir/closed/out"
as timeout 30 "$ts" run --nodes 2 -- /bin/echo line >"$dir/closed/out" && grep -q line "$dir/closed/out" || bug "a file in a closed directory will not do"
chown 61001 "$dir/closed/out"
as timeout 30 "$ts" run --nodes 2 -- /bin/echo own >"$dir/closed/out" && grep -q own "$dir/closed/out" || bug "the user's own file in a closed directory will not do"
as timeout 30 "$ts" run --nodes 2 -- /bin/sh -c 'echo third >&3' 3>"$dir/closed/out" 2>"$dir/said"
grep -q third "$dir/closed/out" || grep -q 'closed/out.*where you can reach it' "$dir/said" || bug "there is no remedy in: $(cat "$dir/said")"

install -m 622 /dev/null theirs
as timeout 30 "$ts" run --nodes 2 -- /bin/sh -c 'echo line >>theirs' 2>"$dir/said"
grep -q line theirs || grep -q 'have it made readable' "$dir/said" || bug "there is no remedy in: $(cat "$dir/said")"
holds "the output is whole"
