# Class: lost-job
# Needs: an ordinary fault
# Promise: `files`: names return to the checkpoint, and so do deleted open files. `finishes`: the loss of any one machine ends in a finished job.
# Happens: on NFS, a program has a deleted file open in its scratch directory. The launcher's machine is lost, so the server keeps that file's .nfs name for good.
#   The job goes on, closes the file, and cannot remove the directory, which its own listing shows as empty. The program fails.
#   The kernel's real NFS 4 (Linux 6.1) gave the same ENOTEMPTY after a takeover from a paused launcher on another mount.
# Cause: crates/origin/src/files/listing.rs:127 hides .nfs names, but crates/rollback/src/tracker/mod.rs:262 moves only set-aside names out of the way. No restore removes them.
#   Read, and the control confirms it.
# Fix: when a directory holds only hidden names, also move or delete the .nfs ones that the program does not have open. A restore's drafts are hidden and not moved either.
# Control: only the launcher is killed, and the client lives to remove the name.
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
"$dir/netfs" "$dir/server" "$(realpath "$dir/net")" & client=$!
within 10 mountpoint "$dir/net" && cd "$dir/net" || unsure "cannot mount"
cat >"$dir/tool" <<'END'
mkdir "scratch"; open my $f, "+>", "scratch/spill" or die; unlink "scratch/spill"; syswrite $f, "data";
print STDERR "waiting\n"; select undef, undef, undef, 0.02 until -e "$ARGV[0]/go";
sysseek $f, 0, 0; sysread $f, my $data, 4; close $f; $data eq "data" or exit 3;
sleep 1; rmdir "scratch" or die "rmdir: $!\n";
END
start() { "$ts" run --nodes 2 --cores-per-node 1 --job-dir "$dir/job" -- perl "$dir/tool" "$dir" 2>>"$dir/said" & job=$!; }
start
within 30 grep -q waiting "$dir/said" && within 30 checkpoint || unsure "the job did not run"
if [ -z "${CONTROL:-}" ]; then
  # The client dies with its machine, so the server keeps the hidden name, which is spelt here as NFS does.
  kill -9 $client $job; wait $client $job
  cd "$dir" && umount --lazy net && mv server/scratch/.fuse_hidden* server/scratch/.nfs0000000000a1b2c300000001 || unsure "no hidden name"
  "$dir/netfs" "$dir/server" "$(realpath "$dir/net")" &
  within 10 mountpoint "$dir/net" && cd "$dir/net" || unsure "cannot mount again"
else
  kill -9 $job; wait $job
fi
touch "$dir/go"; start
ends 100 $job || unsure "the job did not end"
cat "$dir/said"
grep -q 'going on from checkpoint' "$dir/said" && [ $status != 125 ] || unsure "the job did not go on"
[ $status = 0 ] || bug "status $status: $(grep '^rmdir' "$dir/said")"
holds "the program removed its directory"
