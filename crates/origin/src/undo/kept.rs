//! Data that was there before the job, kept in the undo directory while a rollback could need it.
//!
//! What the job has written is never kept here: at any cut, either the image has it, or the file
//! did not exist yet, or it was kept before the first write.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Seek};
use std::os::fd::BorrowedFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::fs::{AtFlags, CWD, linkat};

use super::fence::{Fence, remove_if_there};
use super::file::Tracked;
use super::saved::{Key, Location, Mark};
use crate::disk;
use crate::files::magic_link;

const PREFIX: &str = "kept-";

#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    /// Enough while the content stays as it is. The file is held, so that it keeps its key.
    Link,
    Copy,
}

pub struct Kept {
    fence: Arc<Fence>,
    files: BTreeMap<Key, Item>,
}

struct Item {
    /// `None` if a child may have changed the original since it was copied.
    form: Option<Form>,
    last_needed: Mark,
    _original: Option<Arc<Tracked>>,
}

pub fn path(fence: &Fence, key: Key, form: Form) -> PathBuf {
    fence.own(format!("{PREFIX}{key}.{}", if form == Form::Link { "link" } else { "copy" }))
}

/// A copy wins: the link may have been written since.
pub fn find(fence: &Fence, key: Key) -> Option<Form> {
    [Form::Copy, Form::Link].into_iter().find(|&form| path(fence, key, form).exists())
}

impl Kept {
    pub fn new(fence: Arc<Fence>) -> Kept {
        Kept { fence, files: BTreeMap::new() }
    }

    /// An earlier epoch kept it.
    pub fn adopt(&mut self, key: Key, form: Form, original: Option<Arc<Tracked>>, now: Mark) {
        self.files.insert(key, Item { form: Some(form), last_needed: now, _original: original });
    }

    pub fn has_link(&self, key: Key) -> bool {
        self.files.get(&key).is_some_and(|item| item.form == Some(Form::Link))
    }

    /// Copies where a link is enough but impossible, as between file systems.
    pub fn keep(
        &mut self,
        file: &Arc<Tracked>,
        open: BorrowedFd,
        enough: Form,
        now: Mark,
    ) -> Result<()> {
        let known = self.files.get(&file.key).and_then(|item| item.form);
        let form = match known {
            Some(form) if form == Form::Copy || form == enough => form,
            _ => {
                let is_linked = enough == Form::Link && self.link(file, open).is_ok();
                if !is_linked {
                    let keeping = || format!("keeping {}", Location::shown(open).display());
                    self.copy(file, open).with_context(keeping)?;
                }
                self.fence.sync_directory()?;
                if is_linked { Form::Link } else { Form::Copy }
            }
        };
        self.adopt(file.key, form, (form == Form::Link).then(|| file.clone()), now);
        Ok(())
    }

    fn link(&self, file: &Tracked, open: BorrowedFd) -> io::Result<()> {
        let link = path(&self.fence, file.key, Form::Link);
        linkat(CWD, magic_link(open), CWD, link, AtFlags::SYMLINK_FOLLOW)?;
        remove_if_there(&path(&self.fence, file.key, Form::Copy))
    }

    fn copy(&self, file: &Tracked, open: BorrowedFd) -> io::Result<()> {
        let draft = self.fence.own(format!("{PREFIX}{}.draft", file.key));
        remove_if_there(&draft)?;
        let mut copy = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        file.state.lock().read(open, |mut original| {
            original.rewind()?;
            io::copy(&mut original, &mut copy)
        })?;
        disk::sync(&copy)?;
        fs::rename(draft, path(&self.fence, file.key, Form::Copy))?;
        remove_if_there(&path(&self.fence, file.key, Form::Link))
    }

    pub fn doubt_copies(&mut self) {
        self.files
            .values_mut()
            .for_each(|item| item.form = item.form.filter(|&it| it == Form::Link));
    }

    /// Also sweeps up what an earlier launcher left.
    pub fn discard_before(&mut self, mark: Mark) -> io::Result<()> {
        self.files.retain(|_, item| item.last_needed >= mark);
        let needed: std::collections::BTreeSet<_> = self.files.keys().map(Key::to_string).collect();
        for name in self.fence.list(PREFIX)? {
            if !name.split_once('.').is_some_and(|(key, _)| needed.contains(key)) {
                fs::remove_file(self.fence.own(format!("{PREFIX}{name}")))?;
            }
        }
        Ok(())
    }
}
