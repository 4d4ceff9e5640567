# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: the program gives its native answer. Linux does not promise it, but parts a long write to a pipe only when that is full.
# Happens: A command that the job has started writes 11 KB of whole lines at a time to standard error. That is a pipe with room, to which another step writes
#   too. Natively no line is torn, and none was in release 0.4.0. Here about ten are, such as "read 20972 maps another step".
# Cause: `pass_on` (crates/streams/src/errors/relay.rs:77) gives each of the pipe's buffers a write of its own, and those end at any byte of a long write. It
#   used to cut at the ends of lines. Read, and the control confirms it.
# Fix: Pass all that was fetched on in one step, as `Ladle::pour` does, or cut a run of full buffers at the ends of lines.
# Control: Each write has under 4,096 bytes.
# Repeats: 3 of 3 runs; the control 0 of 2. Release 0.4.0 holds
build notes
lines=500; [ -z "${CONTROL:-}" ] || lines=100
# beside_a_step COMMAND...: sets $whole and $torn. The pipe is made so large that it never fills.
beside_a_step() {
  {
    python3 -c 'import os, time
while True: os.write(1, b"another step\n"); time.sleep(.0005)' & step=$!
    timeout 60 "$@" "$dir/notes" $lines 2>&1 >/dev/null; kill $step
  } | python3 -c 'import fcntl, os; fcntl.fcntl(0, 1031, 1 << 20); os.execlp("cat", "cat")' >../merged
  whole=$(grep -cxE 'read [0-9]+ maps at [0-9]+' ../merged) torn=$(grep -c '.another step' ../merged)
}
beside_a_step env; [ $whole = 150000 ] || unsure "lines are damaged natively"
beside_a_step "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1h --
[ $torn = 0 ] || bug "$torn lines are torn, such as: $(grep -m 1 '.another step' ../merged)"
[ $whole = 150000 ] || unsure "the reader got $whole lines"
holds "all lines are whole"
