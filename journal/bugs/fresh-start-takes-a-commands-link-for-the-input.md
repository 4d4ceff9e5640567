# `fresh-start-takes-a-commands-link-for-the-input`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The program reads through the user's link `in`, removes it, and has `ln -s` point it at the next sample. The launcher is killed. The same command, with --rerun-children, leaves the command's link, so the second sample is read twice: status 0 with 4, where Linux gives 3. Not a regression.

**Cause.** Probably restore/others.rs `may_be_unlogged_work`, which lets a child's link pass for the script's. Not confirmed.

**Fix.** If a child has changed that name, `resume` puts the first link back. The same command is refused, since its script may have made the link (`may_be_unlogged_work`).

**Cost.** That refusal.

**Test.** `tests/bugs/cases/fresh-start-takes-a-commands-link-for-the-input`.
