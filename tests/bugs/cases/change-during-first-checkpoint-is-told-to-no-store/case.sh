# Class: wrong answer
# Promise: docs/promises.md, `RightAnswer`. The old content is gone for good, so a halt is right.
# Shows: lost-log-and-home-lose-what-job-first-changed, when the job changes the older file while its first checkpoint is being saved.
needs strace
here=$here/../lost-log-and-home-lose-what-job-first-changed; . "$here/steps.sh"
mkdir ../elsewhere; echo old >../elsewhere/file
# The checkpoint stands still at its first file for as long as the tracer lives.
strace -D -f -b execve -o "$dir/trace" -P "$PWD/ballast" -e trace=pread64 -e inject=pread64:delay_enter=100s \
  "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- \
  "$dir/steps" 'append ballast x' 'say one' 'await ../go' 'append ../elsewhere/file new' 'say two' 'await ../end' >/dev/null 2> >(cat >"$dir/err") & job=$!
said one
tracer=$(awk '/^TracerPid/ { print $2 }' /proc/$job/status)
[ "$tracer" -gt 0 ] || unsure "it is not traced"
checkpoint & asker=$!
within 30 grep -q pread64 "$dir/trace" || unsure "the checkpoint did not begin"
touch ../go; said two
kill -KILL "$tracer"; wait $asker || unsure "no checkpoint"
kill_launcher; rm -rf "$dir"/job/undo-* "$XDG_STATE_HOME"/tessellate
resume
[ "$status $(xargs <../elsewhere/file)" = "125 old new" ] || bug "status $status, and the file has" $(cat ../elsewhere/file)
grep -q 'the undo log is gone' "$dir/resumed" || unsure "it halted for another reason"
holds "it halted"
