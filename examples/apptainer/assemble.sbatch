#!/bin/bash
# UNTESTED: Debian 12 does not package Apptainer, so the tests enter their image with bubblewrap.
# sbatch assemble.sbatch skesa.sif reads_1.fq reads_2.fq contigs.fa
#SBATCH --nodes=2
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --time=12:00:00
#SBATCH --no-kill
#SBATCH --signal=USR1@600
#SBATCH --open-mode=append

# Tessellate's binary and this directory must have the same paths inside the image.
tessellate=$(realpath "$(command -v tessellate)")
exec "$tessellate" run --container "apptainer exec --bind '$tessellate,$PWD' '$1'" -- \
  skesa --reads "$2,$3" --contigs_out "$4"
