# `fresh-start-drops-inputs-beside-a-restaged-file`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** `in/` holds the user's two inputs, and the script adds one file by `mkdir -p in; echo >in/settings`. The tool renames `in` to `work`, and its launcher is killed before the first checkpoint. The script is given again. The fresh start sets both of the user's inputs aside, and gives 0 with the answer for `settings` alone. The build before 44abff08 kept those two, and dropped `settings`.

**Cause.** rollback/src/restore/restaged.rs, `leave_restaged_directories`, takes any new directory that is not empty for the whole input. Read, and the control fits.

**Fix.** A new directory that lacks one of the old one's names refuses the fresh start.

**Cost.** That refusal. Move it away, or give `resume --keep-new-files` if it is whole.

**Test.** `tests/bugs/cases/fresh-start-drops-inputs-beside-a-restaged-file`.
