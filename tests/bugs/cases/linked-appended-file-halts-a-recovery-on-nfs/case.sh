# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`: a job survives any one failure. `files`.
# Happens: on NFS, a program appends to a file that has a second hard link, as after `cp -al`. No other process has it open, and there is no other launcher. One worker is killed.
#   The job halts: "its end cannot be taken off while others may be appending: it has other hard links ...; start afresh". The kernel's real NFS 4.2 (Linux 6.1) gave the same.
# Cause: crates/rollback/src/restore/shorten.rs:63. With no lease the file counts as in use, and `replace_file_in_use` cannot give a linked file a new inode. Confirmed by the message.
# Fix: where no new inode is possible, set the end aside and cut in place, as line 51 does for a file that the job was given.
# Control: the second link.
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
sub add { open my $out, ">>", "results" or die; print $out "$_\n" for @_; close $out or die }
sub gate { print STDERR "at $_[0]\n"; select undef, undef, undef, 0.02 until -e "$ARGV[0]/$_[0]" }
add 2..20; gate "one"; add 21..40; gate "two"; add 41..60;
END
echo 1 >results
[ -n "${CONTROL:-}" ] || ln results published
"$dir/no-leases" "$ts" run --nodes 3 --cores-per-node 1 --job-dir "$dir/job" -- perl "$dir/tool" "$dir" 2>"$dir/said" & job=$!
within 30 grep -q 'at one' "$dir/said" && within 30 checkpoint && touch "$dir/one" && within 30 grep -q 'at two' "$dir/said" || unsure "the job did not run"
kill -9 "$(worker 1)" && within 60 grep -q 'lost node' "$dir/said" || unsure "no node was lost"
touch "$dir/two"
ends 100 $job || unsure "the job did not end"
cat "$dir/said"
# A cut could lose another machine's line, so it takes the user's word.
if [ $status = 125 ] && grep -q 'has other hard links.*add --keep-new-files' "$dir/said"; then
  cmp -s results <(seq 40) || bug "the halt changed the file"
  "$dir/no-leases" "$ts" resume "$dir/job" --keep-new-files 2>"$dir/said"; status=$?
fi
[ $status = 0 ] || bug "status $status: $(tail -n 1 "$dir/said" | tail -c 130)"
cmp -s results <(seq 60) && { [ -n "${CONTROL:-}" ] || cmp -s "$dir/server/published" results; } || bug "status 0, and a wrong result"
holds "all 60 lines, once each"
