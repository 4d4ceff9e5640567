//! What must be recorded before a file loses a name, and noted afterwards.
//!
//! A file that only moves gets no link: a restore finds it where it went. A small one is copied, in
//! case others remove it from there.

use std::fs;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use rustix::fs::{Access, AtFlags, CWD, FileType, Statx, accessat, fstatfs};
use tessellate_hostfs::{
    Attributes, Inode, Kind, Location, disk, examine, examine_at, is_silly_name, time,
};
use tessellate_identity::{Link, Usage};

use super::Tracker;
use super::ledger::{Found, Ledger};
use super::remade::Watch;
use crate::file::{State, Tracked};
use crate::locks::LONGEST_IN_NAME_LOCK;
use crate::log::kept::Form;
use crate::log::{Deed, Record, Removed};
use crate::saved::Entry;

/// What a call will have done to names, if it succeeds.
#[derive(Default)]
pub struct Renaming {
    gained: Vec<(Arc<Tracked>, Location)>,
    /// The old and new names of files, and whether the job has yet to write them.
    carried: Vec<(Location, Location, bool)>,
    /// Others' symbolic links that it moves.
    links: Vec<(Location, Link)>,
    /// The file that it moves by its own name.
    moved: Option<Found>,
    /// The file that it unlinks.
    loser: Option<Arc<Tracked>>,
    /// The file that it moves or alters, and where that will be.
    subject: Option<(Arc<Tracked>, Location)>,
    /// The name that it makes, if that has just been logged as absent.
    new_name: Option<Location>,
    /// Others that are not the job's, and are in the log only for this call.
    strangers: Vec<Location>,
    /// The name that it removes or moves, and what has it, if that may be a lock.
    old_name: Option<(Location, Option<Removed>)>,
    /// The name that it makes, if the job had released that.
    retaken: Option<Location>,
    /// The name that it removes, if that is another's and looks like a lock.
    cleared: Option<Location>,
    /// The name that it makes, if others have taken an output from there.
    remade: Option<Location>,
    /// The name that it replaces, if they may yet do so.
    watched: Option<(Location, Watch)>,
}

impl Tracker {
    /// Only a checkpoint ends the time in which a failure would halt the job.
    pub fn hasten_checkpoint(&self) {
        self.observer.wants_checkpoint();
    }
}

impl Ledger {
    /// Records go by path, so a name must not be known by two.
    pub fn by_usual_path(&mut self, name: Location) -> Result<Location> {
        let Some(parent) = name.parent().map(Location::from) else { return Ok(name) };
        let Some(inode) = parent.status()?.as_ref().map(Inode::of) else { return Ok(name) };
        match self.directories.get(&inode) {
            Some(usual) if *usual == parent => {}
            Some(usual) if usual.leads_to(inode) => return Ok(name.moved(&parent, usual)),
            // A mount that is read-only would be no way back.
            _ if accessat(CWD, &*parent, Access::WRITE_OK, AtFlags::EACCESS).is_err() => {}
            _ => drop(self.directories.insert(inode, parent)),
        }
        Ok(name)
    }

    /// Something is about to get this name.
    pub fn will_make(&mut self, name: &Location, renaming: &mut Renaming) -> Result<()> {
        let is_first = !self.touched.contains(name);
        // A network file system remembers that a name was absent, until it looks at the directory.
        name.parent().filter(|_| is_first).inspect(|it| tessellate_sys::revalidate(it));
        renaming.retaken = self.turns.released.get(name).cloned();
        // It may go between our look and the call, which succeeds only if it has.
        renaming.remade = self.should_have_output(name).then(|| name.clone());
        if name.find()?.is_none() && self.touch(name)?.is_none() && is_first {
            renaming.new_name = Some(name.clone());
        }
        Ok(())
    }

    /// What has this name is the job's own.
    pub fn has_made(&mut self, name: &Location) -> Result<()> {
        self.was_born(name)?;
        let Some(status) = name.examine()? else { return Ok(()) };
        let inode = Inode::of_statx(&status);
        match FileType::from_raw_mode(status.stx_mode.into()) {
            FileType::Directory => {}
            FileType::RegularFile => {
                self.known(inode, Some(name)).inspect(|it| it.state.lock().is_own = true);
            }
            _ => drop(self.kept.own_nodes.insert(inode, time(status.stx_btime))),
        }
        Ok(())
    }

