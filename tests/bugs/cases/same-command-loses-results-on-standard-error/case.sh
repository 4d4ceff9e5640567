# Class: wrong-answer
# Needs: plain use
# Promise: `same-command`: output files return; `stop`: no work is lost. The documents say that standard error "may be anything", and that it may repeat.
# Happens: The program writes a count to standard error, as bowtie2 does, with `2>err`. The job is stopped, and the same command is given again, so the shell
#   empties err. Status 0, no warning, and the count is nowhere. With `>out` it would be back. The earlier build does the same: 0af4f7d7 mended only the repeat.
# Cause: crates/streams/src/errors.rs notes only hashes of what came after the cut. No checkpoint holds what came before it. Read.
# Fix: Keep a transcript of the program's standard error, as of a scheduler's log, and give it again to an emptied file of the same name. At least warn.
# Control: The stop.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
pass reads=100
begin 'meet reads=100' 'meet two'
at two
[ -n "${CONTROL:-}" ] || { stop; run; sleep 2; }
pass two; finish
has_said reads=100 && holds "the count is there"
bug "status 0, and the count is missing from standard error's file"
