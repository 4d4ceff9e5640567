# `fresh-start-empties-a-staged-directory-after-a-mkdir-or-a-command`

**Found by** a model that fixed its neighbours, and listed it with no case.

**Showed.** A script takes the next batch from a queue by `mv BATCH in`. The tool renames `in` to `work`, and makes a directory or runs a command. Its launcher is killed before the first checkpoint. The script moves in another batch. The fresh start sets both batches aside, and gives 0 with the answer for no input.

**Cause.** The log did not say which directory the job had made or moved to a name. So any that was older than the last record passed for the job's, once it had made one or run a command.

**Fix.** The log now has each (`PlacedDirectory`). Any other stays whole. If a command has run, and was not seen to change that name, the fresh start is refused, since one that is not traced may have put it there.

**Cost.** That refusal, and one more sync for each `mkdir` before the first checkpoint.

**Test.** `tests/bugs/cases/fresh-start-empties-a-staged-directory-after-a-mkdir-or-a-command`.
