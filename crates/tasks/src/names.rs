//! Threads' names. They live here because any thread may read or change any other's.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use tessellate_linux::calls::MAX_NAME_BYTES;
use tessellate_types::Tid;

use crate::table::Process;

fn clip(text: &[u8]) -> Vec<u8> {
    text.iter().copied().take_while(|&byte| byte != 0).take(MAX_NAME_BYTES).collect()
}

impl Process {
    pub fn swap_name(&mut self, thread: Tid, new: Option<&[u8]>) -> Vec<u8> {
        let name = self.names.entry(thread).or_default();
        let new = new.map_or_else(|| name.clone(), clip);
        std::mem::replace(name, new)
    }

    /// As `execve` does.
    pub fn name_after(&mut self, program: &Path) {
        self.swap_name(self.main, program.file_name().map(OsStrExt::as_bytes));
    }
}
