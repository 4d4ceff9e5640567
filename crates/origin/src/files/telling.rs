//! Which calls can tell another process that a file is ready. Writes on loan, and stores to a copied
//! mapping, must be in their files first.

use std::sync::atomic::Ordering::Relaxed;

use tessellate_hostfs::Kind;
use tessellate_linux::calls::{Caller, FileCall};

use super::Files;

impl Files {
    #[rustfmt::skip]
    pub fn may_tell(&self, caller: Caller, call: &FileCall) -> bool {
        use FileCall::*;
        let kind = |fd| Some(self.table(caller.process).ok()?.lock().get(fd).ok()?.kind);
        match *call {
            Write { fd, .. } | Copy { to: (fd, _), .. } => kind(fd) != Some(Kind::Device),
            Close(fd) | DuplicateOnto { onto: fd, .. } => {
                kind(fd) == Some(Kind::Stream) || self.has_locks.load(Relaxed)
            }
            // Any name may be a pipe's, at whose other end a process waits.
            Open { .. } => true,
            Change(_) | Socket(..) | CloseRange { .. } | LockRange { .. } | LockFile { .. } => true,

            // These make or set something that only the job has.
            Pipe { .. } | NewSocket { .. } | SocketPair { .. } | EventCounter { .. } | Timer { .. }
            | SwapTimer { .. } | MemoryFile { .. } | Epoll { .. } | EpollControl { .. }
            | Duplicate { .. } | Control { .. } | Device { .. } | ChangeDirectory(_) | SetUmask(_)
            | Loaded(_)
            // These only look, wait or sync.
            | Read { .. } | Seek { .. } | Poll { .. } | EpollWait { .. } | Status(_) | FileSystem(_)
            | Access { .. } | ReadLink(_) | List { .. } | Attribute { .. } | WorkingDirectory
            | Sync { .. } | SyncDisks { .. } | Advise { .. }
            // These go on with an earlier call.
            | ReadMore | ReadLocated { .. } | Unread { .. } | WriteMore(_) | GiveUp
            // These are our own, for mappings.
            | Map { .. } | Remapped { .. } | WillCopy(_) | ReadMapped { .. } | AccessMapped { .. }
            | ReviewDirect { .. } | ListCopies(_) | MakeDirect(_) | NoteDropped(_)
            | NoteStoresDropped(_) | NoteSaved(_) | WriteMapped { .. } | ForgetMapped(..)
            | MappedLen(_) | SyncMapped(_) | BeginSweep | EndSweep(_) | ListChanged | TakeChanged
            | TakeBehind | NoteNotPrivate(_) | ReadFilesLater => false,
        }
    }
}
