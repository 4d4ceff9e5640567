# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`.
# Happens: A process has a job's output open to read. The launcher is lost, and one on another machine takes over. The file gets a new inode, so the reader
#   gets a part and a clean end, and the status is 0.
# Control: The new launcher is on the same machine.
. "$here/turns.sh"
begin 'open result w' 'put one' 'meet one' 'put two' close
save_at one; exec 5<result; kill_launcher
# So it looks to a successor on another machine.
[ -n "${CONTROL:-}" ] || for sign in "$dir"/job/undo-*/launcher-*; do mv "$sign" "${sign%/*}/launcher-elsewhere"; done
pass one; resume 5<&-; finish
[ "$(xargs <result)" = 'one two' ] || unsure "the file itself has $(xargs <result)"
[ "$(xargs <&5)" = 'one two' ] || bug "status 0, and the reader got only a part"
holds "the reader got all of it"
