//! What a thread can ask of the origin, and what it hears back.

mod births;
mod file;
mod layout;
mod mapped;
mod process;
mod records;
mod segment;
mod semaphore;
mod signal;
mod socket;
mod survey;
mod terms;

pub use births::*;
pub use file::*;
pub use layout::*;
pub use mapped::*;
pub use process::*;
pub use records::*;
pub use segment::*;
pub use semaphore::*;
use serde::{Deserialize, Serialize};
pub use signal::*;
pub use socket::*;
pub use survey::*;
pub use terms::*;
use tessellate_types::Tid;

/// Who asks. `process` differs from the job's only in a child that has not yet called `execve`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    pub process: Tid,
    pub thread: Tid,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Call {
    File(FileCall),
    Process(ProcessCall),
    /// A second attempt. It is no kind of `FileCall`, so that messages cannot nest without limit.
    FileAgain(Prerequisite, Box<FileCall>),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    File(FileReply),
    Process(ProcessReply),
    /// Nothing was done, because the call could tell another process of stores that are not yet in
    /// their file. It comes back.
    Unsaved(Box<Call>),
}

impl Reply {
    /// The thread that the call has made, if any.
    pub fn new_thread(&self) -> Option<Tid> {
        match self {
            Reply::Process(ProcessReply::NewThread(new)) => Some(new.tid),
            _ => None,
        }
    }
}
