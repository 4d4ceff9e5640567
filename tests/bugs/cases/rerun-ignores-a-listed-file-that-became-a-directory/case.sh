# Class: wrong-answer
# Needs: plain use
# Promise: `held-to`: the same command is refused on any difference that the job saw.
# Happens: Python's os.walk collects the reads. After a stop, a placeholder file becomes a directory with more reads. The same command gives 0 without them.
# Cause: The program learns each entry's kind from `getdents`. crates/identity/src/searches.rs:183 keeps only names. Only read.
# Fix: Keep each entry's kind too.
# Control: The directory is left alone.
# Found by: a model that wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$here/again.sh"; mkdir lanes; touch lanes/2
again 'answer = [name for _, _, names in os.walk("lanes") for name in names if name.endswith(".fq")]' 'rm lanes/2; mkdir lanes/2; touch lanes/2/reads.fq'
