//! Without the undo log, nothing says what the job did after its checkpoint. So it goes on only on
//! the user's word. To help with that, the refusal lists what has changed where the job worked.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Error, Result, anyhow};
use rustix::fs::{FileType, Statx};
use tessellate_hostfs::{FileIdentity, Inode, Location, Time, time};

use super::Plan;
use crate::log::kept::{self, Form};
use crate::log::{Deed, remove_if_there};
use crate::saved::{Entry, MOST_AT_HOME, SavedFiles};

/// A sign of life, and a note that it has been made.
const SUSPICION: [&str; 2] = ["launcher-unknown", "suspected"];

impl Plan<'_> {
    /// The launchers' signs of life went with the log. This one stands for them until the files are
    /// back, unless the user removes it.
    pub(super) fn suspect_a_launcher(&self) -> Result<()> {
        if !self.fence.own(SUSPICION[1]).try_exists()? {
            SUSPICION.iter().try_for_each(|it| fs::write(self.fence.own(it), ""))?;
        }
        Ok(())
    }

    pub(super) fn drop_suspicion(&self) -> Result<()> {
        Ok(SUSPICION.iter().rev().try_for_each(|it| remove_if_there(&self.fence.own(it)))?)
    }

    /// Returns the names of files that the job has changed or deleted, and that the spare log had
    /// no room for. At most they can be moved back.
    pub(super) fn do_without_lost_copies(&mut self) -> Result<BTreeSet<Location>> {
        let mut lost = BTreeSet::new();
        for (&key, wanted) in self.files.iter_mut().filter(|it| it.1.saved.content.is_none()) {
            if wanted.has_copy() && !kept::path(self.fence, key, Form::Copy).try_exists()? {
                let was_written = wanted.was_ever_written();
                lost.extend(wanted.names.first().filter(|_| was_written).cloned());
                wanted.deeds.retain(|it| *it == Deed::Moved);
                (wanted.is_appended, wanted.is_left_to_user) = (false, was_written);
            }
        }
        let survivors = self.survey(None)?;
        for (key, wanted) in self.files.iter_mut().filter(|it| it.1.is_logged) {
            if wanted.is_only_copy() && !survivors.contains_key(key) {
                wanted.names.iter().for_each(|it| drop(self.names.remove(it)));
                lost.extend(wanted.names.drain(..));
            }
        }
        Ok(lost)
    }

    pub(super) fn refusal_without_log(
        &self,
        image: &SavedFiles,
        lost: &BTreeSet<Location>,
    ) -> Error {
        let refusal = "the undo log is gone, so nothing shows which files the job has changed, which \
            commands it has run or what it has sent since its last checkpoint; undo whatever must not \
            happen twice, and resume with --keep-new-files";
        match self.list_changes(image, lost).join(", ") {
            list if list.is_empty() => anyhow!(refusal),
            list => anyhow!(
                "{refusal}; remove what the job made, but put back as they were any older files that \
                 it moved or changed; these appeared or changed after the checkpoint: {list}"
            ),
        }
    }

    /// It can look only where the job is known to have worked.
    fn list_changes(&self, image: &SavedFiles, lost: &BTreeSet<Location>) -> Vec<String> {
        let mut directories: BTreeSet<PathBuf> = env::current_dir().into_iter().collect();
        for (location, entry) in &image.names {
            directories.extend(location.parent().map(Path::to_owned));
            directories
                .extend(matches!(entry, Entry::Directory(_)).then(|| location.to_path_buf()));
        }
        let is_searched = |path: &Path| directories.iter().any(|it| it.starts_with(path));
        let mut to_search = Vec::from_iter(directories.iter().map(|it| (it.clone(), false)));
        let (past, mut new) = (Past::of(image), Vec::new());
        let mut list = Vec::from_iter(lost.iter().map(|it| format!("{} (older)", shell_word(it))));
        while let Some((directory, is_in_new)) = to_search.pop() {
            for path in fs::read_dir(directory).into_iter().flatten().flatten().map(|it| it.path())
            {
                let changed = self
                    .if_changed(image, &path)
                    .filter(|_| !is_searched(&path) && !lost.contains(&path.as_path().into()));
                let Some(status) = changed else { continue };
                let is_directory = FileType::from_raw_mode(status.stx_mode.into()).is_dir();
                let (word, is_older) =
                    (shell_word(&path), past.is_older(&path, &status, is_in_new));
                match past.name_of(&path, &status) {
                    Some(old) if old != path => {
                        list.push(format!("{word} (was {})", shell_word(old)));
                    }
                    Some(_) if is_older && is_directory => to_search.push((path, false)),
                    _ if is_older => list.push(format!("{word} (older)")),
                    _ => {
                        new.extend((!is_in_new).then_some(word));
                        // Something older may have been moved into it.
                        to_search.extend(is_directory.then_some((path, true)));
                    }
                }
            }
        }
        list.append(&mut new);
        list
    }

    pub(super) fn if_changed(&self, image: &SavedFiles, path: &Path) -> Option<Statx> {
        let location = Location::from(path);
        let status = location.examine().ok()??;
        let is_known = self.names.contains_key(&location) || image.inputs.has(&location);
        let is_ours = self.launch.is_on_way_to_undo(path)
            || self
                .launch
                .given
                .slots()
                .values()
                .any(|slot| slot.inode == Inode::of_statx(&status));
        // A rename, too, sets this time.
        (!is_known && !is_ours && time(status.stx_ctime) >= image.cut_at).then_some(status)
    }
}

