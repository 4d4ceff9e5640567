# Class: wrong answer
# Promise: docs/launching.md: "It had read from a pipe. | It is refused, since nothing shows that the new pipe carries the same data."
# Shows: `zcat reads.gz | tessellate run -- prog >out`, where `zcat` fails at once. The job is stopped, the file is put right, and the command is run again.
#   It went on with the empty input, and exited 0.
# Seen: 3 of 3. Control: with another empty pipe, as `srun` and cron give, it goes on (checked last, below).
# Limit: 90
build count
command=("$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/count" go)
"${command[@]}" < <(:) >out 2>"$dir/err" & launcher=$!
within 30 grep -q waiting "$dir/err" && checkpoint || unsure "no checkpoint"
kill $launcher; wait $launcher
touch go
{ sleep .5; seq 9; } | timeout 30 "${command[@]}" >out
status=$?
[ "$status:$(cat out)" = "0:9 lines" ] && holds "it read the new pipe"
[ $status = 0 ] && bug "status 0 and '$(cat out)', where the pipe had 9"
[ $status = 125 ] || unsure "status $status"
: | timeout 30 "${command[@]}" >out && [ "$(cat out)" = "0 lines" ] || bug "it does not go on with an empty pipe either"
holds "it was refused"
