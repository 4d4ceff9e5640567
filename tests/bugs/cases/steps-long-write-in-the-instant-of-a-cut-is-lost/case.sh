# Class: lost-data
# Needs: a rare fault or timing
# Promise: beside-others: what others add to a file survives a rollback or is set aside.
# Happens: As `step-loses-a-line-just-after-the-quiet-look`, but the step writes 100 KiB first. The job halts, and says that not all could be kept.
# Control: The step writes just before the kill.
needs_root; needs unshare strace
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
mkdir ../disk; mount -t tmpfs none ../disk || unsure "needs a tmpfs"
mkfifo "$dir/cue"
{
  "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- bash -c 'echo one; until [ -e ../go ]; do :; done; echo two; until [ -e ../end ]; do :; done' 2>"$dir/err" & job=$!
  { read -r <"$dir/cue"; printf "%0102400d\nanother\n" 0; sleep 100; } &
} >../disk/out
within 30 grep -q one ../disk/out && checkpoint || unsure "no checkpoint"
touch ../go; within 30 grep -q two ../disk/out || unsure "the job did not write"
strace -f -p $job -o "$dir/calls" -P "$dir/disk/out" -e trace=ftruncate -e inject=ftruncate:delay_enter=3s:when=1 2>"$dir/strace" &
within 30 grep -q attached "$dir/strace" || unsure "needs the right to trace"
speak() { echo >"$dir/cue"; within 10 grep -q another ../disk/out || unsure "the step did not write"; }
[ -z "${CONTROL:-}" ] || speak
kill -9 "$(worker 1)"
within 30 grep -q ftruncate "$dir/calls" || gone $job || unsure "the file was not cut"
[ -n "${CONTROL:-}" ] || speak
touch ../end; ends 40 $job || unsure "the job did not end"
cat "$dir/err"
grep -qs another ../disk/* ../job/tessellate-set-aside-* || bug "status $status, and the step's line is nowhere"
holds "the step's line is kept"
