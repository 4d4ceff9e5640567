# Class: lost-data
# Needs: plain use
# Promise: `confirmed-kept`: what was written before a checkpoint is never undone.
# Happens: With `2>err`, a command that the program has started writes a count there. The job is stopped, and the same command empties the file.
#   The status is 0, and the count is nowhere. So it is with all of the program's own lines, if they come to over 64 MiB.
# Control: The job is not stopped.
. "$here/turns.sh"
pass one two
begin 'sh echo first >&2' 'meet one' 'sh dd if=/dev/zero bs=10M count=7 status=none >&2; echo >&2; echo second >&2' 'meet two' 'sh echo third >&2' 'meet three'
save_at three
for _ in 1 2; do
  [ -z "${CONTROL:-}" ] || break
  stop; run; within 40 eval '[ "$(status "s[\"state\"], s[\"launcher_pid\"]")" = "running $job" ]' || unsure "it did not go on"
done
pass three; ends 40 $job && [ $status = 0 ] || unsure "the job did not finish"
found="$(tr -d '\0' <"$dir/err" | grep -v '^tessellate: ' | xargs) $(tr -cd '\0' <"$dir/err" | wc -c)"
[ "$found" = "first one second two third three $((70 << 20))" ] || bug "status 0, and the file has: $found"
holds "every line is there, once and in order"
