# Class: wrong-answer
# Needs: root, for a FUSE mount
# Promise: `files`: deleted open files return to the checkpoint.
# Happens: A process on another machine reads a file on a server, which the job has deleted. After a stop and a resume the job has a copy, and the reader never gets its later lines.
# Control: The job is not stopped.
. "$lib/common/server.sh"
begin 'open ../served/spool w+' 'put first' 'meet zero' 'rm ../served/spool' 'meet one' 'put second' close
at zero; exec 5<../real/spool; pass zero; at one
[ -n "${CONTROL:-}" ] || { stop; resume 5<&-; }
pass one; finish
lines=$(xargs <&5); [ "$lines" = "first second" ] || bug "status 0, and the reader got: $lines"
holds "the reader got each line"
