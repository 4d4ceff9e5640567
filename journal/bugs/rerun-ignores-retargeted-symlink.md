# A link that was pointed elsewhere went unnoticed

**Showed.** A job read its input through a symbolic link, and was stopped. The link was pointed at another sample, and the same command mixed the two, with status 0.

**Cause.** An input was noted only under its name with every link resolved.

**Fix.** Every link on the way to a file or directory that the job reads or enters is noted too. A new launcher refuses if one has other text and leads to another place.

**Test.** `tests/bugs/cases/rerun-ignores-retargeted-symlink`.

**Cost.** The image's format changes. An `open` that passes a link looks at each name on its path once more.