    pub fn will_alter(
        &mut self,
        name: &Location,
        is_link: bool,
        renaming: &mut Renaming,
    ) -> Result<()> {
        renaming.subject = self.touch(name)?.map(|(file, _)| (file, name.clone()));
        if let Some((file, _)) = renaming.subject.as_ref().filter(|_| is_link) {
            self.will_do(file, Deed::Relinked);
        } else if let Some((file, _)) = &renaming.subject {
            self.will_alter_file(file);
            if !file.state.lock().is_written {
                self.log.want_spare(None);
            }
        }
        Ok(())
    }

    /// The file that was last said to be altered is about to get this name too.
    pub fn will_link(&mut self, name: &Location, renaming: &mut Renaming) -> Result<()> {
        let source = renaming.subject.as_ref();
        renaming.carried.extend(
            source.map(|(file, from)| (from.clone(), name.clone(), !file.state.lock().is_written)),
        );
        self.will_make(name, renaming)
    }

    /// It must have just been looked at.
    pub fn will_alter_file(&mut self, file: &Tracked) {
        self.touch_file(file);
        self.will_do(file, Deed::Altered);
    }

    pub fn has_emptied(&mut self, file: &Tracked) -> Result<()> {
        if !std::mem::replace(&mut file.state.lock().is_own, true) {
            self.will_do(file, Deed::Emptied);
            self.log.flush()?;
        }
        Ok(())
    }

    pub fn will_remove(&mut self, name: &Location, renaming: &mut Renaming) -> Result<()> {
        renaming.old_name = Some((name.clone(), self.may_release(name)?));
        self.note_if_cleared(name, renaming)?;
        self.will_unlink(name, renaming)
    }

    fn will_unlink(&mut self, name: &Location, renaming: &mut Renaming) -> Result<()> {
        let Some((file, found)) = self.will_lose(name, renaming)? else {
            return self.keep_node(name);
        };
        let state = file.state.lock();
        let is_known = |it: &&Location| self.touched.contains(it) || self.names.contains_key(it);
        let known = state.names.iter().filter(is_known).filter(|it| it.leads_to(file.inode));
        let has_unknown_names = state.links > 1 && state.links as usize > known.count();
        let (is_written, is_last_name) = (state.is_written, state.links <= 1);
        drop(state);
        if is_last_name {
            self.keep_others_bytes(&file, found.as_fd(), 0)?;
        }
        // A restore must reach what those lead to.
        let needs_link = has_unknown_names || !is_written && !self.kept.has_copy(file.key);
        let is_linked = needs_link && self.kept.link(&file, found.as_fd(), self.log.mark)?;
        if !is_written && (!is_linked || self.kept.has_copy(file.key)) {
            self.keep_copy(&file, found.as_fd())?;
        } else if !is_written {
            self.log.want_spare(Some(self.kept.path(file.key, Form::Link)));
        }
        if disk::may_be_remote(&found) {
            self.busy.await_close(file.inode);
            file.state.lock().let_go(found);
        } else {
            file.state.lock().do_without_names(found);
        }
        renaming.loser = Some(file);
        Ok(())
    }

    /// Another like it would not do if it has other names, or if a process serves it.
    fn keep_node(&mut self, name: &Location) -> Result<()> {
        let Some(found) = name.find()? else { return Ok(()) };
        let status = examine(&found)?;
        let (inode, file_type) =
            (Inode::of_statx(&status), FileType::from_raw_mode(status.stx_mode.into()));
        if !file_type.is_dir() && (status.stx_nlink > 1 || !file_type.is_symlink()) {
            self.kept.link_node(inode, found.as_fd(), self.log.mark)?;
            if !self.kept.has_node(inode) && self.is_irreplaceable(&status) {
                self.irreversible(format!(
                    "removed the special file or link {} from a file system on which it cannot be kept",
                    name.display()
                ));
            }
        }
        if file_type.is_symlink()
            && self.kept.own_nodes.get(&inode) != Some(&time(status.stx_btime))
        {
            self.log.add(Record::TookLink {
                name: name.clone(),
                target: fs::read_link(&**name)?.into(),
            });
        }
        if status.stx_nlink == 1 {
            self.kept.own_nodes.remove(&inode);
        }
        Ok(())
    }

