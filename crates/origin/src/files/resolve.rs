//! Finding what a guest's path leads to.
//!
//! The kernel would take `/proc/self` to mean the launcher, and any path can lead there through a
//! symbolic link, as `/dev/stdout` does. So we walk each path first. If it never enters the tree
//! that we make up, the kernel gets it unchanged, and is the only judge of it.

use std::ffi::OsStr;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::sync::Arc;

use rustix::fs::{AtFlags, Mode, OFlags, openat, readlink, readlinkat_raw};
use tessellate_hostfs::{MOST_LINKS, magic_link, scratch};
use tessellate_linux::Errno;
use tessellate_linux::calls::{Caller, Fd, FileCall, Path, Subject};
use tessellate_types::NodeId;

use super::made_up::Node;
use super::request::{Outcome, Request, Stop};
use super::{Description, Files};
use crate::OriginState;

pub enum Target {
    Real(Name),
    /// With its absolute path.
    MadeUp(Vec<u8>, Node),
}

/// The arguments of a real `*at` call.
#[derive(Clone)]
pub struct Name {
    pub from: Arc<Description>,
    pub path: Vec<u8>,
    /// `SYMLINK_NOFOLLOW`, or `EMPTY_PATH` if `from` itself is meant.
    pub flags: AtFlags,
}

impl Name {
    fn new(from: Arc<Description>, path: impl Into<Vec<u8>>, follow: bool) -> Name {
        let flags = if follow { AtFlags::empty() } else { AtFlags::SYMLINK_NOFOLLOW };
        Name { from, path: path.into(), flags }
    }

    pub fn follows(&self) -> bool {
        !self.flags.contains(AtFlags::SYMLINK_NOFOLLOW)
    }

    /// Marks the directory that its last part is in.
    pub fn directory(&self) -> Outcome<OwnedFd> {
        let end = self.path.iter().rposition(|&byte| byte != b'/').unwrap_or(0);
        let split = self.path[..end].iter().rposition(|&byte| byte == b'/');
        let path = [&self.path[..split.map_or(0, |slash| slash + 1)], b"."].concat();
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        Ok(openat(&self.from, path, flags, Mode::empty())?)
    }

    /// For calls that have no `*at` form.
    pub fn absolute(&self) -> Vec<u8> {
        match self.path.first() {
            None if self.flags.contains(AtFlags::EMPTY_PATH) => magic_link(&self.from).into(),
            None | Some(b'/') => self.path.clone(),
            Some(_) => [magic_link(&self.from).as_bytes(), b"/", &self.path].concat(),
        }
    }
}

impl Files {
    /// The launcher's name for the program at a guest's path, and the descriptor that this goes through.
    pub fn find_program(
        &self,
        job: &OriginState,
        caller: Caller,
        text: &[u8],
    ) -> Result<(Vec<u8>, Option<Arc<Description>>), Errno> {
        let request = Request {
            files: self,
            node: NodeId(0),
            job,
            caller,
            cancel: &Default::default(),
            may_wait: true,
            exclusions: Default::default(),
            settled: None,
            survey: None,
            deadline: None,
            is_rest: false,
            need: super::abroad::need_of(&FileCall::GiveUp),
            kept: Default::default(),
        };
        match request.walk(&Path { from: Fd::CWD, text: text.to_vec().into() }, true) {
            Ok(Target::Real(Name { from, path, .. })) => {
                let is_descriptor = path == magic_link(&from).as_bytes();
                Ok((path, is_descriptor.then_some(from)))
            }
            Err(Stop::Failed(errno) | Stop::Refused(_, errno)) => Err(errno),
            Ok(Target::MadeUp(..)) | Err(_) => Err(Errno::EACCES),
        }
    }
}

