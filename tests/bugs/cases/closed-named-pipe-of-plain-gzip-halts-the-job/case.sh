# Class: lost-job
# Needs: plain use
# Promise: `as-linux`, `child-input`: a command that only writes to the program is let finish, and checkpoints go on.
# Happens: In a job with no directory, the program makes a named pipe, starts `gzip -dc FILE > PIPE &`, opens the pipe, reads only its first lines, and
#   closes it after a checkpoint. `gzip` changes nothing. Natively, and here before, the status is 0. Now the job halts.
# Cause: crates/origin/src/files/observed.rs:35 traces a command only if the program has a pipe open already, and a named one is opened after
#   its writer starts. So feeds/ahead.rs:100 loses sight of it, and any early close halts. Only read; the control fits.
# Fix: Trace commands too once the job has made a named pipe, or do not feed a writer that is not traced.
# Control: The untraced writer: the job has a directory.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3. The build before these fixes holds in 3 of 3.
build job
seq 500000 | gzip >reads.gz
native=$("$dir/job") || unsure "it fails natively"
said=$(timeout -s KILL 60 "$ts" run --nodes 2 --checkpoint-every 1s ${CONTROL:+--job-dir "$dir/kept"} -- "$dir/job" 2>&1)
status=$?
[[ $status != 125 || $said != *SIGPIPE* ]] || bug "halted: $said"
[ $status = 0 ] || unsure "status $status: $said"
[[ $said = *"$native"* ]] || bug "$said; natively $native"
holds "$native"
