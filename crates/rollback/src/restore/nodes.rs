//! Putting back symbolic links, FIFOs, sockets and devices, which are all called nodes here.
//!
//! Each keeps its inode if that can be found, since another process may serve it, and it may have
//! names that we do not know. Otherwise it is made anew.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{AtFlags, CWD, FileType, Mode, Statx, makedev, mknodat};
use tessellate_hostfs::{Attributes, Inode, Location, examine_at};

use super::Plan;
use super::content::{Staged, Way};
use crate::log::kept;
use crate::observer::Observer;
use crate::saved::Entry;
use crate::tracker::keeping::Kept;

struct Node<'a> {
    attributes: &'a Attributes,
    /// A symbolic link's.
    target: Option<&'a Location>,
    device: u64,
    names: Vec<&'a Location>,
    found: Option<Staged>,
}

/// The nodes that are there now, by their inodes' numbers. A kept link has no name.
type Index<'a> = BTreeMap<u64, Vec<(Option<&'a Location>, PathBuf, Statx)>>;

impl Node<'_> {
    /// Whether the program could not tell them apart.
    fn is_like(&self, path: &Path, status: &Statx) -> Result<bool> {
        let file_type = FileType::from_raw_mode(status.stx_mode.into());
        Ok(match self.target {
            _ if file_type != self.attributes.file_type() => false,
            Some(target) => Location::from(fs::read_link(path)?) == *target,
            None => makedev(status.stx_rdev_major, status.stx_rdev_minor) == self.device,
        })
    }

    fn make(&self, path: PathBuf) -> Result<Staged> {
        let (file_type, mode) = (self.attributes.file_type(), Mode::RUSR | Mode::WUSR);
        match self.target {
            Some(target) => symlink(&**target, &path)?,
            None => mknodat(CWD, &path, file_type, mode, self.device)?,
        }
        Staged::new(Way::Name(path))
    }
}

impl Plan<'_> {
    pub(super) fn place_nodes(&self, observer: &dyn Observer) -> Result<()> {
        let mut nodes = self.nodes();
        self.find_nodes(&mut nodes)?;
        let strays = nodes.iter_mut().enumerate().filter_map(|(number, node)| {
            let draft = self.scratch.draft(node.names[0], format!("node-{number}"));
            Some((node.found.as_mut()?, draft))
        });
        self.gather_strays(strays)?;
        for mut node in nodes {
            for name in node.names.clone() {
                let placed = match &mut node.found {
                    Some(found) => self.place_file(name, found, observer),
                    None => (self.clear(name, observer))
                        .and_then(|()| node.make(self.fence.through(name)))
                        .map(|made| node.found = Some(made)),
                };
                placed.with_context(|| format!("restoring {}", name.display()))?;
            }
        }
        Ok(Kept::new(self.fence.clone()).unlink_nodes(|_, _| true)?)
    }

    fn nodes(&self) -> Vec<Node<'_>> {
        let mut nodes = BTreeMap::new();
        for (name, entry) in &self.names {
            let (attributes, target, device) = match entry {
                Entry::Symlink(target, it) => (it, Some(target), 0),
                Entry::Special(device, it) => (it, None, *device),
                _ => continue,
            };
            let node = Node { attributes, target, device, names: Vec::new(), found: None };
            let key = (attributes.identity.inode, attributes.mode & libc::S_IFMT, target);
            nodes.entry(key).or_insert(node).names.push(name);
        }
        nodes.into_values().collect()
    }

    /// Those that still have their inodes choose first. The others make do with what is at their names.
    fn find_nodes(&self, nodes: &mut [Node]) -> Result<()> {
        let index = if nodes.is_empty() { Index::new() } else { self.index_nodes()? };
        let mut taken = BTreeSet::new();
        for node in nodes.iter_mut() {
            let is_own = |name: Option<&Location>| {
                name.is_some_and(|name| node.names.binary_search(&name).is_ok())
            };
            let alike = index.get(&node.attributes.real.inode.number).into_iter().flatten();
            let same = alike.filter(|(name, _, it)| node.attributes.are_of(it, is_own(*name)));
            if let Some((name, path, status)) = same.min_by_key(|(name, ..)| !is_own(*name))
                && node.is_like(path, status)?
                && taken.insert(Inode::of_statx(status))
            {
                let stray = name.filter(|it| !is_own(Some(it))).cloned();
                node.found = Some(Staged { stray, ..Staged::new(Way::Name(path.clone()))? });
            }
        }
        for node in nodes.iter_mut().filter(|it| it.found.is_none()) {
            let name = node.names[0];
            if let Some(status) = name.examine()?
                && node.is_like(name, &status)?
                && taken.insert(Inode::of_statx(&status))
            {
                node.found = Some(Staged::new(Way::Name(name.to_path_buf()))?);
            }
        }
        Ok(())
    }

    fn index_nodes(&self) -> Result<Index<'_>> {
        let mut index = Index::new();
        let mut add = |name, path, status: Statx| {
            let file_type = FileType::from_raw_mode(status.stx_mode.into());
            if !file_type.is_file() && !file_type.is_dir() {
                index.entry(status.stx_ino).or_default().push((name, path, status));
            }
        };
        for name in self.names.keys() {
            name.examine()?.inspect(|&status| add(Some(name), name.to_path_buf(), status));
        }
        for path in kept::nodes(self.fence)? {
            let status = examine_at(CWD, &path, AtFlags::SYMLINK_NOFOLLOW)?;
            add(None, path, status);
        }
        Ok(index)
    }
}
