//! Which paths lead to the same files here as on the machine that launched a job.
//!
//! A file system is the same if a fresh token shows through it, if both machines mount it from one
//! server, or if they are one kernel. Numbers of inodes prove nothing, since disks are cloned. Of the
//! rest, only the operating system's own files may be used, and only to read them.

mod sighting;
mod token;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::{Component, Path, PathBuf};
use std::sync::OnceLock;
use std::{fs, io};

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
pub use sighting::Sighting;
use sighting::Sign;
pub use token::Tokens;

use crate::disk::{self, Mount};
use crate::{MOST_LINKS, boot_id};

/// The source of such a mount names its server.
const SERVED: &str = "nfs nfs4 lustre gpfs ceph cifs smb3 panfs wekafs fuse.glusterfs";
const OF_THE_KERNEL: &str = "/dev /proc /sys";
const OF_THE_SYSTEM: &str = "/bin /etc /lib /lib32 /lib64 /run /sbin /usr/bin /usr/include /usr/lib \
    /usr/lib32 /usr/lib64 /usr/libexec /usr/local/bin /usr/local/lib /usr/local/lib64 /usr/local/sbin \
    /usr/sbin /usr/share /var/lib/sss /var/run";
/// Within those.
const OF_USERS: &str = "/dev/mqueue /dev/shm /run/lock /run/media /run/shm /run/user";

static VISITED: OnceLock<Visit> = OnceLock::new();
/// The first path that was refused.
static DOUBTED: OnceLock<(OsString, Need)> = OnceLock::new();

