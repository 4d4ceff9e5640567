//! The file of `--trace`. If it cannot be written, the job goes on without it.

use std::io;
use std::path::PathBuf;

use parking_lot::Mutex;
use tessellate_trace::file::Writer;
use tessellate_types::NodeId;

use crate::tell_user;

#[derive(Default)]
pub struct TraceFile(Mutex<Option<Writer>>);

impl TraceFile {
    pub fn set(&self, writer: Option<Writer>) {
        *self.0.lock() = writer;
    }

    pub fn is_on(&self) -> bool {
        self.0.lock().is_some()
    }

    pub fn add_batch(&self, node: NodeId, batch: &[u8]) {
        self.write(|writer| writer.add_batch(node, batch));
    }

    pub fn set_files(&self, files: &[PathBuf]) {
        self.write(|writer| writer.set_files(files));
    }

    fn write(&self, append: impl FnOnce(&mut Writer) -> io::Result<()>) {
        let mut writer = self.0.lock();
        if let Some(Err(error)) = writer.as_mut().map(append) {
            *writer = None;
            tell_user(format_args!("warning: the trace ends here: {error}"));
        }
    }
}
