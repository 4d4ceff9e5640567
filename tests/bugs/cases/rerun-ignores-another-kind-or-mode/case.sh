# Class: wrong answer
# Promise: docs/launching.md: the same command "is refused on any difference that the job saw"
# Shows: the program asks whether a tool may be run, or whether a name is a directory. The job is stopped, that changes, and the same command gives the old answer.
# Control: it goes on if the job has itself changed the mode, or if an input has come back with another (part of this case).
. "$lib/twice/lib.sh"
touch tool; mkdir place
begin 'test tool'; stop; chmod +x tool; refused /tool ''
echo '[ -x tool ] && echo fast' >ask; begin 'run sh ask'; stop; chmod -x tool; refused /tool fast
begin 'run [ -d place ] && echo many'; stop; rmdir place; touch place; refused /place many
echo data >in; mkdir results
script='-e "tool" && -d "results" or die; chmod 0700, "tool", "results"; open F, "place"; -e "place"; chmod 0600, \*F; -e "in"; open I, "in"; $data = <I>;
  print STDERR "waiting\n"; select undef, undef, undef, 0.02 until -e "../gate"; print $data'
rm "$dir"/{gate,err}; command=("$ts" run -n 2 --job-dir "$dir/job" -- perl -e "$script")
"${command[@]}" >out 2>"$dir/err" & job=$!
within 20 grep -q waiting "$dir/err" || unsure "the job did not start"
stop; chmod 400 in; again
[ "$outcome" = 0:data ] || bug "$outcome, though only the job had changed what it asked about"
holds "each was refused, and resume went on"
