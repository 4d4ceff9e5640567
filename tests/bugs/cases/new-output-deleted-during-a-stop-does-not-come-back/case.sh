# Class: wrong-answer
# Needs: plain use
# Promise: `workflow`: an engine's retry goes on, and outputs that the engine deleted come back.
# Happens: As output-deleted-during-a-stop-does-not-come-back, for an output that the job has made since its last checkpoint. It goes on to status 0 without it.
# Cause: A name that the job had touched since the last cut was never counted as lost.
# Control: The deletion.
# Found by: a model that was fixing stop-beside-a-shipper-loses-its-work, by reading
. "$here/turns.sh"
begin 'meet one' 'write result first' 'meet two' 'append result second'
save_at one; pass one; at two
[ -n "${CONTROL:-}" ] || rm result
# The engine is busy in the directory, so nothing shows that the deletion came before the signal.
while touch .; do sleep .1; done &
stop
cat "$dir/err"
pass two; run; finish
[ "$(xargs <result)" = 'first second' ] || bug "status 0, and the output is: $(xargs <result)"
holds "the output is whole"