impl Request<'_> {
    pub fn target(&self, subject: &Subject) -> Outcome<Target> {
        match subject {
            Subject::Named { path, follow } => self.resolve(path, *follow),
            Subject::Open(fd) => {
                let from = self.file(*fd)?;
                self.made_up_or(from, |from| Name {
                    from,
                    path: vec![],
                    flags: AtFlags::EMPTY_PATH,
                })
            }
        }
    }

    /// Something real that has the same kind, permissions and file system as the subject.
    pub fn lookalike(&self, target: Target) -> Outcome<Name> {
        match target {
            Target::Real(name) => Ok(name),
            Target::MadeUp(_, node) => Ok(Name::new(self.start(Fd::CWD)?, node.lookalike(), false)),
        }
    }

    pub fn resolve(&self, path: &Path, follow: bool) -> Outcome<Target> {
        let target = self.walk(path, follow)?;
        if let Target::Real(name) = &target {
            self.check_world(name)?;
            let path = || OsStr::from_bytes(&name.absolute()).into();
            if self.files.rollback.as_ref().is_some_and(|it| it.host.is_yet_to_be_made(path)) {
                return Err(Errno::ENOENT.into());
            }
        }
        Ok(target)
    }

    /// Like [`Request::resolve`], but it also finds a directory that a rollback has left standing.
    pub fn resolve_hidden(&self, path: &Path) -> Option<Name> {
        if let Ok(Target::Real(name)) = self.walk(path, false) { Some(name) } else { None }
    }

    fn walk(&self, path: &Path, follow: bool) -> Outcome<Target> {
        let is_absolute = path.text.starts_with(b"/");
        let from = self.start(if is_absolute { Fd::CWD } else { path.from })?;
        if !is_absolute && !scratch::has_moved() && is_plainly_below(&from, &path.text) {
            return Ok(Target::Real(Name::new(from, path.text.to_vec(), follow)));
        }
        // A directory too deep to have a path is not in `/proc`.
        let at = if is_absolute { Vec::new() } else { from.path().unwrap_or_default() };
        let mut walk = Walk { at, ahead: Vec::new(), links: 0 };
        walk.splice(&path.text)?;
        let mut is_diverted = from.made_up.is_some();
        while walk.step() {
            if let Some(present) = scratch::to_present(OsStr::from_bytes(&walk.at).as_ref()) {
                (walk.at, is_diverted) = (present.into_os_string().into_vec(), true);
            }
            let node = self.look_up(&walk.at)?;
            is_diverted |= node.is_some();
            match node {
                _ if walk.ahead.is_empty() && !follow => {}
                Some(Node::Descriptor(file)) if walk.ahead.is_empty() => {
                    let link = magic_link(&file);
                    return self.made_up_or(file, |file| Name::new(file, link, true));
                }
                Some(Node::Descriptor(file)) => walk.follow(&file.path()?)?,
                Some(Node::Link(target)) => walk.follow(&target)?,
                Some(Node::Text(_) | Node::Name(_) | Node::Memory) if !walk.ahead.is_empty() => {
                    return Err(Errno::ENOTDIR.into());
                }
                Some(Node::Text(_) | Node::Name(_) | Node::Memory | Node::Directory(_)) => {}
                None => {
                    if let Ok(target) = readlink(self.for_kernel(walk.at.clone()), Vec::new()) {
                        walk.follow(target.as_bytes())?;
                    }
                }
            }
        }
        if !is_diverted {
            return Ok(Target::Real(Name::new(from, path.text.to_vec(), follow)));
        }
        Ok(match self.look_up(&walk.at)? {
            Some(node) => Target::MadeUp(walk.at, node),
            None => {
                if walk.at.is_empty() || path.text.ends_with(b"/") {
                    walk.at.push(b'/');
                }
                Target::Real(Name::new(from, self.for_kernel(walk.at), follow))
            }
        })
    }

    fn start(&self, from: Fd) -> Outcome<Arc<Description>> {
        self.with_table(
            |table| if from == Fd::CWD { Ok(table.cwd.clone()) } else { table.get(from) },
        )
    }

    fn made_up_or(
        &self,
        file: Arc<Description>,
        name: impl FnOnce(Arc<Description>) -> Name,
    ) -> Outcome<Target> {
        let Some(made_up) = &file.made_up else { return Ok(Target::Real(name(file))) };
        let node = self.look_up(&made_up.path)?.ok_or(Errno::ENOENT)?;
        Ok(Target::MadeUp(made_up.path.clone(), node))
    }
}

/// Whether a relative path only goes down, through no link, from where nothing is made up.
/// Most do, and that takes half the time of a walk to find out.
fn is_plainly_below(from: &Description, path: &[u8]) -> bool {
    // Nothing can be renamed into these, or out of them.
    let is_ordinary =
        |at: Vec<u8>| at != b"/" && !at.starts_with(b"/proc") && !at.starts_with(b"/sys");
    let mut prefixes = (1..=path.len()).filter(|&end| path.get(end).is_none_or(|&it| it == b'/'));
    *from.is_ordinary.get_or_init(|| from.path().is_ok_and(is_ordinary))
        && path.split(|&byte| byte == b'/').all(|name| name != b"..")
        && prefixes.all(|end| readlinkat_raw(from, &path[..end], &mut [0]).is_err())
}

struct Walk {
    /// An absolute path without links. The root is empty, or a lone slash at the start.
    at: Vec<u8>,
    /// The names still to come, last first. A trailing slash counts as one.
    ahead: Vec<Vec<u8>>,
    links: u32,
}

impl Walk {
    /// Moves to the next name that is not `.` or `..`, if there is one.
    fn step(&mut self) -> bool {
        while let Some(name) = self.ahead.pop() {
            match &name[..] {
                b"" | b"." => {}
                b".." => self.go_up(),
                name => {
                    self.at.extend([b"/", name].concat());
                    return true;
                }
            }
        }
        false
    }

    fn go_up(&mut self) {
        self.at.truncate(self.at.iter().rposition(|&byte| byte == b'/').unwrap_or(0));
    }

    /// Replaces the name just reached, which is a link.
    fn follow(&mut self, target: &[u8]) -> Result<(), Errno> {
        self.links += 1;
        self.go_up();
        self.splice(target)
    }

    fn splice(&mut self, path: &[u8]) -> Result<(), Errno> {
        if path.starts_with(b"/") || self.at == b"/" {
            self.at.clear();
        }
        self.ahead.extend(path.rsplit(|&byte| byte == b'/').map(<[u8]>::to_vec));
        if self.links > MOST_LINKS { Err(Errno::ELOOP) } else { Ok(()) }
    }
}