    /// Nobody serves a symbolic link, so that can be made anew if all of its names are known.
    fn is_irreplaceable(&self, status: &Statx) -> bool {
        let inode = Inode::of_statx(status);
        if !FileType::from_raw_mode(status.stx_mode.into()).is_symlink() {
            return self.kept.own_nodes.get(&inode) != Some(&time(status.stx_btime));
        }
        let older = self.names.iter().filter(|(name, entry)| {
            matches!(entry, Entry::Symlink(..)) && !self.touched.contains(name)
        });
        let known = self.touched.iter().chain(older.map(|it| it.0)).filter(|it| it.leads_to(inode));
        let links = status.stx_nlink as usize - usize::from(self.kept.has_node(inode));
        self.is_irreversible || known.take(links).count() < links
    }

    pub fn will_rename(
        &mut self,
        [from, to]: [&Location; 2],
        is_exchange: bool,
        renaming: &mut Renaming,
    ) -> Result<()> {
        if !is_exchange && self.log.fence().is_durable && self.should_have_output(to) {
            renaming.watched = self.remade.watch(to).map(|it| (to.clone(), it));
        }
        self.will_make(to, renaming)?;
        if to.find()?.is_some() {
            renaming.remade = None;
        }
        renaming.old_name = Some((from.clone(), None));
        self.note_if_cleared(from, renaming)?;
        renaming.subject = self.will_move(from, to, renaming)?.map(|it| (it, to.clone()));
        let mark = self.log.mark;
        let moved = renaming.gained.iter().filter(|(file, _)| !file.state.lock().is_written);
        self.renamed.extend(moved.map(|(file, _)| (file.key, mark)));
        match is_exchange {
            true => self.will_move(to, from, renaming).map(drop),
            false => self.will_unlink(to, renaming),
        }
    }

    fn note_if_cleared(&self, name: &Location, renaming: &mut Renaming) -> Result<()> {
        let status = (!self.turns.claimed.contains(name)).then(|| name.examine()).transpose()?;
        let may_be_scripts = |it: &Statx| {
            FileType::from_raw_mode(it.stx_mode.into()).is_dir()
                || it.stx_size <= LONGEST_IN_NAME_LOCK
                    && !self.touched.contains(name)
                    && !self.names.contains_key(name)
        };
        renaming.cleared = status.flatten().filter(may_be_scripts).map(|_| name.clone());
        Ok(())
    }

    fn note_if_stranger(&self, name: &Location, renaming: &mut Renaming) {
        if !self.touched.contains(name) && !self.names.contains_key(name) {
            renaming.strangers.push(name.clone());
        }
    }

    /// The name is about to stop leading to what it does.
    fn will_lose(&mut self, name: &Location, renaming: &mut Renaming) -> Result<Option<Found>> {
        self.note_if_stranger(name, renaming);
        let Some((file, found)) = self.touch(name)? else { return Ok(None) };
        self.note_if_in_turn(&file);
        if file.state.lock().given.is_some() {
            let name = name.display();
            self.irreversible(format!("moved or removed {name}, which it was given open"));
        }
        if !file.state.lock().is_written {
            // Its lower layer's links part when one changes, and no restore can make such links.
            if file.state.lock().links > 1 && fstatfs(&found)?.f_type == libc::OVERLAYFS_SUPER_MAGIC
            {
                let name = name.display();
                self.irreversible(format!("moved or removed {name}, a hard link on overlayfs"));
            }
            self.log.want_spare(None);
            self.will_do(&file, Deed::Moved);
        } else {
            self.will_do(&file, Deed::Relinked);
        }
        Ok(Some((file, found)))
    }