/// What was there at the cut, by its inode's number.
struct Past<'a> {
    image: &'a SavedFiles,
    /// The working directory, if the checkpoint lists all of it.
    home: Option<PathBuf>,
    /// The files, links and pipes that the checkpoint can make again, each with how many of its
    /// names that would leave out.
    saved: BTreeMap<(u64, Time), u32>,
    /// The names that it cannot bring back, as far as they are known.
    names: BTreeMap<u64, Vec<&'a Location>>,
}

impl<'a> Past<'a> {
    fn of(image: &'a SavedFiles) -> Past<'a> {
        let (mut saved, mut names) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (name, entry) in &image.names {
            let (attributes, links) = match entry {
                Entry::Absent => continue,
                Entry::Directory(it) => (it, None),
                Entry::Symlink(_, it) | Entry::Special(_, it) => (it, Some(it.links)),
                Entry::File(key) => {
                    let file = &image.files[key];
                    (&file.attributes, file.content.as_ref().map(|_| file.links))
                }
            };
            let FileIdentity { inode, born, .. } = attributes.real;
            match links.map(|links| saved.entry((inode.number, born)).or_insert(links)) {
                Some(left_out) => *left_out = left_out.saturating_sub(1),
                None => names.entry(inode.number).or_default().push(name),
            }
        }
        for file in image.files.values().filter(|it| it.content.is_some()) {
            let FileIdentity { inode, born, .. } = file.attributes.real;
            saved.entry((inode.number, born)).or_insert(file.links);
        }
        let inputs = image.inputs.names().filter_map(|it| Some((it, it.status().ok()??.st_ino)));
        for (name, number) in image.at_home.iter().map(|(name, &it)| (name, it)).chain(inputs) {
            if !image.names.contains_key(name) {
                names.entry(number).or_default().push(name);
            }
        }
        let home = env::current_dir().ok().filter(|_| image.at_home.len() < MOST_AT_HOME);
        Past { image, home, saved, names }
    }

    fn names(&self, status: &Statx) -> impl Iterator<Item = &'a Location> {
        self.names.get(&status.stx_ino).into_iter().flatten().copied()
    }

    /// Whether to remove the name might lose something that was there at the cut, be it only a link.
    fn is_older(&self, path: &Path, status: &Statx, is_in_new: bool) -> bool {
        let born = time(status.stx_btime);
        let left_out = self.saved.get(&(status.stx_ino, born));
        let is_new_name = is_in_new
            || left_out == Some(&0)
            || path.parent() == self.home.as_deref()
                && !self.image.at_home.contains_key(&path.into());
        let is_safe = left_out.is_some()
            || self.names(status).any(|it| **it != *path && it.leads_to(Inode::of_statx(status)));
        let was_here = self.names(status).any(|it| **it == *path) && born == Time::default();
        was_here || born != Time::default() && born < self.image.cut_at && !(is_new_name && is_safe)
    }

    /// The name that it had, if that is known, and is this one or is free.
    fn name_of(&self, path: &Path, status: &Statx) -> Option<&'a Path> {
        let is_free = |it: &&Location| it.status().is_ok_and(|status| status.is_none());
        let same = self.names(status).find(|it| ***it == *path);
        let old = same.or_else(|| self.names(status).find(is_free))?;
        (time(status.stx_btime) <= self.image.cut_at).then_some(old)
    }
}

/// The user must be able to remove what is listed, whatever bytes its name has.
pub(super) fn shell_word(path: &Path) -> String {
    let is_plain = |byte: &u8| byte.is_ascii_alphanumeric() || b"/._-+".contains(byte);
    let spell = |byte: &u8| match is_plain(byte) {
        true => char::from(*byte).to_string(),
        false => format!("\\x{byte:02x}"),
    };
    let bytes = path.as_os_str().as_encoded_bytes();
    let word = String::from_iter(bytes.iter().map(spell));
    if bytes.iter().all(is_plain) { word } else { format!("$'{word}'") }
}
