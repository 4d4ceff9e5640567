# Class: wrong-answer
# Needs: plain use
# Promise: `workflow`, `same-command`: outputs that the engine deleted come back.
# Happens: A collector is taking a job's results from a directory. An engine stops the job, and deletes a new, closed result there, which the command does not name. The same command ends with status 0, without it.
# Control: The collector has taken nothing.
. "$here/turns.sh"
mkdir outbox
begin 'write outbox/1 x' 'meet one' 'write outbox/2 x' 'meet two'
at one; rm outbox/1; checkpoint || unsure "no checkpoint"
pass one; at two; sleep 1.2; rm outbox/2; stop
pass two; run; ends 40 $job || unsure "the job did not end"
[ $status != 0 ] || [ -e outbox/2 ] || bug "status 0, without the output"
holds "status $status"
