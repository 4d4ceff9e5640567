# Class: hang
# Needs: plain use
# Promise: `as-linux`, and no collapse. The page of `waiting-threads-count-twice-against-the-limit` says that turns do "nothing below the limit".
# Happens: Under `ulimit -u 2048`, 950 threads each wait for requests on a pipe of their own, and the first thread asks one at a time. A thread of the launcher's for each of them fits
#   the limit, and release 0.4.0 answers as fast as under a higher one. Now the calls take turns, and the job answers some tens of requests a second, with idle cores.
# Cause: Turns begin at seven eighths of an estimate (crates/origin/src/pool.rs:138), and a call that is out of turn is not looked at until its turn comes, though it is ready. So each
#   hand-over to such a thread costs tens of milliseconds. The estimate also counts guests on other machines, takes `ulimit -i` for a limit on the launcher's threads, and holds for
#   root, whom Linux exempts. Read, and the control fits.
# Fix: Watch the descriptors of the calls that are out of turn with one epoll, and admit a ready one at once. Begin turns only when a thread cannot be started.
# Control: Both runs have a limit of 4,096.
# Repeats: 3 of 3 runs; the control holds in 3 of 3. Release 0.4.0 holds.
needs_root; needs setpriv prlimit; build asks
user=$((3200000 + RANDOM))
cp "$ts" "$dir/tessellate"; chmod 755 "$dir"; mkdir "$dir/home"; chown $user "$dir/home"; cd "$dir/home" || unsure "no home"
as_user=(setpriv "--reuid=$user" "--regid=$user" --clear-groups env HOME="$PWD" XDG_STATE_HOME="$PWD" TMPDIR="$PWD" prlimit)
[ "$(ulimit -Hn)" -ge 4096 ] || unsure "needs a limit of 4,096 descriptors"
asked() { timeout -s KILL 50 "${as_user[@]}" --nofile=4096 "--nproc=$1" "$dir/tessellate" run --nodes 1 --memory-per-node 1G -- "$dir/asks" 950 6; }
limit=2048; [ -z "${CONTROL:-}" ] || limit=4096
free=$(asked 4096) && near=$(asked $limit) || unsure "status $?"
[ $((near * 6)) -ge "$free" ] || bug "$near requests under a limit of $limit, and $free under 4096"
holds "$near requests under a limit of $limit, and $free under 4096"
