# Class: broken-promise
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: In a batch job, `snakemake --retries 1` has a rule with a directory() output, whose run reads a file in there. The run stops.
#   The guard kills Snakemake as it removes the directory, so there is no retry.
# Cause: As for guard-kills-snakemake-as-it-removes-half-an-output: crates/hosts/src/guard/steps.rs:36. The guard's message confirms it.
# Fix: As there.
# Found by: a model that wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$here/batch.sh"; needs snakemake; here=$lib/common build script
export XDG_CACHE_HOME=$dir/cache
run="tessellate run --script-checks-status --"
cat >Snakefile <<END
rule assemble:
    output: directory("assembly")
    shell: """mkdir {output}; echo 21 >{output}/settings
        $run $dir/script 'sum {output}/settings' 'append {output}/contigs one' 'await $dir/signs/go' 'append {output}/contigs two'"""
END
echo "snakemake --cores 1 --retries 1" >job.sh
qsub bash job.sh; within 60 grep -qx tick "$err" || unsure "the job did not start: $(tail -n 3 "$err")"
kill -USR1 "$(pgrep -of '^tessellate run')"; within 30 grep -q 'stopped at checkpoint' "$err" || unsure "it did not stop"
touch "$dir/signs/go"; finish
[ "$status $(xargs <assembly/contigs)" = "0 one two" ] || bug "status $status and no retry: $(grep -o 'ending the batch job, [^,]*' "$err")"
holds "the retry went on"