/// The launching machine's files, as far as another needs to know them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct World {
    /// A directory that holds a token, without links.
    proven: OsString,
    /// On other file systems.
    pub tokens: Tokens,
    /// On those that take none.
    signs: Vec<Sign>,
    sightings: Vec<Sighting>,
    volumes: Vec<Volume>,
    /// What some names lead to. Any other in a directory that is `listed` leads nowhere.
    names: BTreeMap<OsString, Entry>,
    listed: BTreeSet<OsString>,
    /// What earlier stand-ins have lacked.
    wanted: Vec<(OsString, Need)>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Volume {
    place: OsString,
    /// Two mounts that have the same one show the same directory.
    origin: Vec<u8>,
    is_served: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Entry {
    Absent,
    Directory,
    Link(OsString),
    Other,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Need {
    /// To ask about it, or read it.
    Look,
    List,
    /// To make the name, unless it is taken.
    Make,
    Change,
}

struct Visit {
    there: World,
    here: RwLock<Vec<Volume>>,
}

impl World {
    /// Programs and libraries are looked for in the `searched` directories, mostly in vain. The `named`
    /// paths may lead to shared files through links that each machine has for itself.
    pub fn survey(proven: &Path, searched: &[PathBuf], named: &[PathBuf]) -> io::Result<World> {
        let (proven, volumes) = (proven.canonicalize()?.into(), volumes()?);
        let mut world = World { proven, volumes, ..World::default() };
        for path in named.iter().filter(|it| it.is_absolute()) {
            world.names.extend(way_to(path).0.into_iter().map(|(name, it)| (name.into(), it)));
        }
        for path in searched.iter().filter(|it| it.is_absolute()).chain([&"/".into()]) {
            let (way, end) = way_to(path);
            world.names.extend(way.into_iter().map(|(name, it)| (name.into(), it)));
            let entry = |it: io::Result<fs::DirEntry>| {
                let (path, kind) = it.and_then(|it| Ok((it.path(), it.file_type()?)))?;
                // What is mounted there may not answer.
                let entry = match kind {
                    _ if kind.is_dir() => Entry::Directory,
                    _ if kind.is_symlink() => Entry::at(&path),
                    _ => Entry::Other,
                };
                Ok((path.into(), entry))
            };
            if !world.listed.contains(end.as_os_str())
                && let Ok(all) =
                    fs::read_dir(&end).and_then(|it| it.map(entry).collect::<io::Result<Vec<_>>>())
            {
                world.names.extend(all);
                world.listed.insert(end.into());
            }
        }
        Ok(world)
    }

    /// Leaves a token beside one of the job's `paths` on each file system that nothing else would prove.
    /// A stand-in leaves its own only where it has found the launcher's, and hands the rest on.
    pub fn leave_tokens(&mut self, value: u64, paths: &[PathBuf]) {
        self.tokens = self.tokens.succeeded_by(value);
        if let Some(visit) = VISITED.get() {
            return visit.there.tokens.places().for_each(|it| self.tokens.leave_in(it));
        }
        let directory_of = |path: &PathBuf| {
            let end = way_to(path).1;
            end.ancestors().find(|it| it.is_dir() && it.parent().is_some()).map(PathBuf::from)
        };
        let places =
            Vec::from_iter(paths.iter().filter(|it| it.is_absolute()).filter_map(directory_of));
        for place in &places {
            if self.needs_proof(place) {
                self.tokens.leave_in(place);
            }
        }
        for place in &places {
            if self.needs_proof(place) {
                self.signs.extend(Sign::leave_in(place));
            }
        }
    }

    fn needs_proof(&self, place: &Path) -> bool {
        let volume = volume_of(&self.volumes, place);
        let signed = self.signs.iter().map(|it| Path::new(&it.place));
        ![OF_THE_KERNEL, OF_THE_SYSTEM].iter().any(|it| is_among(it, place))
            && volume.is_some_and(|it| !it.is_served)
            && self.proofs().chain(signed).all(|it| volume_of(&self.volumes, it) != volume)
    }

    /// Whether the nodes must be asked for their [`sightings`](Self::sightings), before the job starts.
    pub fn has_signs(&self) -> bool {
        !self.signs.is_empty()
    }

    /// This machine's.
    pub fn sightings(&self) -> io::Result<Vec<Sighting>> {
        let here = volumes()?;
        Ok(self.signs.iter().filter_map(|it| it.sight(&here)).collect())
    }

    pub fn replace_signs(&mut self, sightings: Vec<Sighting>) {
        (self.signs, self.sightings) = (Vec::new(), sightings);
    }

    fn proofs(&self) -> impl Iterator<Item = &Path> {
        let sighted = self.sightings.iter().map(|it| Path::new(&it.sign.place));
        self.tokens.places().chain(sighted).chain([Path::new(&self.proven)])
    }

    /// From now on this process stands in for that machine. It has found the token in `proven`.
    pub fn visit(&self, proven: &Path) -> io::Result<()> {
        if proven.canonicalize()? != self.proven {
            return Err(io::Error::other(doubt(proven)));
        }
        let here = volumes()?;
        let mut there = self.clone();
        there.tokens = self.tokens.found();
        there.sightings.retain(|it| it.holds(&here));
        VISITED.get_or_init(|| Visit { there, here: here.into() });
        self.wanted.iter().try_for_each(|(path, need)| check(path.as_ref(), *need))
    }

    /// Any later visitor must share the path that this process was refused. Says whether there is one.
    pub fn insist_on_doubted(&mut self) -> bool {
        DOUBTED.get().inspect(|&it| self.wanted.push(it.clone())).is_some()
    }

    fn entry(&self, name: &Path) -> Option<&Entry> {
        let is_listed = name.parent().is_some_and(|it| self.listed.contains(it.as_os_str()));
        let is_above_a_mount =
            || self.volumes.iter().any(|it| Path::new(&it.place).starts_with(name));
        (self.names.get(name.as_os_str()).or(is_listed.then_some(&Entry::Absent)))
            .or_else(|| is_above_a_mount().then_some(&Entry::Directory))
    }
}

/// Whether this process stands in for another machine.
pub fn is_visited() -> bool {
    VISITED.get().is_some()
}

/// Fails if this absolute path might mean something else on that machine.
pub fn check(path: &Path, need: Need) -> io::Result<()> {
    let Some(visit) = VISITED.get() else { return Ok(()) };
    let (way, end) = way_to(path);
    if !visit.shares(&way, &end, need) {
        // The walk may have woken an automounter.
        *visit.here.write() = volumes()?;
        if !visit.shares(&way, &end, need) {
            DOUBTED.get_or_init(|| (path.into(), need));
            return Err(io::Error::other(doubt(&end)));
        }
    }
    Ok(())
}

fn doubt(path: &Path) -> String {
    format!("nothing shows that {} is the same here as on the launching machine", path.display())
}

impl Visit {
    fn shares(&self, way: &[(PathBuf, Entry)], end: &Path, need: Need) -> bool {
        let is_free = |name: &Path| self.is_on_shared_volume(name) || is_among(OF_THE_KERNEL, name);
        let is_alike = |(name, here): &(PathBuf, Entry)| match self.there.entry(name) {
            // A command must be found on both machines, or on neither.
            there if is_among(OF_THE_SYSTEM, name) => {
                there.is_none_or(|it| (*it == Entry::Absent) == (*here == Entry::Absent))
            }
            Some(there) => there == here && *here != Entry::Other,
            None => OF_THE_SYSTEM.split(' ').any(|it| Path::new(it).starts_with(name)),
        };
        way.iter().all(|step| is_free(&step.0) || is_alike(step))
            && match need {
                Need::Look => true,
                Need::List => is_free(end) || is_among(OF_THE_SYSTEM, end),
                // As `mkdir -p` does on its way.
                Need::Make if way.last().is_none_or(|it| it.1 == Entry::Directory) => true,
                Need::Make | Need::Change => is_free(end),
            }
    }

    fn is_on_shared_volume(&self, name: &Path) -> bool {
        let here = self.here.read();
        let both = |name: &Path| volume_of(&self.there.volumes, name).zip(volume_of(&here, name));
        both(name).is_some_and(|it| {
            it.0 == it.1 || self.there.proofs().any(|proof| both(proof) == Some(it))
        })
    }
}

fn is_among(places: &str, name: &Path) -> bool {
    let is_in = |places: &str| places.split(' ').any(|it| name.starts_with(it));
    is_in(places) && !is_in(OF_USERS)
}

fn volume_of<'a>(all: &'a [Volume], name: &Path) -> Option<&'a Volume> {
    all.iter().filter(|it| name.starts_with(&it.place)).max_by_key(|it| it.place.len())
}

