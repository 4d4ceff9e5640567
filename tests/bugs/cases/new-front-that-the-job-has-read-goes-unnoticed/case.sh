# Class: wrong-answer
# Needs: plain use
# Promise: `changed-input`: the same command is refused if what the job has read has changed.
# Happens: A script writes `table`. The job appends a row to it, and then reads all of it. After a stop the script writes another table, and gives the same command.
#   That gives 0 with the OLD table's sum, beside the new table. An earlier build refused a table of another length. 10ef0cda gives the old sum too.
# Cause: rollback/src/restore/begun.rs, `find_new_fronts`, accepts a new front without asking whether the job has read the old one. Only read.
# Fix: Note a read of an older file's front, also after the job has appended to it, and refuse a new front then.
# Control: The job reads the table before it appends.
# Repeats: 2 of 2 runs; the control 0 of 1
. "$here/turns.sh"
echo 1 >table
if [ -z "${CONTROL:-}" ]; then begin "append table 100" "load table" "meet a" print
else begin "load table" "append table 100" "add 100" "meet a" print; fi
at a; stop
echo ${NEW:-55} >table
pass a; run; finish
[ "$(cat "$dir/out")" = 155 ] || bug "status 0 with the sum $(cat "$dir/out"), for a table of $(xargs <table)"
holds "the native answer"
