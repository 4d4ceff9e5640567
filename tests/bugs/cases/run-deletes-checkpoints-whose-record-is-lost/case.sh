# Class: lost data
# Promise: docs/promises.md: "Only the program's own end or `tessellate remove` discards the checkpoints of a job"
# Shows: A stopped job's record is lost, and the rest of its directory is whole. The same command starts again on top of the old files, writes a line twice,
#   and deletes the checkpoint from which `resume --from-copies` could have gone on.
# Limit: 60
build halves
command=("$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/halves" out "$dir/gate")
"${command[@]}" & job=$!
within 20 grep -q first out || unsure "the job did not start"
kill -TERM $job; ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
rm -r "$dir/job/record"; touch "$dir/gate"
"${command[@]}" || "$ts" resume "$dir/job" --from-copies --nodes 2
status=$? got=$(tr '\n' ';' <out)
[ "$status:$got" = "0:first half;second half;" ] || bug "status $status, output '$got'"
holds "the job went on from its checkpoint"
