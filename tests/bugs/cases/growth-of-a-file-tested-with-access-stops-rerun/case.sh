# Class: lost job
# Promise: docs/launching.md: "Run the same command in the same directory, and the job goes on"
# Shows: the program asks with `access` whether a file is there. Another adds a line to that file, and the same command is refused.
# Control: it is refused if the file has gone, or the program has also taken its size, or a shell has compared its time (part of this case).
. "$lib/twice/lib.sh"
try() { begin "${@:3}"; stop; eval "$2"; again; [ "${outcome%%:*}" = $1 ] || bug "$outcome for \`${*:3}\`, after \`$2\`"; }
echo one >notes; ln -s notes link; touch index
try 0 'echo more >>notes' 'test notes' 'test link'
try 125 'echo more >>notes' 'size notes' 'test notes'
try 125 'echo more >>notes' 'run [ notes -nt index ]'
try 125 'rm notes' 'test notes'
holds "it went on"
