# `scripts-own-option-c-ends-its-retry`

**Found by** a model that tested the clients and wrote none of them.

**Showed.** A batch job runs `bash assemble.sh -c 32`, whose text is `until tessellate run ...`. The run stops, and the guard ends the batch job before the retry.

**Cause.** crates/hosts/src/guard/heed.rs:70 looks for -c among all words, also the script's own arguments, and so takes "32" for the text. The control confirms it.

**Fix.** The rehearsal reads no text. Where there can be none, a shell's options end at its script.

**Cost.** None.

**Since 0.4.0** [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The scripts of this case that act on the status give it.

**Test.** `tests/bugs/cases/scripts-own-option-c-ends-its-retry`.
