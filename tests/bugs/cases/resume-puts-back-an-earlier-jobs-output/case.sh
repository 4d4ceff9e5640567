# Class: wrong answer
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: a nightly script has `run ... >out || resume DIR >out`. Tonight's `run` fails before it touches the directory. `resume` put last night's
#   output there, and gave 0. Nor should a job that has given its status leave its output in its directory.
night() { "$ts" run --nodes 2 --job-dir "$dir/job" -- "$@" >out || "$ts" resume "$dir/job" >out; }
echo monday >in
night cat in && cmp in out || unsure "the first job failed"
left=$(grep -rl monday "$dir/job")
night ./missing; status=$?
[ $status != 0 ] && [ ! -s out ] || bug "status $status, and the output is '$(cat out)'"
[ -z "$left" ] || bug "the output was still in $left"
holds "resume halted"
