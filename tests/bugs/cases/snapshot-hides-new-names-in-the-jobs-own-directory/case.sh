# Class: wrong-answer
# Promise: the brief, promise 5: state from before and after a crash never mixes.
# Happens: A job makes a directory on another file system, and numbers its parts by counting those there. Its own directory and its witnesses go back to a snapshot. It counts the forgotten run's part, and ends with status 0.
# Cause: Only the working directory was searched for a forgotten run's names.
needs_root; needs unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
mkdir ../disk; mount -t tmpfs own /var/tmp && mount -t tmpfs own ../disk || unsure "cannot mount a tmpfs"
export XDG_STATE_HOME=$dir/state
begin 'mkdir ../disk/parts' 'meet one' 'count ../disk/parts' 'write ../disk/parts/0 x' 'meet two' print
at one; stop; mkdir ../snapshot; cp -a ../job ../state ../snapshot
pass one; resume; at two; stop
rm -r ../job ../state; mv ../snapshot/* ..; forget_landmarks
pass two; resume; finish
[ "$(cat "$dir/out")" = 0 ] || bug "status 0, and it counted the forgotten run's part"
holds "it counted none"