fn volumes() -> io::Result<Vec<Volume>> {
    let (all, boot) = (disk::mounts()?, boot_id());
    let describe = |mount: &Mount| {
        let is_own =
            [&b"localhost"[..], b"127.", b"[::1]"].iter().any(|it| mount.source.starts_with(it));
        let is_served = SERVED.split(' ').any(|it| it.as_bytes() == mount.kind) && !is_own;
        let server = match is_served {
            true => mount.source.clone(),
            false => format!("{boot} {}", mount.device).into(),
        };
        Volume {
            place: mount.place.clone().into(),
            origin: [server, mount.root.clone()].join(&0),
            is_served,
        }
    };
    Ok(all.iter().filter(|it| !it.is_hidden_among(&all)).map(describe).collect())
}

impl Entry {
    fn at(name: &Path) -> Entry {
        match name.symlink_metadata() {
            Ok(it) if it.is_dir() => Entry::Directory,
            Err(error) if error.kind() == io::ErrorKind::NotFound => Entry::Absent,
            _ => fs::read_link(name).map_or(Entry::Other, |it| Entry::Link(it.into())),
        }
    }
}

/// Each name that the kernel would look up, and where the path leads, or would.
fn way_to(path: &Path) -> (Vec<(PathBuf, Entry)>, PathBuf) {
    let backwards = |path: &Path| Vec::from_iter(path.iter().rev().map(PathBuf::from));
    let (mut way, mut at, mut ahead, mut links) =
        (Vec::new(), PathBuf::from("/"), backwards(path), 0);
    while let Some(part) = ahead.pop() {
        match part.components().next() {
            Some(Component::Normal(_)) => {
                at.push(part);
                let entry = Entry::at(&at);
                way.push((at.clone(), entry.clone()));
                match entry {
                    Entry::Directory => {}
                    // Those in `/proc` would lead to our own files.
                    Entry::Link(text) if links < MOST_LINKS && !at.starts_with("/proc") => {
                        links += 1;
                        at.pop();
                        ahead.extend(backwards(text.as_ref()));
                    }
                    _ => break,
                }
            }
            Some(Component::RootDir) => at = part,
            Some(Component::ParentDir) => _ = at.pop(),
            _ => {}
        }
    }
    (way, at)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Both machines have a disk of their own, the token's file system, and two exports of one server.
    fn shares(name: &str, entry: Entry, need: Need) -> bool {
        let volumes = |disk: &str, export: &str| {
            let all = [
                ("/", disk),
                ("/jobs", disk),
                ("/jobs/own", "own"),
                ("/data", "s:/a"),
                ("/odd", export),
            ];
            let origin = |it: &str| it.replace("own", &disk.repeat(2)).into();
            Vec::from(all.map(|(place, it)| Volume {
                place: place.into(),
                origin: origin(it),
                is_served: it.starts_with("s:"),
            }))
        };
        let there = World {
            proven: "/jobs/1".into(),
            volumes: volumes("one", "s:/b"),
            names: [("/usr/bin/tool".into(), Entry::Other), ("/opt/bin/tool".into(), Entry::Other)]
                .into(),
            listed: ["/usr/bin".into(), "/opt/bin".into()].into(),
            ..World::default()
        };
        let visit = Visit { there, here: volumes("other", "s:/c").into() };
        visit.shares(&[(name.into(), entry)], name.as_ref(), need)
    }

    #[test]
    fn only_a_token_or_a_common_server_shows_a_file_system_to_be_shared() {
        let names = ["/jobs/x", "/data/x", "/jobs/own/x", "/odd/x", "/scratch/x", "/dev/shm/x"];
        for need in [Need::Look, Need::List, Need::Change] {
            let found = names.map(|it| shares(it, Entry::Absent, need));
            assert_eq!(found, [true, true, false, false, false, false]);
        }
    }

    #[test]
    fn a_search_for_a_command_must_end_alike_and_the_system_is_only_read() {
        assert!(shares("/usr/bin/tool", Entry::Other, Need::Look));
        assert!(shares("/opt/bin/other", Entry::Absent, Need::Look));
        assert!(!shares("/usr/bin/tool", Entry::Absent, Need::Look));
        assert!(!shares("/usr/bin/other", Entry::Other, Need::Look));
        assert!(!shares("/opt/bin/tool", Entry::Other, Need::Look));
        assert!(!shares("/opt/bin/other", Entry::Absent, Need::Change));
        assert!(!shares("/etc/file", Entry::Other, Need::Change));
    }
}
