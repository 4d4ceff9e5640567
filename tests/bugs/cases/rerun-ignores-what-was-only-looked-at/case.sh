# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: The program calls `realpath` on a link and opens the result, or takes an input's size before it reads. The job is stopped, the link is pointed
#   elsewhere or the file is replaced, and the same command goes on with what it had learnt.
# Control: it goes on if only a log has grown, or a file that the job's own child has written, or one that `ls -l` has shown (part of this case).
. "$lib/twice/lib.sh"
try() { begin "${@:3}"; stop; eval "$2"; again; [ "${outcome%%:*}" = $1 ] || bug "$outcome for \`$3\`, after \`$2\`"; }
echo old >a; echo new >b; ln -s a in; ln -s made to-made; touch run.log made ../far
try 125 'ln -sfn b in' 'resolve in'
try 125 'echo longer >a' 'size a'
try 0 'echo more >>run.log; cp b c; mv c b' 'size run.log' 'size b' 'size out' 'size made' 'size to-made' 'run echo more >>made' 'resolve in'
try 125 'echo longer >b' 'size in'
try 0 'echo more >>made' 'run ls -l; du -s .'
mkdir empty full; touch full/settings; ln -s empty at
try 125 'ln -sfn full at' 'read at/settings'
arguments=("$dir/far")
try 125 'echo longer >../far' "size $dir/far"
holds "it was refused"
