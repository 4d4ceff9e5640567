# Class: wrong answer
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: The job has finished, but its caller missed that and deletes the output. `resume` should halt. It exits 0 if only a child wrote the file, or if the job took no checkpoints.
#   So it does if the middle of a file has been overwritten.
# Seen: 3 of 3. Control: a file that the program wrote is missed, as `launcher-lost-at-the-end-exits-0-without-output` shows.
# Limit: 90
build writer
failures=
# try WAY DAMAGE OPTION...
try() {
  "$ts" run "${@:3}" --job-dir "$dir/$1" -- "$dir/writer" "$1" && [ -s out ] || unsure "the job failed"
  eval "$2"
  timeout 20 "$ts" resume "$dir/$1" && failures+=" $1"
}
try child 'rm out' --nodes 2
try unchecked 'rm out' --nodes 1
try middle 'echo other | dd of=out bs=1 seek=50000 conv=notrunc' --nodes 2
[ -z "$failures" ] || bug "status 0 over output that is gone or changed:$failures"
holds "each resume halted"
