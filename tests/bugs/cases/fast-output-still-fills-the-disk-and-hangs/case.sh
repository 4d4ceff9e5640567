# Class: hang
# Needs: plain use
# Promise: `no-hang`: the job goes on, halts, or says that it waits for nodes.
# Happens: A program writes 2 GB to a pipe as fast as it can, and the job's directory has 1 GB. The disk fills, no checkpoint fits, and the job neither goes on nor halts.
#   So it is at 50 MB a second with 200 MB. c5c29632 mends only a writer that the checkpoints can keep up with.
# Cause: streams/src/held.rs asks for a checkpoint at a sixteenth of the room, but lets the program write on meanwhile. Read, and the warnings fit.
# Fix: Have the program wait once its uncommitted bytes take an eighth of the room, in a way that a cut can interrupt. Halt if no checkpoint can make room.
# Control: The program writes 100 MB.
# Repeats: 2 of 2 runs; the control 0 of 1
needs unshare perl
[ -n "${is_apart:-}" ] || is_apart=1 exec unshare -rm bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
mkdir "$dir/small" && mount -t tmpfs -o size=1G none "$dir/small" || unsure "cannot make a file system"
tool='print "y\n" x 500000 for 1 .. ($ENV{CONTROL} ? 100 : 2000)'
TMPDIR=$dir/small "$ts" run --nodes 2 -- perl -e "$tool" 2>"$dir/err" > >(wc -c >out) & job=$!
ends 80 $job || bug "it has not ended, and the disk is $(df --output=pcent "$dir/small" | tail -n 1) full: $(tail -n 1 "$dir/err")"
holds "the job ended with $status"
