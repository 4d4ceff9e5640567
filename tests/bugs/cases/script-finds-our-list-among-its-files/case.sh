# Class: wrong-answer
# Needs: plain use
# Promise: `binary`, `as-linux`: a script under --binary gives its native answer.
# Happens: A regression; 10ef0cda holds. Under Slurm a script runs the program in each sample's directory. When all have finished, it gathers the results
#   with `find . -type f`. That also finds our `.tessellate/script-ID`, so its bytes get into the result, with status 0.
# Cause: `Runs::list` in crates/tessellate/src/wrapper.rs is in the script's directory, and stays until the script ends. Confirmed by its name.
# Fix: Remove the list, and tidy above it, whenever no run is unfinished.
# Control: The runs are in the script's own directory.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 2 of 2 runs; the control holds in 1 of 1
# Limit: 200
if [ $$ != 1 ]; then
  needs_root; needs unshare ip perl sbatch /usr/sbin/{slurmd,slurmctld,munged}
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
mkdir "$dir/mirrors" && chmod 1777 "$dir/mirrors" && mount --bind "$dir/mirrors" /var/tmp || unsure "no mount"
. "$lib/common/slurm.sh"
mkdir "$dir/bin"; ln -s "$ts" "$dir/bin/tessellate"; PATH=$dir/bin:$PATH
mkdir a b
step='(cd $it; perl -le "print 1" >out)'; [ -z "${CONTROL:-}" ] || step='perl -le "print 1" >$it/out'
echo "for it in a b; do $step; done; find . -type f | xargs cat >../all" >../steps
printf '#!/bin/bash\n#SBATCH --nodes=2 --ntasks-per-node=1 --output=%s\n%s\n' "$dir/slurm.out" "tessellate run --binary perl -- sh ../steps" >"$dir/script"
start_slurm 2
id=$(sbatch --parsable "$dir/script") && within 90 has_left "$id" && test -s ../all || unsure "the job did not finish"
[ "$(wc -c <../all)" = 4 ] || bug "the result is: $(cat -v ../all | xargs)"
holds "the result has only the samples' lines"
