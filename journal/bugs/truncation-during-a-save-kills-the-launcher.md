# `truncation-during-a-save-kills-the-launcher`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** Another process cuts a file short while the job saves its mapping. The launcher dies of `SIGBUS`, or the job halts with "No space left on device". So it was with a direct mapping.

**Cause.** The launcher's own mapping of the file faulted, which nothing caught. A fault in the trial store before it was always taken for a full disk.

**Fix.** Each access to a `FileView` can fail, by way of the launcher's handler. `store_through` then looks why. If the file has lost the page, a save drops its stores and a direct access gives the program `SIGBUS`, as on Linux.
If the file has grown again, it tries again. A fault that lasts gets the error that `fallocate` gives for that page.

**Cost.** None.

**Test.** `tests/bugs/cases/truncation-during-a-save-kills-the-launcher`.