    /// Records hold whole paths, so moving a directory moves every name under it.
    fn will_move(
        &mut self,
        from: &Location,
        to: &Location,
        renaming: &mut Renaming,
    ) -> Result<Option<Arc<Tracked>>> {
        let is_directory = from.status()?.is_some_and(|it| Kind::of(&it) == Kind::Directory);
        if is_directory && !self.is_closed_book(from) {
            for entry in fs::read_dir(&**from)? {
                let name = entry?.file_name();
                // A deleted file's name goes when its last user does, and must not return.
                if !is_silly_name(&name) {
                    self.will_move(&from.join(&name).into(), &to.join(&name).into(), renaming)?;
                }
            }
        }
        if let Some(status) = is_directory.then(|| from.examine()).transpose()?.flatten() {
            let attributes = Attributes::of(&status, &self.translation);
            self.log.add(Record::PlacedDirectory(to.clone(), attributes));
        }
        if !self.touched.contains(from) && !self.names.contains_key(from) {
            renaming.links.extend(Link::at(from, Usage::Named).map(|it| (from.clone(), it)));
        }
        self.note_if_stranger(to, renaming);
        self.touch(to)?;
        let found = self.will_lose(from, renaming)?;
        let moved = found.as_ref().map(|(file, _)| file.clone());
        // A directory comes after what is in it, and so leaves none.
        renaming.moved = found;
        renaming.gained.extend(moved.clone().map(|file| (file, to.clone())));
        let is_unwritten = moved.as_ref().map(|it| !it.state.lock().is_written);
        renaming.carried.extend(is_unwritten.map(|it| (from.clone(), to.clone(), it)));
        Ok(moved)
    }

    /// Whether we can neither look into the directory, nor need to. It is moved back as it is.
    fn is_closed_book(&self, directory: &Location) -> bool {
        let rights = Access::READ_OK | Access::EXEC_OK;
        self.names.range(directory.below()).next().is_none()
            && self.touched.range(directory.below()).next().is_none()
            && accessat(CWD, &**directory, rights, AtFlags::EACCESS).is_err()
    }

    /// Where the call has left outputs, and whether in the place of one that others had taken.
    fn note_outputs(&mut self, renaming: &mut Renaming) {
        let watched = renaming.watched.take();
        let just_gone =
            watched.and_then(|(name, it)| self.remade.end_watch(it, &name).then_some(name));
        if let Some(name) = renaming.remade.take().or(just_gone) {
            // A draft is whole, whatever it would have replaced.
            self.losses.note_taken(&name, renaming.moved.is_none().then(Instant::now));
            self.has_remade(name);
        }
        let moved = renaming.carried.iter().filter(|_| !renaming.gained.is_empty());
        for name in moved.map(|it| &it.0).chain(renaming.old_name.as_ref().map(|it| &it.0)) {
            self.remade.note_left(name, false);
        }
        for (_, name, is_unwritten) in &renaming.carried {
            self.remade.note_left(name, !is_unwritten);
        }
    }

    pub fn has_renamed(&mut self, mut renaming: Renaming) -> Result<()> {
        self.note_outputs(&mut renaming);
        let Renaming { gained, loser, subject, old_name, carried, cleared, links, .. } = renaming;
        links.into_iter().for_each(|(name, link)| self.inputs.use_up_link(name, link));
        self.inputs.cleared.extend(cleared);
        for (from, to, is_unwritten) in carried {
            let is_anothers = is_unwritten && !self.inputs.is_childs(&from);
            self.inputs.note_new_name(&from, &to, is_anothers);
        }
        if let Some((name, lock)) = old_name {
            self.inputs.turns.end(&name);
            if !name.is_symlink() && !name.exists() {
                let file = subject.as_ref().map(|it| &it.0).or(loser.as_ref());
                match file.is_some_and(|it| !it.state.lock().is_own)
                    && !self.inputs.is_childs(&name)
                {
                    true => self.inputs.note_removal(&name),
                    false => self.inputs.note_if_input_removed(&name),
                }
            }
            if self.turns.claimed.remove(&name) && loser.is_some() && subject.is_none() {
                self.inputs.turns.note_freed(&name);
            }
            lock.map(|it| self.has_released(name, Some(it))).transpose()?;
        }
        for (file, name) in gained {
            // Only to forget the name that it had.
            file.find();
            if name.leads_to(file.inode) {
                file.add_name(&name);
            }
        }
        if let Some(file) = loser {
            let mut state = file.state.lock();
            state.links = state.links.saturating_sub(1);
            drop(state);
            if file.find().is_none() {
                self.named.remove(&file.key);
                self.losses.targets.forget(file.key);
            }
        }
        if let Some((file, found)) = renaming.moved {
            self.kept.copy_moved(&file, found.as_fd(), self.log.mark);
            let is_written = file.state.lock().is_written;
            if let Some((_, name)) = subject.as_ref().filter(|_| is_written && !self.child_ran) {
                self.losses.targets.note_written(&file, found.as_fd(), name);
            }
        }
        subject.map_or(Ok(()), |(file, name)| self.follow_copy_up(&file, &name))
    }

