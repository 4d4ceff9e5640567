# Class: lost-job
# Needs: plain use
# Promise: `as-linux`. `child-files`: only a failed write halts the job. `exit-status`.
# Happens: on NFS, a program writes its first file in a scratch directory, runs a command, and removes that directory. Nothing fails. The job halts at its end, or at its next
#   checkpoint: "a write to the file system of DIR has failed ...: Stale file handle". So it does if the command removes it. Such a program can never finish there.
#   The kernel's real NFS 4.2 (Linux 6.1) gave the same in 3 of 3 runs: at the end, at a checkpoint, and after `rm -r`.
# Cause: crates/rollback/src/output/mod.rs:272. The listener for a device is the first directory that the job used there. After the sync it is asked for its device number,
#   which NFS refuses once it is removed, and that error is taken for a lost write. Read, and the message fits only that line and the sync itself.
# Fix: use the device number that the map has already, and ignore ESTALE of the listener itself. Or listen at the mount's root.
# Control: the directory is not removed.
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
tool='mkdir "scratch"; open my $f, ">", "scratch/part"; print $f "b\na\n"; close $f or die; system("sort scratch/part >result") == 0 or die; unlink "scratch/part";'
[ -n "${CONTROL:-}" ] || tool+=' rmdir "scratch" or die'
perl -e "$tool" && rm -rf result scratch || unsure "it fails natively"
"$ts" run --nodes 2 --cores-per-node 1 --job-dir "$dir/job" -- perl -e "$tool" 2>"$dir/said" &
ends 100 $! || unsure "the job did not end"
[ $status = 0 ] || bug "status $status: $(tail -n 1 "$dir/said" | tail -c 120)"
[ "$(xargs <result)" = "a b" ] || bug "a wrong result"
holds "status 0"
