# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a killed node never costs a right answer. `files`: names return to the checkpoint. `together`: nothing from before and after a crash mixes.
# Happens: on NFS, a program makes some bins, appends to them, and at its end runs `sort bins/* >result`. No other process touches them. One worker is killed after a checkpoint.
#   The rollback leaves each bin's old content beside it, as tessellate-set-aside-*-old, and the command takes those too. The status is 0, and the result has 100 lines for 60.
#   The kernel's real NFS 4.2 (Linux 6.1) gave the same in 2 of 2 runs. A script's next step would meet those files too.
# Cause: crates/rollback/src/restore/shorten.rs:63. NFS gives no lease, so every appended file counts as in use, and sharers.rs:195 links the old inode into the same directory.
#   Only the program's own listings hide that name (crates/origin/src/files/listing.rs:127). Confirmed by the files and the warnings.
# Fix: keep what is set aside out of the program's directories, as in the job's directory or at the least under a name with a dot. Every user of `Scratch::aside` has this.
# Control: no worker is killed.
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
build no-leases
cat >"$dir/tool" <<'END'
sub add { for (@_) { open my $bin, ">>", "bins/" . $_ % 2 or die; print $bin "$_\n"; close $bin or die } }
sub gate { print STDERR "at $_[0]\n"; select undef, undef, undef, 0.02 until -e "$ARGV[0]/$_[0]" }
mkdir "bins"; add 1..20; gate "one"; add 21..40; gate "two"; add 41..60;
system("sort -n bins/* >result") == 0 or die;
END
"$dir/no-leases" "$ts" run --nodes 3 --cores-per-node 1 --job-dir "$dir/job" -- perl "$dir/tool" "$dir" 2>"$dir/said" & job=$!
within 30 grep -q 'at one' "$dir/said" && within 30 checkpoint && touch "$dir/one" && within 30 grep -q 'at two' "$dir/said" || unsure "the job did not run"
[ -n "${CONTROL:-}" ] || { kill -9 "$(worker 1)" && within 60 grep -q 'lost node' "$dir/said"; } || unsure "no node was lost"
touch "$dir/two"
ends 100 $job || unsure "the job did not end"
cat "$dir/said"; ls -A bins
[ $status = 0 ] || bug "status $status"
cmp -s result <(seq 60) || bug "status 0, and the result has $(wc -l <result) lines where it should have 60"
holds "all 60 lines, once each"
