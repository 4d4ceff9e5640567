# Class: lost-job
# Needs: plain use
# Promise: `as-linux`, `child-input`: a program gives its native answer, and a command that is let finish early costs it nothing.
# Happens: The program reads the first line of `gzip -dc FILE; rm FILE`, works past a checkpoint, and calls `pclose`. Natively only `gzip` gets
#   SIGPIPE: the shell goes on, removes the file, and gives 0. So it was here before. Now the job halts, with no failure at all.
# Cause: crates/origin/src/files/feeds/ahead.rs:79 halts for any act of a command whose feed was abandoned, though Linux would have let that
#   process act. Only read; the message and the control fit.
# Fix: Hold the writer at its exit instead, and give it its SIGPIPE when the pipe is abandoned. The rest of the command then does what it does on Linux.
# Control: The checkpoint that falls due while the pipe is open.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3. The build before these fixes holds in 3 of 3.
build job
every=1s
[ -z "${CONTROL:-}" ] || every=1h
seq 500000 | gzip >reads.gz
native=$("$dir/job") || unsure "it fails natively"
seq 500000 | gzip >reads.gz
said=$(timeout -s KILL 60 "$ts" run --nodes 2 --checkpoint-every $every -- "$dir/job" 2>&1)
status=$?
[[ $status != 125 || $said != *SIGPIPE* ]] || bug "halted: $said"
[ $status = 0 ] || unsure "status $status: $said"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
