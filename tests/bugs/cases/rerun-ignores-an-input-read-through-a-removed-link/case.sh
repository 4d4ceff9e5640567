# Class: wrong-answer
# Needs: plain use
# Promise: `changed-input`: no job goes on with other input. Inputs are judged by their bytes, closed ones too.
# Happens: The program stages its input by a hard link, reads that, and removes the link. After a stop the input gets other bytes and another length.
#   The same command gives 0 and the old sample's answer. With a symbolic link, or if the link stays, it is refused.
# Cause: The input is known only by the name that was opened. That goes into `used_up` (crates/identity/src/lib.rs:222), and a used-up name
#   that is absent passes (check.rs:109). The source of the `link` is never held to its bytes. Only read.
# Fix: When a file is read, note every name by which the job has reached that inode: the sources of its links and renames too.
# Control: The input is left alone.
# Found by: a model that wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$here/again.sh"; echo mouse >reads
again 'os.link("reads", "staged"); answer = open("staged").read().split(); os.unlink("staged")' 'echo "another sample" >reads'
