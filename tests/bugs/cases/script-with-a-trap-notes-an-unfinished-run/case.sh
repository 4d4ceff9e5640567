# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a trap for a warning may take its own steps, and the script is ended before any other changes a file.
# Happens: A script ignores its run's status, and has a tidying trap. Either it keeps its list of finished samples open, or the trap is from a sourced
#   file and the script is warned too. It notes the stopped run as done, and the next submission gives 0 with 30 of 60 lines.
# Cause: No rehearsal notes a write to a file that was open already, so the trap's cannot be told from the rest. Nor does one show where a trap ends that
#   is due already, and whose text is elsewhere.
# Control: No trap.
. "$here/stopped.sh"
echo 'tidy() { rm -f scratch; }' >"$dir/library"
trap='trap tidy USR1'; [ -z "${CONTROL:-}" ] || trap=
head="source $dir/library\n$trap\nmarker=made" wrong=
first "$head"'\nexec 3>>finished\nif ! grep -q a finished; then RUN >draft; echo a >&3; fi\ncp draft out'
again; ! is_half out || wrong+=" [list]"

[ ! -e "$dir/job" ] || "$ts" remove "$dir/job"; rm -rf "$dir"/{cwd/*,go,waiting}
printf '%b\n' "$head" "if [ ! -e \$marker ]; then $run >draft; touch \$marker; fi" 'cp draft out' >"$dir/script"; submit
within 30 test -d ../waiting && kill -USR1 ${trap:+$script} "$(status 's["launcher_pid"]')" && ends 60 $script || unsure "the job did not stop"
again; ! is_half out || wrong+=" [warned]"
[ -z "$wrong" ] || bug "status 0, with half of the lines:$wrong"
holds "no half of an output"
