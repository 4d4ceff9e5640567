# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: A program looks for a file that is not there, or lists a directory that its command does not name. It is stopped, the file is made, and the same command
#   gives the answer without it.
# Control: rerun-ignores-file-added-to-directory, where the command names the directory.
# Limit: 60
. "$lib/twice/lib.sh"
begin 'read settings'; stop; echo new >settings; again
[ "$outcome" = 0: ] && bug "status 0, without the new settings"
touch a.fq; begin 'count *.fq'; stop; touch b.fq; again
[ "$outcome" = 0:1 ] && bug "status 0, without the new sample"
holds "the old answer was not given"
