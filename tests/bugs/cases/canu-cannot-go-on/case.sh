# Class: lost-job
# Needs: plain use
# Promise: `slurm`, `declared-word`: a pipeline goes on after a lost node, a warning and a requeue, and in a new submission with the word that its refusal names.
# Shows: Canu touches an empty flag file at each start, and its overlapInCore asks for that file's status. So a new submission is refused. In a real Slurm it
#   goes through all of these, and gives the native overlaps. A library holds overlapInCore at its first thread until the case has struck.
# Limit: 600
if [ $$ != 1 ]; then
  needs_root; needs unshare ip sbatch /usr/sbin/{slurmd,slurmctld,munged} canu python3
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
mkdir -m 1777 "$dir/mirrors" && mount --bind "$dir/mirrors" /var/tmp || unsure "no mount"
. "$lib/common/slurm.sh"
build hold -shared -fPIC -DSIGNS="\"$dir/signs\""
mkdir ../signs
python3 - >reads.fa <<'END'
import random
random.seed(1)
genome = ''.join(random.choices('ACGT', k=20000))
for n in range(80):
    at = random.randrange(len(genome) - 4000)
    print(f'>r{n}\n' + ''.join(random.choice('ACGT') if random.random() < .002 else c for c in genome[at:at + 4000]))
END
canu="canu -p a genomeSize=20k useGrid=false maxThreads=2 maxMemory=1 ovlHashBits=16 gnuplot=/bin/true stopAfter=overlap -pacbio-hifi reads.fa"
for it in meryl hap cor mhap ovl ovb ovs red oea bat cns gfa executive; do canu+=" ${it}Memory=1 ${it}Threads=1"; done
canu+=" ovlThreads=2"
overlaps() { /usr/lib/canu/bin/overlapConvert -S "$1/a.seqStore" -coords "$1"/unitigging/1-overlapper/*/*.ovb | sort; }
$canu -d native >"$dir/native.log" 2>&1 && [ -n "$(overlaps native)" ] || unsure "Canu failed natively: $(tail "$dir/native.log")"

start_slurm 3
cat >"$dir/script" <<END
#!/bin/bash
#SBATCH --nodes=3 --ntasks-per-node=1 --mem=2000 --no-kill --open-mode=append --output=$dir/said
exec "$ts" run --requeue --job-dir "$dir/jobs" --job-dir-is-replicated --binary overlapInCore -- env LD_PRELOAD="$dir/hold" $canu -d out
END
said() { cat "$dir/said" out/unitigging/1-overlapper/overlap.*.out; }
run_is() { "$ts" status "$dir"/jobs/overlapInCore-* --json | python3 -c "import json, sys; s = json.load(sys.stdin); print($1)"; }
state() { scontrol show job "$id" | sed -n 's/.*JobState=\([A-Z]*\).*/\1/p'; }
runs() { [ "$(run_is "s['state']")" = running ] && [ "$(run_is "s['launcher_pid']")" != "$launcher" ]; }

id=$(sbatch --parsable "$dir/script") launcher=
within 120 test -d ../signs/held && "$ts" checkpoint "$dir"/jobs/overlapInCore-* || unsure "overlapInCore did not start: $(said | tail)"
launcher=$(run_is "s['launcher_pid']")
run_is "*s['nodes'][2]['pids']" | xargs kill -9; scontrol update NodeName=n3 State=DOWN Reason=lost
within 60 eval '[ "$(run_is "s[\"state\"], s[\"recoveries\"]")" = "running 1" ]' || bug "no recovery from a lost node: $(said | tail)"
scontrol update NodeName=n3 State=RESUME 2>/dev/null # It may be back by itself.

scancel --signal=USR1 "$id"
within 60 eval '[ "$(state)" = PENDING ]' || bug "the warning left it $(state): $(said | tail)"
scontrol update JobId="$id" StartTime=now
within 120 runs && said | grep -q 'going on from checkpoint' || bug "the requeue did not go on: $(said | tail)"

scancel "$id"; within 60 has_left "$id" || unsure "it was not cancelled"
id=$(sbatch --parsable "$dir/script"); within 120 has_left "$id" || bug "a new submission was not refused: $(said | tail)"
word=$(said | sed -n 's/.* set TESSELLATE_IGNORE=\([^;]*\).*/\1/p' | tail -n 1)
[[ $(state) != COMPLETED && $word = *homopolymerCompression ]] || bug "the refusal names no word: $(said | tail)"

touch ../signs/go; : >"$dir/said"
id=$(TESSELLATE_IGNORE=$word sbatch --parsable "$dir/script"); within 180 has_left "$id"
[ "$(state)" = COMPLETED ] && said | grep -q 'going on from checkpoint' || bug "with the word it is $(state): $(said | tail)"
cmp <(overlaps native) <(overlaps out) || bug "the overlaps are not the native ones"
holds "it gave the native overlaps, with the word ${word##*:}"
