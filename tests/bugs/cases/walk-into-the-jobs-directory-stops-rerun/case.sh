# Class: lost job
# Promise: docs/launching.md: "Run the same command in the same directory, and the job goes on"
# Shows: The job runs `find .`, `du` or `grep -r` in its working directory, and so meets its own directory there. The same command is always refused.
# Control: an input that the user keeps in the job's directory still counts (part of this case).
script='find . -name "*.fq" | xargs cat; grep -rs nothing-has-this$$ .; : >../at; until [ -e ../gate ]; do :; done'
try() {
  rm -rf .tessellate job ../{at,gate}; mkdir -m 700 job; echo old >job/a.fq
  command=("$ts" run -n 2 --job-dir $1 -- bash -c "$script")
  "${command[@]}" >../out & job=$!
  within 20 test -e ../at && within 20 "$ts" checkpoint $1 && kill $job && ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
  eval "$2"; touch ../gate
  "${command[@]}" >../out; outcome=$?
  [ $outcome = $3 ] || bug "status $outcome with the job in $1, after \`$2\`"
}
try .tessellate/one : 0
try job : 0
try job 'echo new >job/a.fq' 125
holds "our own files were no input"
