//! The files that describe the cluster as one machine, and the guest as a process on it.
//!
//! An open one is a real, anonymous file that holds its text, so that seeking, duplicating and
//! inheriting it need nothing special.

mod cpu;
mod machine;
mod process;
mod tree;

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use process::Task;
use rustix::fs::{MemfdFlags, OFlags, SeekFrom, fcntl_getfl, memfd_create, seek, tell};
use tessellate_hostfs::reopen;
use tessellate_linux::Errno;
use tessellate_linux::calls::{Entry, FileReply, Position};
use tessellate_types::Addr;

use super::Description;
use super::look::inode_of;
use super::read::span;
use super::request::{Outcome, Request, Stop};

pub enum Node {
    /// Its text is made only when it is wanted.
    Text(Compose),
    /// A thread's `comm`, which can be written.
    Name(Task),
    /// The caller's own `mem`, which it reads and writes itself.
    Memory,
    Directory(Vec<String>),
    Link(Vec<u8>),
    /// A link that leads to an open file, even one with no name.
    Descriptor(Arc<Description>),
}

type Compose = Box<dyn FnOnce(&Request) -> Outcome<Vec<u8>>>;

impl Node {
    fn text<T: Into<Vec<u8>>>(compose: impl FnOnce(&Request) -> Outcome<T> + 'static) -> Node {
        Node::Text(Box::new(|request| compose(request).map(Into::into)))
    }

    fn line(line: impl ToString) -> Node {
        let text = line.to_string() + "\n";
        Node::text(|_| Ok(text))
    }

    fn directory<T: ToString>(names: impl IntoIterator<Item = T>) -> Node {
        Node::Directory(names.into_iter().map(|name| name.to_string()).collect())
    }

    /// A real file to answer `stat`, `statfs` and `access` for it.
    pub fn lookalike(&self) -> &'static str {
        match self {
            Node::Text(_) | Node::Name(_) | Node::Memory => "/proc/version",
            Node::Directory(_) => "/proc/sys",
            Node::Link(_) | Node::Descriptor(_) => "/proc/self",
        }
    }
}

pub struct MadeUpFile {
    pub path: Vec<u8>,
    content: File,
    has_been_read: AtomicBool,
}

impl MadeUpFile {
    pub fn open(
        path: Vec<u8>,
        how: OFlags,
        text: &[u8],
        has_been_read: bool,
    ) -> io::Result<Arc<Description>> {
        let content = File::from(memfd_create("made-up", MemfdFlags::CLOEXEC)?);
        content.write_all_at(text, 0)?;
        let real = reopen(&content, how & OFlags::ACCMODE)?;
        let has_been_read = has_been_read.into();
        Description::with(real, Some(MadeUpFile { path, content, has_been_read }))
    }

    /// Its text, and whether that has been read.
    pub fn state(&self) -> io::Result<(Vec<u8>, bool)> {
        let mut text = vec![0; self.content.metadata()?.len() as usize];
        self.content.read_exact_at(&mut text, 0)?;
        Ok((text, self.has_been_read.load(Relaxed)))
    }
}

impl Request<'_> {
    pub fn open_made_up(
        &self,
        path: Vec<u8>,
        node: Node,
        how: OFlags,
    ) -> Outcome<Arc<Description>> {
        let text = match node {
            Node::Name(task) => (task.name(self) + "\n").into(),
            Node::Memory => Vec::new(),
            _ if how.intersects(OFlags::ACCMODE) => {
                // Not by its whole path, or each thread's would be reported.
                let name = path.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
                let what = format!("writing to `{}` in /proc or /sys", name.escape_ascii());
                return Err(Stop::Refused(what, Errno::EACCES));
            }
            Node::Link(_) | Node::Descriptor(_) => return Err(Errno::ELOOP.into()),
            Node::Text(_) if how.contains(OFlags::DIRECTORY) => return Err(Errno::ENOTDIR.into()),
            Node::Text(compose) => compose(self)?,
            Node::Directory(_) => Vec::new(),
        };
        Ok(MadeUpFile::open(path, how, &text, false)?)
    }

    /// Where a transfer starts, if the file is memory. It must not be open in the `wrong_way`.
    pub fn address_in_memory(
        &self,
        file: &Description,
        at: Position,
        wrong_way: OFlags,
    ) -> Outcome<Option<Addr>> {
        let Some(made_up) = &file.made_up else { return Ok(None) };
        if !matches!(self.look_up(&made_up.path)?, Some(Node::Memory)) {
            return Ok(None);
        }
        if fcntl_getfl(file)? & OFlags::ACCMODE == wrong_way {
            return Err(Errno::EBADF.into());
        }
        Ok(Some(Addr(span(file, at, 0)?.start)))
    }

    /// Programs keep these files open, and read them again from the start for fresh figures.
    pub fn refresh_made_up(&self, file: &Description, at: Position) -> Outcome<()> {
        let Some(MadeUpFile { path, content, has_been_read }) = &file.made_up else {
            return Ok(());
        };
        let compose: Compose = match self.look_up(path)? {
            Some(Node::Text(compose)) => compose,
            Some(Node::Name(task)) => Box::new(move |it| Ok((task.name(it) + "\n").into())),
            _ => return Err(Errno::EISDIR.into()),
        };
        if has_been_read.swap(true, Relaxed) && span(file, at, 0)?.start == 0 {
            let text = compose(self)?;
            content.write_all_at(&text, 0)?;
            content.set_len(text.len() as u64)?;
        }
        Ok(())
    }

    pub fn write_made_up(&self, file: &Description, bytes: &[u8]) -> Outcome {
        match self.look_up(&file.path()?)? {
            Some(Node::Name(task)) if fcntl_getfl(file)?.intersects(OFlags::ACCMODE) => {
                task.swap_name(self, Some(bytes)).ok_or(Errno::ESRCH)?;
                Ok(FileReply::Written { count: bytes.len() as u64, more: false })
            }
            _ => Err(Errno::EBADF.into()),
        }
    }

    /// The directory's offset counts entries.
    pub fn list_made_up(&self, directory: &Description, mut room: usize) -> Outcome {
        let path = directory.path()?;
        let Some(Node::Directory(names)) = self.look_up(&path)? else {
            return Err(Errno::ENOTDIR.into());
        };
        let names = [".", ".."].into_iter().chain(names.iter().map(String::as_str));
        let mut entries: Vec<Entry> = Vec::new();
        for (name, next) in names.zip(1..).skip(tell(directory)? as usize) {
            let whole_path = [&path[..], b"/", name.as_bytes()].concat();
            let kind = match self.look_up(&whole_path) {
                _ if name.starts_with('.') => libc::DT_DIR,
                Ok(Some(Node::Directory(_))) => libc::DT_DIR,
                Ok(Some(Node::Link(_) | Node::Descriptor(_))) => libc::DT_LNK,
                _ => libc::DT_REG,
            };
            let name = name.as_bytes().to_vec().into();
            let entry = Entry { inode: inode_of(&whole_path), next, kind, name };
            match room.checked_sub(entry.encoded_len()) {
                Some(left) => room = left,
                None if entries.is_empty() => return Err(Errno::EINVAL.into()),
                None => break,
            }
            entries.push(entry);
        }
        if let Some(last) = entries.last() {
            seek(directory, SeekFrom::Start(last.next))?;
        }
        Ok(FileReply::Entries(entries))
    }
}
