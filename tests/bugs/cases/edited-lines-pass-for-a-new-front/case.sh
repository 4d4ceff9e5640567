# Class: wrong-answer
# Needs: plain use
# Promise: `same-command`, `files`: each row that the job appends is there once, or the command is refused.
# Happens: REGRESSION. A job appends rows to a table. During a stop, somebody changes each row in place, here to give it DOS line ends. The same command gives 0,
#   and the rows from before the stop are there twice. 10ef0cda has them once, and a later build refuses the command.
# Cause: rollback/src/restore/begun.rs, `has_lines_of` (6815a628), knows an edit only if the job's first line or the file's last is unchanged. Read, and the control fits.
# Fix: Refuse a front that has about as many lines as the old front and the job's together.
# Control: Nobody edits the table.
# Repeats: 2 of 2 runs; the control 0 of 1
. "$here/turns.sh"
echo name,value >table
begin "append table a,1" "append table b,2" "meet a" "append table c,3"
at a; stop
[ -n "${CONTROL:-}" ] || sed -i 's/$/\r/' table
pass a; run; finish
[ "$(tr -d '\r' <table | xargs)" = "name,value a,1 b,2 c,3" ] || bug "status 0, and the table is: $(tr -d '\r' <table | xargs)"
holds "each row is there once"
