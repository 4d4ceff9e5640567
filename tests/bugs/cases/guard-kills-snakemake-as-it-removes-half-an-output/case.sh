# Class: wrong-answer
# Needs: plain use
# Promise: `workflow`, `only-time`; docs/launching.md: a batch script does not succeed past a run that has stopped.
# Happens: In a batch job, a rule of Snakemake 9 has a directory() output, and its run reads a file in there. The run stops, and Snakemake begins to remove
#   the directory. The guard kills it half way. The next submission says "Nothing to be done" and gives 0, with no contigs.
#   With real `--binary 'megahit_core*' -- megahit -o {output}` it also gave 0 without final.contigs.fa, in 2 of 2 runs.
# Cause: crates/hosts/src/guard/steps.rs:36 takes the clean-up for the removal of an input, and watch.rs kills the engine: its message confirms that.
#   That Snakemake 9 has by then dropped its "incomplete" mark is inferred. Debian's Snakemake 7 runs the rule again.
# Fix: Never kill an engine within its clean-up. Let the removal happen, and keep a link or copy of the input in the job's directory.
# Control: --script-checks-status, so there is no guard.
# Found by: a model that wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$here/batch.sh"; needs "${SNAKEMAKE:=snakemake}"; here=$lib/common build script
[ "$("$SNAKEMAKE" --version | cut -d. -f1)" -ge 9 ] || unsure "needs Snakemake 9: name it in SNAKEMAKE"
export XDG_CACHE_HOME=$dir/cache
run="tessellate run --"; [ -z "${CONTROL:-}" ] || run="tessellate run --script-checks-status --"
cat >Snakefile <<END
rule assemble:
    output: directory("assembly")
    shell: """mkdir {output}; echo 21 >{output}/settings
        $run $dir/script 'sum {output}/settings' 'append {output}/contigs one' 'await $dir/signs/go' 'append {output}/contigs two'"""
END
echo "$SNAKEMAKE --cores 1 --nolock --rerun-incomplete" >job.sh
qsub bash job.sh; within 60 grep -qx tick "$err" || unsure "the job did not start: $(tail -n 3 "$err")"
kill -USR1 "$(pgrep -of '^tessellate run')"; finish; grep -q 'stopped at checkpoint' "$err" || unsure "it did not stop"
within 20 eval '! pgrep -f "^tessellate guard"'
touch "$dir/signs/go"; qsub bash job.sh; finish
[ $status = 0 ] || unsure "the second submission gave $status"
[ "$(xargs <assembly/contigs)" = "one two" ] || bug "status 0 and \"$(grep -o 'Nothing to be done' "$err")\", with half an assembly: $(ls -m assembly)"
holds "the whole assembly"
