//! What each descriptor was when the job began. Every later launcher is held to that.

mod sameness;

use std::collections::BTreeMap;
use std::io::IsTerminal;
use std::os::fd::OwnedFd;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use libc::STDOUT_FILENO;
use rustix::fs::{self, Mode, OFlags, SeekFrom, fcntl_getfl, fstat, tell};
use rustix::pipe::{PipeFlags, pipe_with};
use serde::{Deserialize, Serialize};
use tessellate_hostfs::{FileIdentity, Inode, Kind, Location, examine, reopen, terminal};

use super::{Given, Role, Settings, Slot, script};

/// Empty if the job's first launcher did not note them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Originals(BTreeMap<i32, Original>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Original {
    role: Role,
    leader: i32,
    sort: Sort,
    name: Option<Location>,
    identity: FileIdentity,
    flags: u32,
    offset: u64,
    len: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Sort {
    File,
    Device,
    Terminal,
    Stream,
    /// See [`Slot::is_uncuttable`].
    Uncuttable,
}

impl Sort {
    fn of(file: &OwnedFd) -> Result<Sort> {
        Ok(match Kind::of(&fstat(file)?) {
            Kind::Regular(_) | Kind::Directory => Sort::File,
            Kind::Device => Sort::Device,
            Kind::Stream if file.is_terminal() => Sort::Terminal,
            Kind::Stream => Sort::Stream,
        })
    }
}

impl Originals {
    /// Those that a [`Host`](crate::Host) made in this process would have.
    pub fn of_launcher(output_is_log: bool) -> Result<Originals> {
        let descriptors = tessellate_sys::descriptor::duplicate_inherited()?;
        Originals::of(&super::slots(descriptors, output_is_log, script::uncuttable(output_is_log))?)
    }

    pub fn are_known(&self) -> bool {
        !self.0.is_empty()
    }

    pub(super) fn of(slots: &BTreeMap<i32, Slot>) -> Result<Originals> {
        let describe = |(&number, &Slot { ref file, role, leader, is_uncuttable, .. })| {
            let (status, flags) = (examine(file)?, fcntl_getfl(file)?.bits());
            let (sort, name, identity) =
                (Sort::of(file)?, Location::of(file), FileIdentity::of(&status));
            let sort = if is_uncuttable { Sort::Uncuttable } else { sort };
            let (offset, len) = (tell(file).unwrap_or(0), status.stx_size);
            Ok((number, Original { role, leader, sort, name, identity, flags, offset, len }))
        };
        slots.iter().map(describe).collect::<Result<_>>().map(Originals)
    }

    fn uncuttable(&self) -> Option<&Original> {
        self.0.get(&STDOUT_FILENO).filter(|it| it.sort == Sort::Uncuttable)
    }

    /// If the job's output was such a file, makes that its standard output again. Only an empty file
    /// can take its place.
    pub(super) fn find_uncuttable(
        &self,
        descriptors: &mut Vec<(i32, OwnedFd)>,
        settings: &Settings,
    ) -> Result<Option<Inode>> {
        let Some(original) = self.uncuttable() else { return Ok(None) };
        let own = descriptors.extract_if(.., |it| it.0 == STDOUT_FILENO).next().map(|it| it.1);
        let serves = |status: fs::Stat| {
            let is_new = status.st_size == 0 && !settings.is_standby && !settings.output_is_log;
            let is_old = |inode| original.name.as_ref().is_some_and(|it| it.leads_to(inode));
            matches!(Kind::of(&status), Kind::Regular(inode) if is_new || is_old(inode))
        };
        let file = match own.filter(|own| fstat(own).is_ok_and(serves)) {
            Some(own) => own,
            None => {
                let slot =
                    Original { sort: Sort::File, ..original.clone() }.open_again(STDOUT_FILENO)?;
                let name = Location::shown(&slot.file);
                terminal::tell(&format!("the program's output goes on into {}", name.display()));
                slot.file.try_clone()?
            }
        };
        let inode = Inode::of(&fstat(&file)?);
        descriptors.push((STDOUT_FILENO, file));
        Ok(Some(inode))
    }

