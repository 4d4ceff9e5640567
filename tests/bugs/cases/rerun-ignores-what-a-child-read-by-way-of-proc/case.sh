# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: a child reads a file as /proc/self/cwd/NAME, or below /dev/fd/N. The job is stopped, the file is changed, and the same command gives the old answer.
# Control: it goes on if nothing has changed (part of this case).
. "$lib/twice/lib.sh"
try() { echo old >in; begin "run $3"; stop; eval "$2"; again; [ "${outcome%%:*}" = $1 ] || bug "$outcome for \`$3\`, after \`$2\`"; }
try 125 'echo new >in' 'cat /proc/self/cwd/in'
try 125 'echo new >in' 'cat /dev/fd/7/in 7<.'
try 0 : 'cat /proc/self/cwd/in /proc/self/fd/7 7</dev/null'
holds "it was refused"
