# Class: wrong-answer
# Needs: plain use
# Promise: `held-to`, `children-count`: what children read counts as input.
# Happens: The program's helper has `touch excluded; sort -u excluded`. After a stop the user adds a line to that list.
#   The same command gives 0 and the answer without it.
# Cause: `Usage` is one ordered value, and `Left` outranks `ByChild` (crates/identity/src/file.rs:27), so the read is forgotten.
#   Growth then passes for a shared log's (check.rs:179, 185). Only read.
# Fix: Keep "was read" apart from "was left", and excuse growth only of a file that nobody read. Any child that reads a file and also opens it to write has this.
# Control: The list is left alone.
# Found by: a model that wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$here/again.sh"; echo mouse >excluded
printf 'touch excluded\nsort -u excluded\n' >helper.sh
again 'answer = subprocess.check_output(["sh", "helper.sh"], text=True).split()' 'echo yeast >>excluded'
