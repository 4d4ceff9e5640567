//! The `.tessellate` in a directory that an adopted program has made itself. It holds only links to
//! jobs that are kept further up, so that the program can remove its directory.

use std::fs;
use std::path::Path;

const NAME: &str = ".tessellate";

pub fn is_signpost(path: &Path) -> bool {
    let has_only_links =
        |mut all: fs::ReadDir| all.all(|it| it.is_ok_and(|it| it.path().is_symlink()));
    path.ends_with(NAME) && !path.is_symlink() && fs::read_dir(path).is_ok_and(has_only_links)
}

/// For a directory that is about to go. The program cannot know that it holds one.
pub fn remove_if_alone_in(directory: &Path) {
    let signpost = directory.join(NAME);
    if !directory.is_symlink()
        && is_signpost(&signpost)
        && fs::read_dir(directory).is_ok_and(|all| all.count() == 1)
    {
        let _ = fs::remove_dir_all(signpost);
    }
}
