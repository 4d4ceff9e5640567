# Class: wrong answer
# Promise: docs/failures.md: "If a launcher is lost after the program's end, the next gives that status only if those files are still there and unchanged"
# Shows: As `finished-job-vouches-for-files-it-never-saw`, for output that a child has renamed, or wrote before a stop, or in a job without checkpoints.
# Control: before the damage, `resume` of a job with checkpoints gives 0.
# Limit: 120
build steps
cd "$dir"
failures=
# try JOB FILE
try() {
  [ $1 = unchecked ] || timeout 20 "$ts" resume $1 || bug "resume of $1 is refused, though nothing has changed"
  rm $2 || unsure "$1 left no output"
  timeout 20 "$ts" resume $1 && failures+=" $1"
}
touch go
"$ts" run --nodes 2 --job-dir renamed -- ./steps 'mkdir -p a/b && seq 9 >a/b/part && seq 9 >a/scratch && rm a/scratch && mv a/b/part a/b/out && mv a c' || unsure "the job failed"
try renamed c/b/out
"$ts" run --nodes 1 --job-dir unchecked -- ./steps 'seq 9 >out' || unsure "the job failed"
try unchecked out
rm go waiting
"$ts" run --nodes 2 --job-dir job -- ./steps 'seq 9 >early' &
within 30 test -e waiting && within 30 checkpoint || unsure "no checkpoint"
kill -9 $!; wait $!; touch go
timeout 60 "$ts" resume job || unsure "it did not go on"
try job early
[ -z "$failures" ] || bug "status 0 over output that is gone:$failures"
holds "each resume halted"
