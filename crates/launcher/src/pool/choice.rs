//! Chooses each epoch's members, by who is up and how each has behaved.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Instant;

use super::conduct::Conduct;
use super::{Member, Pool, is_mirror};
use crate::options::Name;
use crate::warn_user;

/// A node that fails this often, with no checkpoint in between, is used only as a last resort.
pub const STRIKES: u32 = 3;
const STRIKES_OF_LAST_RESORT: u32 = 2 * STRIKES;

impl Pool {
    /// The members of the next epoch, from those that `is_up`.
    pub fn choose(&mut self, is_up: impl Fn(&Name) -> bool) -> Vec<Member> {
        // If either is down, that explains the quarrel.
        self.quarrels.retain(|(accuser, accused)| is_up(accuser) && is_up(accused));
        let strikes = |name: &Name| self.strikes.get(name).copied().unwrap_or(0);
        let mut usable =
            Vec::from_iter(self.candidates.iter().filter(|it| self.has_daemon(it) && is_up(it)));
        let most = usable.len().min(self.wanted);
        let is_sound = |name: &Name| strikes(name) < STRIKES && !self.is_unwelcome(name);
        // One node alone could take no checkpoint.
        let is_short = usable.iter().filter(|name| is_sound(name)).count() < 2;
        let is_trusted = |name: &Name| match is_short && !self.is_warned(name) {
            true if self.able.contains(name) => strikes(name) < STRIKES_OF_LAST_RESORT,
            true => strikes(name) < STRIKES,
            false => is_sound(name),
        };
        if !self.needs_all && usable.iter().any(|name| is_trusted(name)) {
            usable.retain(|name| is_trusted(name));
        }
        self.has_passed_over = usable.len() < most;
        let chosen = at_peace(usable, &self.quarrels);
        let chosen: Vec<_> =
            chosen.into_iter().take(self.wanted).map(|it| self.locate(it)).collect();
        let names = BTreeSet::from_iter(chosen.iter().map(|member| member.name.clone()));
        // A spare that has stepped in keeps its place when the lost node returns.
        self.candidates.sort_by_key(|name| !names.contains(name));
        self.veterans.extend(names.iter().cloned());
        self.chorus.lock().seat(names, &self.candidates);
        chosen
    }

    pub(super) fn is_unwelcome(&self, name: &Name) -> bool {
        // One that the job has had to take back keeps its place until it fails again.
        let is_barred = self.conduct.get(name).is_some_and(|it| it.is_barred());
        self.is_warned(name)
            || self.shunned.contains(name)
            || is_barred && !self.expected.contains(name)
    }

    /// For when threads are about to run on these.
    pub fn note_members(&mut self, members: &[Name]) {
        let members = BTreeSet::from_iter(members.iter().cloned());
        for (name, has_made_room) in mem::take(&mut self.newcomers) {
            if !members.contains(&name) && self.candidates.contains(&name) {
                self.wanted = members.len().max(self.wanted - usize::from(has_made_room));
                self.turn_away(&name);
            }
        }
        (&self.expected - &members).iter().for_each(|name| self.note_failure(name));
        self.shunned.retain(|name| !members.contains(name));
        (self.expected, self.needs_shunned) = (members, false);
    }

    /// Starts its rest. That is done once, however many attempts it spoils before threads run again.
    pub fn note_failure(&mut self, name: &Name) {
        if self.expected.remove(name) && !self.is_warned(name) {
            let conduct = Conduct::after_failure(self.conduct.get(name).copied(), Instant::now());
            self.conduct.insert(name.clone(), conduct);
            if conduct.is_barred() {
                let (name, rest) = (self.label(name), humantime::format_duration(conduct.rest()));
                warn_user(&format!(
                    "{name} keeps failing: for {rest} it is used only if it is needed"
                ));
            }
        }
    }

    /// It is used only as a last resort, until it has rested or is [pardoned](Self::pardon).
    pub fn note_slowness(&mut self, name: &Name) {
        self.expected.remove(name);
        let conduct = Conduct::after_slowness(self.conduct.get(name).copied(), Instant::now());
        self.conduct.insert(name.clone(), conduct);
    }

    pub fn pardon(&mut self, name: &Name) {
        self.conduct.remove(name);
    }

    /// For a node that a failure names. Says whether none has since the last checkpoint.
    pub fn suspect(&mut self, name: &Name) -> bool {
        self.suspects.insert(name.clone())
    }

    pub fn blame(&mut self, name: &Name) {
        *self.strikes.entry(name.clone()).or_default() += 1;
        self.able.remove(name);
    }

    /// Whether this is a mirror on its way to being left out. Any number of them may be.
    pub fn is_failing_mirror(&self, name: &Name) -> bool {
        is_mirror(name) && self.strikes.get(name).is_some_and(|&it| it <= STRIKES)
    }

    /// It has just been blamed, but its threads had been running.
    pub fn note_ability(&mut self, name: &Name) {
        self.able.insert(name.clone());
    }

