# Class: wrong answer
# Promise: docs/files-and-failures.md: the job halts "if a record or a copy that it needs is damaged or missing".
# Shows: an undo log that has lost its end passes for one whose last write was torn. The job's change is not undone, and is made twice, with status 0.
# Limit: 60
. "$here/steps.sh"
for size in 0 30; do
  echo old >file
  begin 'say one' 'await ../go' 'append file new' 'say two' 'await ../end'
  said two
  kill_launcher
  truncate -s $size "$dir"/job/undo-*/log-*
  resume
  [ $status = 125 ] || [ "$status $(xargs <file)" = "0 old new" ] || bug "status $status, and the file has" $(cat file)
done
holds "it is noticed"
