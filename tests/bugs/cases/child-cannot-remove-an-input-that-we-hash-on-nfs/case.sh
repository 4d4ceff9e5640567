# Class: lost-job
# Needs: plain use
# Promise: `as-linux`: an unmodified program gives its native answer.
# Happens: on NFS, a program reads the head of a large staged input, closes it, and runs `rm -r` on its directory. Natively that works. Here `rm` fails with "Directory not empty",
#   and so does the program. The kernel's real NFS 4.2 (Linux 6.1) gave the same in 2 of 2 runs. A small input, or one that the program had read through, did not show it.
# Cause: the hasher has the file open (crates/rollback/src/tracker/hasher.rs, `open_piece`), so NFS only hides it. The program's own `unlink` waits for that
#   (tracker/renaming.rs:117), but a child's does not (crates/origin/src/files/observed.rs:126). Read, and the control confirms it.
# Fix: do for a traced child's unlink or rename what `will_unlink` does, and begin no more pieces of that file.
# Control: the program removes the file and the directory itself.
# Repeats: 6 of 6 runs; the control holds in 3 of 3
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
stage() { mkdir staged && truncate -s 4G staged/reads; }
removal='system("rm -r staged") == 0 or die'
[ -z "${CONTROL:-}" ] || removal='unlink "staged/reads"; select undef, undef, undef, 0.3; rmdir "staged" or die'
tool='open my $f, "<", "staged/reads" or die; sysread $f, my $head, 100; close $f; select undef, undef, undef, 0.3; '$removal
stage && perl -e "$tool" && stage || unsure "it fails natively"
"$ts" run --nodes 2 --cores-per-node 1 --job-dir "$dir/job" -- perl -e "$tool" 2>"$dir/said" &
ends 100 $! || unsure "the job did not end"
[ $status = 0 ] || bug "status $status: $(grep -v warning: "$dir/said" | head -n 1)"
holds "the directory was removed"
