# Class: lost-job
# Needs: plain use
# Promise: `finishes`: a job survives the loss of a node.
# Happens: The job renames a file of 4 MiB that it did not write, and another process deletes it. A node is lost before the next checkpoint. The job halts, since the file is missing.
# Control: The file is small.
. "$here/turns.sh"
head -c 4M /dev/urandom >../original; cp ../original reads
begin 'meet one' 'mv reads used' 'meet two'
save_at one; pass one; at two; rm used
kill_worker; pass two; ends 40 $job || unsure "the job did not end"
[ $status = 0 ] || bug "status $status: $(tail -n 1 "$dir/err")"
cmp ../original used || bug "other bytes"
holds "it came back, and was moved again"