    /// For a job that has finished. An empty file would pass for its result.
    pub fn check_uncuttable(&self) -> Result<()> {
        let Some(name) = self.uncuttable().and_then(|it| it.name.as_ref()) else { return Ok(()) };
        let is_empty = |it: fs::Stat| matches!(Kind::of(&it), Kind::Regular(_)) && it.st_size == 0;
        ensure!(
            !fstat(std::io::stdout()).is_ok_and(is_empty),
            "any output went to {}, and this command's is empty: `tessellate status` only asks how it ended",
            name.display()
        );
        Ok(())
    }

    /// Each output for which this launcher has another file: its number, its name, and that other.
    fn moved_outputs(&self, slots: &BTreeMap<i32, Slot>) -> Vec<(i32, &Location, Inode)> {
        let outputs = self.0.iter().filter(|(_, it)| it.role == Role::Written);
        let moved = outputs.filter_map(|(number, original)| {
            let (name, own) = original.name.as_ref().zip(slots.get(number))?;
            let is_output = name.leads_to(own.inode) || name.once_led_to(&own.file);
            (own.role == Role::Written && !is_output && name.parent().is_some_and(Path::is_dir))
                .then_some((*number, name, own.inode))
        });
        moved.collect()
    }

    /// Nobody looks for the job's output in a standby's own log, so that takes no file's place.
    pub(super) fn set_logs_apart(&self, slots: &mut BTreeMap<i32, Slot>) {
        for (_, _, inode) in self.moved_outputs(slots) {
            slots.values_mut().filter(|it| it.inode == inode).for_each(|it| it.role = Role::Passed);
        }
    }

    /// Nothing shows whether an adopted program was given such a file, or opened it by `freopen`.
    pub(super) fn refuse_moved_outputs(&self, slots: &BTreeMap<i32, Slot>) -> Result<()> {
        let Some((number, name, _)) = self.moved_outputs(slots).into_iter().next() else {
            return Ok(());
        };
        bail!(
            "the job was adopted, and may have opened its output itself, so that cannot move to \
             another file: go on with `{number}>>{}`",
            name.display()
        )
    }
}

impl Original {
    fn flags(&self) -> OFlags {
        OFlags::from_bits_retain(self.flags)
    }

    fn can_be_read(&self) -> bool {
        self.flags() & OFlags::ACCMODE != OFlags::WRONLY
    }

    fn is_behind(&self, slot: &Slot) -> bool {
        self.name.as_ref().map_or_else(|| self.has_inode_of(slot), |it| it.leads_to(slot.inode))
    }

    fn has_inode_of(&self, slot: &Slot) -> bool {
        let now = examine(&slot.file).map(|it| FileIdentity::of(&it));
        now.is_ok_and(|now| (now.inode, now.born) == (self.identity.inode, self.identity.born))
    }

    fn open_again(&self, number: i32) -> Result<Slot> {
        let Some(name) = &self.name else {
            bail!("descriptor {number} was a file without a name: run the job's command again");
        };
        let kept = OFlags::ACCMODE | OFlags::APPEND | OFlags::PATH | OFlags::SYNC;
        // It may have become a named pipe, and that must not make us wait.
        let flags = self.flags() & kept | OFlags::CLOEXEC | OFlags::NOCTTY | OFlags::NONBLOCK;
        let open = || {
            let file = fs::open(&**name, flags, Mode::empty())?;
            ensure!(Sort::of(&file)? == self.sort, "it has changed");
            if !flags.contains(OFlags::PATH) {
                fs::fcntl_setfl(&file, self.flags())?;
            }
            Slot::new(number, file, self.role)
        };
        open().with_context(|| format!("opening {}, the job's descriptor {number}", name.display()))
    }

    /// `own` serves if it can, so that whoever shares its offset sees how far the job has read.
    fn input(&self, number: i32, own: Option<Slot>, is_alone: bool) -> Result<Slot> {
        let is_usable = |own: &Slot| own.role == Role::Read && self.is_behind(own);
        let is_better = |own: &Slot| self.name.is_none() || is_alone && !own.is_past(self.offset);
        let own = own.filter(is_usable).filter(is_better);
        let slot = own.map_or_else(|| self.open_again(number), Ok)?;
        if tell(&slot.file).is_ok_and(|offset| offset != self.offset) {
            fs::seek(&slot.file, SeekFrom::Start(self.offset))?;
        }
        Ok(slot)
    }

