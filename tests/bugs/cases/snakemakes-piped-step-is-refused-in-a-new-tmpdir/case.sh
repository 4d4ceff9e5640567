# Class: broken-promise
# Needs: plain use
# Promise: `workflow`, `new-tmpdir`, `output-again`: an engine's retry goes on, also with a new $TMPDIR and a pipe.
# Happens: Snakemake runs `tessellate run -- tool | gzip >{output}` in a PBS job, which has its own $TMPDIR. The run stops. The next submission
#   is refused: "has another $TEMPDIR". The user has set no variable.
# Cause: Snakemake exports TMPDIR's value as TMP, TEMP and TEMPDIR. With a pipe, crates/launcher/src/parameters/mod.rs:27 counts scratch directories. The control confirms it.
# Fix: Compare values by `without_scratch`, as arguments are. That also serves JAVA_TOOL_OPTIONS=-Djava.io.tmpdir=$TMPDIR and its like.
# Control: The rule hides TEMPDIR.
# Found by: a model that wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$here/batch.sh"; needs snakemake gzip; here=$lib/common build printed-halves
export XDG_CACHE_HOME=$dir/cache
cat >Snakefile <<END
rule map:
    output: "out.gz"
    shell: "${CONTROL:+env -u TEMPDIR} tessellate run -- $dir/printed-halves $dir/signs/go 30 | gzip >{output}"
END
echo 'snakemake --cores 1 --rerun-incomplete' >job.sh
qsub bash job.sh; within 60 grep -qx half "$err" || unsure "the job did not start: $(tail -n 3 "$err")"
kill -TERM "$(pgrep -of '^tessellate run')"; finish; grep -q 'stopped at checkpoint' "$err" || unsure "it did not stop"
touch "$dir/signs/go"; qsub bash job.sh; finish
[ $status = 0 ] && grep -q 'going on' "$err" || bug "the second submission gave $status: $(grep -o 'has another[^:]*' "$err")"
[ "$(zcat out.gz)" = "$(seq 60)" ] || bug "status 0, with $(zcat out.gz | wc -l) of 60 lines"
holds "it went on"
