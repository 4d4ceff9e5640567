# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: The program calls `realpath` on a link and opens the result, or takes an input's size before it reads. The job is stopped, the link is pointed
#   elsewhere or the file is replaced, and the same command goes on with what it had learnt.
# Control: it goes on if only its own output has grown, or a file that its child has written, or if a copy has kept a file's time (part of this case).
. "$lib/twice/lib.sh"
try() { begin "${@:3}"; stop; eval "$2"; again; [ "${outcome%%:*}" = $1 ] || bug "$outcome for \`$3\`, after \`$2\`"; }
echo old >a; echo new >b; ln -s a in; ln -s made to-made; touch run.log made ../far
try 125 'ln -sfn b in' 'resolve in'
try 125 'echo longer >a' 'size a'
try 0 'cp -p b c; mv c b' 'size b' 'size out' 'size made' 'size to-made' 'run echo more >>made' 'resolve in'
begin 'size run.log'; stop; echo more >>run.log; refused run.log 0
begin 'size run.log' 'wait ../later' 'size run.log'; echo more >>run.log; touch ../later
within 20 awk '/waiting/ { seen++ } END { exit seen < 2 }' "$dir/err" || unsure "the job did not look again"
stop; refused run.log 10
begin 'size b'; stop; touch -d yesterday b; refused /b 4
try 125 'echo longer >b' 'size in'
try 0 : 'run ls -l; du -s .'
begin 'run ls -l >/dev/null; du -s . >/dev/null'; stop; echo more >>made; refused made ''
mkdir empty full; touch full/settings; ln -s empty at
try 125 'ln -sfn full at' 'read at/settings'
arguments=("$dir/far")
try 125 'echo longer >../far' "size $dir/far"
holds "it was refused"