    fn output(&self, number: i32, own: Option<Slot>, warn: &dyn Fn(&str)) -> Result<Slot> {
        let is_stale = |own: &Slot| self.name.as_ref().is_some_and(|it| it.once_led_to(&own.file));
        let slot = match own.filter(|own| own.role == Role::Written && !is_stale(own)) {
            Some(own) if self.is_behind(&own) => own,
            Some(own) if !self.can_be_read() || self.len == 0 => {
                let is_empty = fstat(&own.file)?.st_size == 0;
                ensure!(is_empty, super::is_other_file(number));
                return Ok(own);
            }
            _ => {
                let slot = self.open_again(number)?;
                let name = Location::shown(&slot.file);
                warn(&format!("the program's output goes on into {}", name.display()));
                slot
            }
        };
        // What was in front of the job's output, and what others have added since, must stay.
        let len = fstat(&slot.file)?.st_size as u64;
        let is_at_end = self.offset == self.len;
        if !slot.is_attached && !slot.is_past(self.offset) {
            fs::seek(&slot.file, SeekFrom::Start(if is_at_end { len } else { self.offset }))?;
        }
        Ok(slot)
    }

    /// `None` if nothing can take its place.
    fn passed(&self, number: i32, own: Option<Slot>) -> Result<Option<Slot>> {
        let own_sort = own.as_ref().map(|own| Sort::of(&own.file)).transpose()?;
        Ok(match (self.sort, own) {
            (_, own) if number == libc::STDERR_FILENO => own,
            (Sort::Device, Some(own)) if self.is_behind(&own) => Some(own),
            // As with any output, the user may choose where the rest goes.
            (Sort::Device, Some(own)) if !self.can_be_read() || number == STDOUT_FILENO => {
                Some(own)
            }
            (Sort::Device, _) => Some(self.open_again(number)?),
            (Sort::Stream, own) => {
                own.filter(|it| it.role == Role::Passed && own_sort == Some(Sort::Stream))
            }
            (_, own) => own.map(|it| Slot { is_mute: own_sort == Some(Sort::Device), ..it }),
        })
    }
}

/// Takes the place of a descriptor that the program may never use.
fn stand_in(number: i32, role: Role) -> Result<Slot> {
    let pipe = reopen(pipe_with(PipeFlags::CLOEXEC)?.0, OFlags::RDWR)?;
    Ok(Slot { is_missing: true, ..Slot::new(number, pipe, role)? })
}

impl Given {
    pub fn originals(&self) -> Result<Originals> {
        Originals::of(&self.slots.lock())
    }

    /// The files that its first launcher was given to write, and this one was not.
    pub fn outputs_by_name(&self) -> Vec<Location> {
        let (originals, slots) = (self.originals.lock().clone().unwrap_or_default(), self.slots());
        let names =
            originals.0.into_values().filter(|it| it.role == Role::Written).flat_map(|it| it.name);
        names.filter(|it| slots.values().all(|slot| !it.leads_to(slot.inode))).collect()
    }

    /// From now on the job is held only to what this launcher has.
    pub fn forget_originals(&self) {
        *self.originals.lock() = None;
    }

    /// As when a shell tries the command again within one pipeline. Nothing shows whether a
    /// named pipe has a new writer, unless it has been made anew.
    pub fn has_same_pipe(&self, number: i32) -> bool {
        let originals = self.originals.lock();
        let original = originals.as_ref().and_then(|all| all.0.get(&number));
        let pipe = original.filter(|it| it.sort == Sort::Stream);
        pipe.is_some_and(|pipe| self.slots.lock().values().any(|slot| pipe.has_inode_of(slot)))
    }

    /// How much a script had written there, by `>`, before the job began.
    pub fn front_len(&self, number: i32) -> u64 {
        let originals = self.originals.lock();
        let original = originals.as_ref().and_then(|all| all.0.get(&number));
        let is_plain = |it: &&Original| !it.can_be_read() && !it.flags().contains(OFlags::APPEND);
        original.filter(is_plain).map_or(0, |it| it.offset)
    }

