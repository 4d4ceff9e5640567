# Class: wrong-answer
# Needs: plain use
# Promise: `changed-input`: no job goes on with other input. Inputs are judged by their bytes, closed ones too.
# Happens: The program claims its input by a rename, reads it, and renames it back. After a stop the input gets other bytes.
#   The same command gives 0 and the old sample's answer. So it does if the directory was renamed instead.
# Cause: An input's entry does not follow a rename. It is taken for used up (crates/identity/src/lib.rs:199, 222). Only read.
# Fix: Move the entry with the file, as for rerun-ignores-an-input-read-through-a-removed-link.
# Control: The input is left alone.
# Found by: a model that wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$here/again.sh"; echo mouse >reads
again 'os.rename("reads", "reads.busy"); answer = open("reads.busy").read().split(); os.rename("reads.busy", "reads")' 'echo "another sample" >reads'
