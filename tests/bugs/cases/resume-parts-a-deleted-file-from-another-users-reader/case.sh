# Class: wrong-answer
# Needs: root, for a second user
# Promise: `files`: deleted open files return to the checkpoint.
# Happens: Another user's process reads a file that the job has deleted. After a stop and a resume the job has a copy, and the reader never gets its later lines.
# Control: The reader is the same user's.
needs_root; needs setpriv
. "$here/turns.sh"
chmod 777 . ../signs; cp "$ts" "$dir/tessellate"; install -d -o 61001 ../own
as_user() { XDG_STATE_HOME=$dir/own setpriv --reuid 61001 --regid 61001 --clear-groups "$dir/tessellate" "$@" >/dev/null 2>"$dir/err" 5<&- & job=$!; }
chmod 755 "$dir"
as_user run --nodes 2 --job-dir "$dir/own/job" -- "$dir/turns" 'open spool w+' 'put first' 'meet zero' 'rm spool' 'meet one' 'put second'
at zero; exec 5<spool; pass zero; at one; stop
pass one; as_user resume "$dir/own/job"; ends 40 $job || unsure "the job did not end"
if [ $status = 125 ]; then
  grep -q 'add --keep-new-files' "$dir/err" || bug "the halt was: $(tail -n 1 "$dir/err")"
  as_user resume "$dir/own/job" --keep-new-files; ends 40 $job && [ $status = 0 ] || bug "it did not go on: $(tail -n 1 "$dir/err")"
  holds "the job halted, and went on at the user's word"
fi
[ $status = 0 ] || unsure "status $status"
lines=$(xargs <&5); [ "$lines" = "first second" ] || bug "status 0, and the reader got: $lines"
holds "the reader got each line"
