# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: The job moves its input away, or deletes it once it has read it, as `gunzip` does. After a stop the user puts another file at that name,
#   and the same command gives the old answer.
# Control: it goes on if the same file is staged again, or if the job has made that name anew (part of this case).
. "$lib/twice/lib.sh"
arguments=(in)
try() { rm -f work; echo old >in; begin "${@:3}"; stop; eval "$2"; again; [ "${outcome%%:*}" = $1 ] || bug "$outcome for \`${*:3}\`, after \`$2\`"; }
try 125 'echo new >in' 'read in' 'remove in'
try 125 'echo new >in' 'move in' 'read work'
try 125 'echo new >in' 'run mv in work' 'read work'
try 0 'echo old >in' 'move in' 'read work'
try 0 : 'run mv in work' 'run cat work work >in'
holds "it was refused"