    /// For when the members have too little memory. Says whether that may bring any node back.
    pub fn overlook_faults(&mut self) -> bool {
        (self.has_passed_over || !self.shunned.is_empty())
            && !mem::replace(&mut self.needs_all, true)
    }

    pub fn note_quarrel(&mut self, accuser: &Name, accused: &Name) {
        self.quarrels.insert((accuser.clone(), accused.clone()));
    }

    /// For when the job has made progress.
    pub fn forgive(&mut self) {
        self.strikes.clear();
        self.suspects.clear();
        self.needs_all = false;
    }

    /// No spare takes its place, and it is not taken back.
    pub fn drain(&mut self, name: &Name) {
        self.wanted -= 1;
        self.turn_away(name);
    }

    /// For a newcomer that turns out to be of no use.
    pub fn turn_away(&mut self, name: &Name) {
        self.candidates.retain(|candidate| candidate != name);
        self.expected.remove(name);
        self.posts.get(name).inspect(|it| it.note_departure(true));
        self.wanted = self.wanted.min(self.candidates.len());
    }

    /// Adds a node that the user has named, whatever its past. It follows the present `members`.
    /// If it is new, and the next threads run without it, it is turned away again.
    pub fn join(&mut self, name: &Name, members: usize) {
        if !self.candidates.contains(name) {
            self.newcomers.push((name.clone(), members >= self.wanted));
        }
        self.candidates.retain(|candidate| candidate != name);
        let place = members.min(self.candidates.len());
        self.candidates.insert(place, name.clone());
        let label = self.label(name);
        if !self.is_local() && !self.listing.contains(&label) {
            self.listing.push(label);
        }
        self.wanted = self.wanted.max(place + 1);
        self.conduct.remove(name);
        self.posts[name].disregard_warning();
        self.posts[name].note_departure(false);
        self.welcome(name);
    }

    /// The names in the order in which they may claim a store that answers to several.
    pub fn by_seniority<'a>(&self, names: &'a BTreeSet<Name>) -> Vec<&'a Name> {
        let mut names = Vec::from_iter(names);
        let place = |name: &Name| self.candidates.iter().position(|it| it == name);
        names.sort_by_cached_key(|name| place(self.host_of_store(name)).unwrap_or(usize::MAX));
        names
    }

    /// For a second name of a store that has answered. Or it would stay when the first is drained.
    pub fn forget_alias(&mut self, name: &Name) {
        if self.candidates.contains(name) {
            let is_new =
                self.newcomers.iter().any(|(it, has_made_room)| it == name && *has_made_room);
            self.wanted -= usize::from(is_new);
            self.turn_away(name);
        }
    }

    /// For one that has been found to be up, and within the others' reach.
    pub fn welcome(&mut self, name: &Name) {
        self.quarrels.retain(|(one, other)| one != name && other != name);
        self.strikes.remove(name);
        self.silent.remove(name);
        self.shunned.remove(name);
        self.expected.insert(name.clone());
    }
}

/// Drops whoever quarrels with the most others, until none does. In a tie the accused goes, or else
/// the later of the `names`.
fn at_peace<'a>(names: Vec<&'a Name>, quarrels: &BTreeSet<(Name, Name)>) -> Vec<&'a Name> {
    let places = BTreeMap::from_iter(names.iter().copied().zip(0..));
    // For each, its foes, and whether they accuse it.
    let mut foes = vec![BTreeMap::<usize, bool>::new(); names.len()];
    for (accuser, accused) in quarrels {
        if let (Some(&accuser), Some(&accused)) = (places.get(accuser), places.get(accused)) {
            foes[accuser].entry(accused).or_default();
            foes[accused].insert(accuser, true);
        }
    }
    let mut names = Vec::from_iter(names.into_iter().map(Some));
    loop {
        let score = |&it: &usize| (foes[it].len(), foes[it].values().filter(|&&it| it).count());
        let Some(worst) = (0..foes.len()).filter(|&it| !foes[it].is_empty()).max_by_key(score)
        else {
            return names.into_iter().flatten().collect();
        };
        names[worst] = None;
        mem::take(&mut foes[worst]).keys().for_each(|&it| _ = foes[it].remove(&worst));
    }
}

#[cfg(test)]
mod tests {
    fn survivors(quarrels: &[&str]) -> String {
        let names = ["a", "b", "c", "d"].map(String::from);
        let quarrels = quarrels.iter().map(|pair| (pair[..1].into(), pair[1..].into())).collect();
        super::at_peace(names.iter().collect(), &quarrels).into_iter().cloned().collect()
    }

    #[test]
    fn one_of_a_quarrelling_pair_goes() {
        assert_eq!(survivors(&[]), "abcd");
        assert_eq!(survivors(&["ba"]), "bcd");
        assert_eq!(survivors(&["ab", "cd"]), "ac");
    }

    #[test]
    fn a_node_that_accuses_everyone_goes_itself() {
        assert_eq!(survivors(&["ba", "bc"]), "acd");
    }
}
