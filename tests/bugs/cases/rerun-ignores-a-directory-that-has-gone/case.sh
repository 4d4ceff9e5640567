# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: the program counts the files in a directory. The job is stopped, the whole directory is removed, and the same command gives the old count.
# Control: it goes on if the job or its child has moved the directory (part of this case).
. "$lib/twice/lib.sh"
try() { mkdir -p in ../far; touch in/a ../far/a; begin "${@:3}"; stop; eval "$2"; again; [ "${outcome%%:*}" = $1 ] || bug "$outcome for \`${*:3}\`, after \`$2\`"; }
try 125 'rm -r in' 'count in/*'
try 0 : 'count in/*' 'move in' 'count ../far/*'
begin 'count ../far/*'; stop; rm -r ../far; refused /far 1
try 0 : 'count in/*' 'run rm -r in'
holds "it was refused"
