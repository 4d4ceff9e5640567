# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `script-ends`: a run that stops, halts or is refused never returns to its recipe under `make`, so no later line uses half an output.
# Happens: Outside a scheduler, the recipe `tessellate run -- ALIGNER | samtools sort -o $@` has its run stopped (a halt is the same). Only the recipe's shell is killed.
#   make finds no target to delete, and exits. `samtools sort` lives on, sees the end of its input, and only then makes a well-formed BAM of half the reads.
#   The next `make`, which the message asks for, takes that for whole, and gives 0.
# Cause: crates/hosts/src/guard/recipe.rs, end_recipe, kills the run's ancestors but not its readers. Only read.
# Fix: End all of the recipe's processes before the run's pipes close, as end_script does. `| (sort >tmp && mv tmp $@)`, which the documents' advice leads to, is the same.
# Control: no stop.
# Repeats: 3 of 3 runs; the control 0 of 1
needs make samtools
cat >aligner.c <<'END'
#include <stdio.h>
#include <unistd.h>
int main(void) {
  puts("@SQ\tSN:c\tLN:999");
  for (int i = 1; i <= 60; i++) printf("r%d\t0\tc\t%d\t60\t1M\t*\t0\t0\tA\t*\n", i, i), fflush(stdout), fprintf(stderr, "at %d\n", i), usleep(100000);
}
END
cc -o "$dir/aligner" aligner.c || unsure "cannot build"
printf 'count: a.bam\n\tsamtools view -c a.bam >$@\na.bam:\n\t%s run --nodes 2 --job-dir %s -- %s | samtools sort -o $@\n' "$ts" "$dir/job" "$dir/aligner" >Makefile
make -s 2>"$dir/err" & first=$!
within 30 grep -q 'at 20' "$dir/err" || unsure "it did not start"
[ -n "${CONTROL:-}" ] || kill "$(ps -o pid=,args= -s "$(cat "$dir/sid")" | awk '$3 == "run" { print $1; exit }')"
ends 30 $first || unsure "it did not end"; grep -v '^at' "$dir/err"; sleep 2
make -s 2>"$dir/err" || holds "the second make failed: $(tail -n 1 "$dir/err")"
[ "$(cat count)" = 60 ] || bug "the second make gave 0, with $(cat count) of 60 reads"
holds "all reads are there"
