# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`, `child-input`, `no-known-wrong`: the program gets all of a command's output.
# Happens: The program reads to the end from `popen` of a shell that leaves its work in the background and exits. That prints one file, sorts
#   another by way of a scratch file, and prints that. A checkpoint falls due. Its `sort` is killed, with no warning of ours: the program
#   sees a clean end after half of the lines, `pclose` gives 0, and so does the job. Natively, and here before, it gets all.
# Cause: crates/origin/src/files/feeds/ahead.rs:60 takes a first process that is a zombie for one that was signalled, though it has exited by
#   itself and only waits for `pclose`. Then observed.rs:67 sends SIGKILL to the descendant that acts. Only read; the control fits.
# Fix: Never kill a process that Linux would have left alive. Even a real signal for the first process does not end its descendants.
# Control: The shell's early exit: it waits.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3. The build before these fixes holds in 3 of 3.
build job
seq 500000 | gzip >reads.gz
command="{ gzip -dc reads.gz; gzip -dc reads.gz | sort > sorted; cat sorted; rm sorted; } & ${CONTROL:+wait}"
native=$("$dir/job" "$command") || unsure "it fails natively"
said=$(timeout -s KILL 40 "$ts" run --nodes 2 --checkpoint-every 1s -- "$dir/job" "$command") || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said, and status 0; natively $native"
holds "$said"
