# Class: hang
# Needs: plain use
# Promise: `script-stops`: when one run stops, the script gets SIGTERM, and the status is that run's. `no-hang`.
# Happens: a `--binary` script has its jobs on NFS. One run finishes, and the next is stopped. That saves its checkpoint, but the command never ends, and only SIGKILL ends it.
#   So a batch script cannot requeue itself, and idles to its time limit. It was first seen with megahit in a real Slurm. The kernel's real NFS 4.2 (Linux 6.1) gave the same in 2 of 2 runs.
# Cause: on NFS a finished launcher executes `tessellate sweep` (crates/tessellate/src/venue.rs:135), from a thread that is not traced. So the wrapper hears of no end for that pid,
#   and keeps it among its launchers. crates/wrap/src/lib.rs:116 and `end_script_if_due` then wait for it for ever. Confirmed by strace of the wrapper.
# Fix: forget a launcher at its `Stop::Ending`, or sweep from the traced thread or a child. Until then a stop also signals whichever process has got that pid.
# Control: no earlier run.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
# Found by: a model that tested pipelines under Slurm and over ssh, and wrote none of the code
# Limit: 240
if [ $$ != 1 ]; then
  needs_root; needs unshare pkg-config perl; [ -c /dev/fuse ] && pkg-config fuse3 || unsure "needs FUSE and libfuse3-dev"
  exec unshare --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
read -ra fuse < <(pkg-config --cflags --libs fuse3)
here=$lib/common build netfs "${fuse[@]}"
mkdir "$dir/server" "$dir/net"
"$dir/netfs" "$dir/server" "$(realpath "$dir/net")" &
within 10 mountpoint "$dir/net" && cd "$dir/net" || unsure "cannot mount"
echo 'print STDERR "waiting\n"; sleep 200' >tool
first='perl -e 1'; [ -z "${CONTROL:-}" ] || first=:
"$ts" run --nodes 2 --cores-per-node 1 --job-dir jobs --binary perl -- bash -c "$first; perl tool >out; touch next" 2>"$dir/said" & job=$!
within 60 grep -q '^waiting' "$dir/said" || unsure "the job did not run"
kill -TERM $job
within 60 grep -q 'stopped at' "$dir/said" || unsure "the run did not stop"
ends 30 $job || bug "30 s after its run stopped, the command has not ended"
[ $status = 143 ] && [ ! -e next ] || bug "status $status, or the script went on"
holds "it stopped with 143"
