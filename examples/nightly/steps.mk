# After a requeue make skips the steps that are done, and the one that was stopped goes on from its checkpoint.
# Each writes to another name first, so that half a file never passes for a whole one.
SHELL := bash
.SHELLFLAGS := -o pipefail -c
# For all nodes together. A job must keep its number through a requeue.
THREADS ?= 128

work/done: work/reads.bam FORCE
	samtools index work/reads.bam
	mkdir -p results
	cp work/polished.fa work/reads.bam work/reads.bam.bai results
	echo $$SLURM_JOB_ID >$@

# New reads may come with an old time, so they are known by their bytes.
work/reads.sum: FORCE
	mkdir -p work
	sha256sum $(READS) >$@.part
	cmp -s $@.part $@ || mv $@.part $@

# Without -i, hifiasm would use what it has kept of last night's reads.
work/draft.fa: work/reads.sum
	hifiasm -i $(HIFIASM_OPTIONS) -t $(THREADS) -o work/asm $(READS) 2>>work/hifiasm.log
	awk '$$1 == "S" { print ">" $$2; print $$3 }' work/asm.bp.p_ctg.gfa >$@.part
	mv $@.part $@

work/overlaps.paf: work/draft.fa
	minimap2 -x map-hifi -t $(THREADS) $< $(READS) >$@.part 2>>work/minimap2.log
	mv $@.part $@

work/polished.fa: work/overlaps.paf
	racon -t $(THREADS) $(READS) $< work/draft.fa >$@.part 2>>work/racon.log
	mv $@.part $@

work/reads.bam: work/polished.fa
	minimap2 -a -x map-hifi -t $(THREADS) $< $(READS) 2>>work/minimap2.log | samtools sort -O bam -o $@.part -
	mv $@.part $@

FORCE:
