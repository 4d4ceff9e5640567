# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: A child's script asks whether a file is there, or lists the working directory. The job is stopped, the file is made or removed, and the same command gives the old answer.
# Control: with no change it goes on, and so does `resume` after each refusal (part of this case).
. "$lib/twice/lib.sh"
try() {
  rm -f settings *.fq; touch flag; echo old >reads; echo "$1" >script
  begin 'run sh script'; stop; eval "$2"; again
  [ "$2" = : ] && { [ "$outcome" = 0:old ] || bug "with no change, the same command gave $outcome"; return; }
  [ "${outcome%%:*}" = 125 ] || bug "$outcome for \`$1\`, after \`$2\`"
  "$ts" resume "$dir/job" >out && [ "$(cat out)" = old ] || bug "the refused job did not go on"
}
try '[ -e settings ] || [ ! -e flag ] || cat reads; echo * >/dev/null; echo >made; cat made >/dev/null' :
try '[ -e settings ] || echo old' 'touch settings'
try '[ -e flag ] && echo old' 'rm flag'
try 'cat settings 2>/dev/null || echo old' 'touch settings'
try 'echo *.fq >/dev/null; echo old' 'touch a.fq'
try 'cat reads' 'rm reads'
holds "the old answer was not given"