    /// Whether the job's first launcher had it as from `<>`.
    pub fn was_for_update(&self, number: i32) -> bool {
        let originals = self.originals.lock();
        let original = |number| originals.as_ref().and_then(|all| all.0.get(&number));
        // Our own messages change that one.
        let log = original(libc::STDERR_FILENO).map(|it| &it.name);
        original(number).is_some_and(|it| {
            it.can_be_read() && !it.flags().contains(OFlags::APPEND) && log != Some(&it.name)
        })
    }

    /// Whether the first launcher had it with no name, and could read it.
    pub fn was_scratch(&self, number: i32) -> bool {
        let originals = self.originals.lock();
        let original = originals.as_ref().and_then(|all| all.0.get(&number));
        original.is_some_and(|it| it.can_be_read() && it.name.is_none())
    }

    /// Moves an offset back to where a job without a checkpoint first found it.
    pub fn rewind(&self, number: i32, offset: u64) -> Result<()> {
        let Ok(slot) = self.get(number) else { return Ok(()) };
        let originals = self.originals.lock();
        let original = originals.as_ref().and_then(|all| all.0.get(&number));
        let is_same = slot.is_attached || slot.key.is_some();
        if slot.has_offset() && (is_same || original.is_some_and(|it| it.is_behind(&slot))) {
            fs::seek(&slot.file, SeekFrom::Start(offset))?;
            self.update(slot.leader, |slot| slot.is_attached = true);
        }
        Ok(())
    }

    /// For a job without a checkpoint, once its files are back: makes the slots what the first
    /// launcher's were.
    pub fn conform(&self, is_alone: bool, warn: &dyn Fn(&str)) -> Result<()> {
        let known = self.originals.lock().clone().filter(Originals::are_known);
        let Some(Originals(originals)) = known else { return Ok(()) };
        let (mut own, mut slots) = (self.slots(), BTreeMap::<i32, Slot>::new());
        for (&number, original) in &originals {
            let (own, role) = (own.remove(&number), original.role);
            // Only as a stream is it noticed if an earlier launcher has taken some of it.
            let as_before = |slot| Slot { role, leader: number, ..slot };
            let slot = match role {
                _ if original.leader != number => Some(slots[&original.leader].clone()),
                Role::Read => Some(as_before(original.input(number, own, is_alone)?)),
                Role::Written => Some(as_before(original.output(number, own, warn)?)),
                Role::Replayed => own.filter(Slot::is_input).map(as_before),
                Role::Held => own.filter(Slot::is_output).map(as_before),
                Role::Passed => original.passed(number, own)?.map(|it| it.among(number, &slots)),
            };
            slots.insert(number, slot.map_or_else(|| stand_in(number, role), Ok)?);
        }
        *self.slots.lock() = slots;
        self.forget_originals();
        Ok(())
    }

    /// For a checkpoint that has this descriptor as one that is passed through.
    pub fn pass_again(&self, number: i32) -> Result<()> {
        let own = self.get(number).ok();
        let originals = self.originals.lock();
        let original = originals.as_ref().and_then(|all| all.0.get(&number));
        let slot = match original.filter(|it| it.role == Role::Passed) {
            Some(original) => original.passed(number, own)?,
            None => own,
        };
        let mut slot = slot.map_or_else(|| stand_in(number, Role::Passed), Ok)?;
        let mut slots = self.slots.lock();
        let is_output = |it: &Slot| it.key.is_some() && it.inode == slot.inode;
        let stays_apart = number == libc::STDERR_FILENO && !slots.values().any(is_output);
        if stays_apart || Sort::of(&slot.file)? != Sort::File {
            (slot.role, slot.leader) = (Role::Passed, number);
        }
        slots.insert(number, slot);
        Ok(())
    }
}

impl Slot {
    /// It shares only with what is left of the slots that it came with.
    fn among(mut self, number: i32, slots: &BTreeMap<i32, Slot>) -> Slot {
        let shares = |other: &Slot| (other.inode, other.role) == (self.inode, self.role);
        let is_apart = !slots.values().any(shares);
        if !slots.get(&self.leader).is_some_and(shares) {
            self.leader = number;
        }
        if number == libc::STDERR_FILENO && is_apart {
            self.role = Role::Passed;
        }
        self
    }
}