    /// On overlayfs, the first change to a file may give it another inode.
    pub fn follow_copy_up(&mut self, file: &Tracked, name: &Location) -> Result<()> {
        let Some(status) = name.examine()? else { return Ok(()) };
        let (inode, mut old) = (Inode::of_statx(&status), file.state.lock());
        let is_file = FileType::from_raw_mode(status.stx_mode.into()).is_file();
        let born = time(status.stx_btime);
        if old.is_written || !is_file || (file.inode, old.status.1.real.born) == (inode, born) {
            return Ok(());
        }
        let mut state = State::default();
        (state.names, state.deeds) = (vec![name.clone()], old.deeds.clone());
        old.is_logged = false;
        drop(old);
        let _same_key = (inode != file.inode).then(|| self.insert(file.key, inode, state));
        self.touch(name)?;
        self.log.flush()
    }

    /// The names may be somebody else's after all, and then a rollback must leave them alone.
    pub fn has_failed(&mut self, renaming: Renaming) -> Result<()> {
        renaming.watched.map(|(name, it)| self.remade.end_watch(it, &name));
        for name in renaming.new_name.into_iter().chain(renaming.strangers) {
            self.touched.remove(&name);
            self.log.add(Record::NotMade(name));
        }
        if let Some(name) = renaming.retaken.filter(|it| !self.turns.released.contains(it)) {
            self.has_released(name, None)?;
        }
        self.log.flush()
    }

    /// A child would count our links, and may delete a file that the job has only moved.
    pub fn prepare_for_child(&mut self, may_run_again: bool) -> Result<Vec<Arc<Tracked>>> {
        if self.kept.has_nodes() {
            for link in self.kept.node_links()? {
                let status = examine_at(CWD, &link, AtFlags::SYMLINK_NOFOLLOW)?;
                if status.stx_nlink > 1 && self.is_irreplaceable(&status) {
                    self.irreversible(
                        "removed one name of a special file or link, and then ran a command".into(),
                    );
                }
            }
            self.log.flush()?;
            self.kept.unlink_nodes(|_, links| links > 1)?;
        }
        let mut needless = Vec::new();
        for file in self.kept.linked() {
            let name = file.find().and_then(Location::of);
            if let Some(name) = name {
                self.touch(&name)?;
                needless.push(file);
            }
        }
        let renamed = self.renamed.keys().filter_map(|key| self.named.get(key).cloned());
        let renamed = Vec::from_iter(renamed);
        // The user may yet say that it can run again, but must not pay for that with a full disk.
        let is_in_case = !may_run_again && !renamed.is_empty();
        let mut allowance = if is_in_case { self.kept.free_room() / 2 } else { u64::MAX };
        for file in renamed {
            let Some(rest) = allowance.checked_sub(file.state.lock().status.0) else { continue };
            allowance = rest;
            let is_safe = self.kept.has_copy(file.key) || file.state.lock().is_written;
            if let Some(found) = (!is_safe).then(|| file.find()).flatten() {
                // Without room for it, the job is no worse off than if it had not moved the file.
                let _ = self.keep_copy(&file, found.as_fd());
            }
        }
        Ok(needless)
    }
}
