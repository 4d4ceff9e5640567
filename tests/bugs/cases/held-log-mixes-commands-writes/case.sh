# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: the program gives its native answer. docs/pipes.md: nothing comes into a write of any size to a file.
# Happens: A program starts four commands, which print batches of whole lines, with one write of 25 KB for each. Standard output is a file that is held.
#   Natively no line is damaged. Here the batches mix in the middle of lines, and about 1,000 results are lost or have other numbers, with no fault and status
#   0. So it is in a real Slurm's default log, with no option. Release 0.4.0 lost about 200.
# Cause: Only the program's own writes go straight to the spool. Commands all share one pipe (crates/streams/src/intake.rs:60), in which a write of over 4,096
#   bytes is parted whenever that is full. Read, and the control confirms it.
# Fix: Give each command a pipe of its own, or better a scratch file to append to, where the real output is a file or a terminal. A larger pipe would only make
#   it rarer.
# Control: The output is a file of the job's own, which is not held.
# Repeats: 3 of 3 runs; the control 0 of 2. Release 0.4.0 has it too
build batches
"$dir/batches" >>native && [ "$(grep -cxE 'read [a-d][0-9]+ maps at [0-9]+' native)" = 2000000 ] || unsure "lines are damaged natively"
option=--stdout-is-log; [ -z "${CONTROL:-}" ] || option=
timeout 60 "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1h $option -- "$dir/batches" >log || unsure "status $?"
export LC_ALL=C
lost=$(comm -23 <(sort native) <(sort log) | wc -l)
[ "$lost" = 0 ] || bug "status 0, and $lost results are lost; the log has: $(comm -13 <(sort native) <(sort log) | grep -m 1 '^read.*read')"
holds "the log has the native lines"
